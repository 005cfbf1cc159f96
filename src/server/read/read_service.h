// Answers ReadRequests: the items pass the round gate as a run, and are served as of their plan's read index.
#pragma once

#include <deque>

#include "server/read/copy_store.h"
#include "server/read/reply_sender.h"
#include "server/read/round_gate.h"
#include "server/state/replica.h"
#include "server/state/symbol_loader.h"

namespace batchstore {

class ReadService {
 public:
  ReadService(const ServerContext& context, Replica& replica, RoundGate& gate, ServerStatus& status,
              SymbolLoader& symbols, CopyStore& copies)
      : context_(context),
        replica_(replica),
        gate_(gate),
        status_(status),
        symbols_(symbols),
        copies_(copies) {}

  // Returns false if the frame is malformed.
  bool handle_frame(ConnectionId connection, Bytes frame);

 private:
  // What the items of one request share.
  struct Header {
    ReplySender::Destination destination;
    Position position = 0;
    bool with_versions = false;
    bool is_hedge = false;
    Lane lane = Lane::kSmall;
    Epoch term = 0;
    CommitIndex read_index = 0;
    Duration lifetime{};
    Duration arrival_time{};
  };

  struct Item {
    uint64_t tag = 0;
    CopyId copy = 0;  // 0 for a symbol.
    Version min_version = 0;
    std::vector<Pin> pins;  // Those of rows in this server's symbol.
  };

  // Of the device's queue, and of a connection's.
  struct FreeSpace {
    size_t read_count = 0;
    size_t byte_count = 0;
  };

  struct Run final : ReadRun {
    explicit Run(ReadService& owner) : service(owner) {}
    void finish_reads(size_t first_index, size_t count, Admission admission) override {
      service.finish_reads(*this, first_index, count, admission);
    }

    ReadService& service;
    Header header;
    std::vector<Item> items;  // One per element of `reads`.
  };

  ReplyCode check_access(const Header& header, TableId table_id) const;
  // Returns the table if its stored symbols are what `header` asks for, unless they have deltas or pins.
  const TableEntry* find_plain_table(const Header& header, TableId table_id) const;
  void add_symbol_reads(const Header& header);
  // Adds request_.items from `first_index` to `end_index`.
  void add_table_reads(const Header& header, TableId table_id, size_t first_index, size_t end_index);
  void add_copy_reads(const Header& header);
  // Adds a read to open_run_, or answers it.
  void add_read(const Header& header, const ReadRun::GrantedRead& read, Item item, size_t reply_bytes);
  FreeSpace measure_free_space(ConnectionId connection) const;
  void submit_open_run();
  void release_run(Run& run);

  void finish_reads(Run& run, size_t first_index, size_t count, Admission admission);
  void serve_reads(Run& run, size_t first_index, size_t count);
  // Answers the reads whose symbols are cached and have no deltas, and lists the others in unserved_indexes_.
  void send_cached_symbols(const Run& run, size_t first_index, size_t count);
  void serve_item(const Header& header, StripeKey stripe, Item item);
  void send_copy(const Header& header, uint64_t tag, Bytes record);
  void send_symbol(const Header& header, StripeKey stripe, const Item& item, const TableEntry& table,
                   Bytes stored);
  void send_refusal(const Header& header, uint64_t tag, Admission admission);
  void send_error(const Header& header, uint64_t tag, ReplyCode code);

  const ServerContext& context_;
  Replica& replica_;
  RoundGate& gate_;
  ServerStatus& status_;
  SymbolLoader& symbols_;
  CopyStore& copies_;
  ReplySender replies_{context_.environment.runtime, context_.environment.network, replica_, status_};
  std::deque<Run> runs_;
  std::vector<Run*> free_runs_;
  Run* open_run_ = nullptr;  // Not submitted yet.
  FreeSpace free_space_;     // That is left for open_run_.
  bool is_handling_request_ = false;
  size_t device_read_count_ = 0;
  // The rest is kept only for its memory.
  ReadRequest request_;
  std::vector<size_t> unserved_indexes_;
  Buffer symbol_;
};

}  // namespace batchstore
