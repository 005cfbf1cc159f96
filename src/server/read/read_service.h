// Answers ReadRequests: each item passes the round gate, and is served as of its plan's read index.
#pragma once

#include <absl/container/inlined_vector.h>

#include "server/read/copy_store.h"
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
  struct Read {
    ConnectionId connection = 0;
    uint64_t tag = 0;
    StripeKey stripe;
    CommitIndex read_index = 0;
    Duration arrival_time{};
    Position position = 0;
    bool with_versions = false;
    bool is_datagram = false;
    Epoch term = 0;
    Duration lifetime{};
    bool is_hedge = false;
    CopyId copy = 0;  // 0 for a symbol.
    Version min_version = 0;
    std::vector<Pin> pins;  // Those of rows in this server's symbol.
  };

  bool try_send_cached_symbols(ConnectionId connection, const TableEntry& table, Duration arrival_time);
  ReplyCode check_access(TableId table_id, Position position, CommitIndex read_index) const;
  void start_copy_reads(ConnectionId connection, Duration arrival_time);
  void send_copy(const Read& read, Bytes record);
  void admit_read(Read read, Round round);
  void finish_admission(Read read, RoundGate::Admission admission);
  void load_and_reply(Read read);
  void send_symbol(const Read& read, const TableEntry& table, Bytes stored);
  void send_error(const Read& read, ReplyCode code);
  void send_reply(const Read& read, ReplyCode code, Bytes symbol);

  const ServerContext& context_;
  Replica& replica_;
  RoundGate& gate_;
  ServerStatus& status_;
  SymbolLoader& symbols_;
  CopyStore& copies_;
  ReadRequest request_;  // Reused, so that decoding allocates nothing.
  Buffer symbol_;
  size_t device_read_count_ = 0;
};

}  // namespace batchstore
