// Reads the newest committed values of rows for their primary.
#pragma once

#include <deque>

#include "client/read/peer_reader.h"
#include "server/read/round_gate.h"
#include "server/state/symbol_loader.h"

namespace batchstore {

// Uses the server's own symbol if that is the plain row, and a coded read otherwise. The coded reads of one
// table and turn of the event loop share a call.
class RowLoader {
 public:
  struct Load {
    RowKey key;
    uint64_t row = 0;
    uint32_t row_index = 0;  // This and `id` are only passed through.
    uint64_t id = 0;
  };
  // Receives the row's verified record, or no bytes if it cannot be read now. They are valid during the call.
  using RecordCallback = absl::AnyInvocable<void(const Load&, Bytes record)>;

  RowLoader(const ServerContext& context, RoundGate& gate, PeerReader& peer_reader, SymbolLoader& symbols,
            RecordCallback on_record)
      : context_(context),
        gate_(gate),
        peer_reader_(peer_reader),
        symbols_(symbols),
        on_record_(std::move(on_record)) {}

  // Calls `on_record` once, never inline. Requires that the table is visible.
  void start_load(const Load& load);

 private:
  struct CodedRead {
    TableSpec table;
    std::vector<Load> loads;
    std::vector<int64_t> ids;
    std::vector<uint64_t> versions;
    Buffer contents;
    bool was_refused = false;  // An attempt has timed out with kBusy.
  };

  void start_queued_loads();
  void read_own_symbol(const Load& load);
  // Returns no bytes if the `stored` symbol does not yield the row.
  Bytes extract_record(const TableEntry& table, const Load& load, Bytes stored);
  void queue_coded_read(const Load& load);
  void start_coded_reads();
  void start_coded_read(std::unique_ptr<CodedRead> owner);
  void finish_coded_read(const CodedRead& read, bool has_succeeded);

  const ServerContext& context_;
  RoundGate& gate_;
  PeerReader& peer_reader_;
  SymbolLoader& symbols_;
  RecordCallback on_record_;
  std::deque<Load> queued_loads_;
  Buffer symbol_;
  absl::btree_map<TableId, std::vector<Load>> queued_coded_loads_;
  std::unique_ptr<Timer> timer_ = context_.environment.runtime.create_timer([this] { start_queued_loads(); });
};

}  // namespace batchstore
