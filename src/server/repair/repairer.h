// Replaces the symbols of a RepairQueue with ones decoded from peers.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <list>

#include "client/read/peer_reader.h"
#include "server/repair/repair_installer.h"

namespace batchstore {

class Repairer {
 public:
  // The leader admits a batch only if all its reads fit into idle rounds, so large ones leave those unused.
  static constexpr size_t kBatchStripeCount = 16;
  static constexpr size_t kMaxBatchCount = 16;

  Repairer(const ServerContext& context, Replica& replica, RepairQueue& repairs, SnapshotSymbols& snapshots,
           PeerReader& peer_reader, ServerStatus& status);

  // No symbol that this process has installed contains a later commit.
  CommitIndex get_newest_read_index() const { return newest_read_index_; }
  void raise_newest_read_index(CommitIndex index) {
    newest_read_index_ = std::max(newest_read_index_, index);
  }
  // Queues the symbols that the store has marked as lost. Call after each new catalog.
  void request_lost_symbols();
  // Returns ServerStatus::missing_symbols.
  std::vector<MissingSymbol> list_missing_symbols() const;
  // Starts decodes as far as the window allows.
  void start_batches();
  // Call before a new session, or a change of a table. A decode that spans sessions could miss a commit.
  void cancel_batches(absl::FunctionRef<bool(TableId)> should_cancel);

  // Runs after each finished batch.
  std::function<void()> on_progress;

 private:
  struct Batch {
    TableId table = 0;
    size_t symbol_bytes = 0;
    std::vector<StripeId> stripes;  // Active in the queue.
    absl::btree_set<StripeId> remaining;
    size_t unpreserved_count = 0;
    absl::btree_map<StripeId, Epoch> preserved_epochs;  // The results of preserve_symbol.
    std::vector<StripeId> decoded_stripes;
    size_t own_read_count = 0;
    CallId call = 0;  // Nonzero during the decode.
  };
  using BatchIterator = std::list<Batch>::iterator;

  uint64_t count_pending_bytes() const;
  // Returns whether it started one.
  bool start_batch(TableId table_id);
  void start_decode(BatchIterator batch);
  void install_decoded_symbol(Batch& batch, StripeId stripe, Bytes symbol);
  // After transient read errors, this server may be the only one that has the symbols.
  void finish_from_own_disk(BatchIterator batch);
  void request_lost_tags(const Batch& batch);
  void finish_batch(BatchIterator batch);

  const ServerContext& context_;
  Replica& replica_;
  RepairQueue& repairs_;
  SnapshotSymbols& snapshots_;
  PeerReader& peer_reader_;
  ServerStatus& status_;
  RepairInstaller installer_;
  std::unique_ptr<Timer> timer_;
  std::list<Batch> batches_;
  Duration resume_time_{};
  // Set while this server's disk supplies whole batches after a failed decode. Further decodes would probably
  // time out too.
  bool prefers_own_disk_ = false;
  CommitIndex newest_read_index_ = 0;
};

}  // namespace batchstore
