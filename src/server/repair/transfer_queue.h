// Fetches the symbols that a catch-up has found to differ, by whole buckets and without plans. A transfer
// asks each server of one recovery set for its symbols at a stable index. See docs/rebuilds.md.
#pragma once

#include <map>

#include "server/peer_links.h"
#include "server/repair/repairer.h"
#include "server/repair/source_selector.h"
#include "server/repair/transfer_installer.h"

namespace batchstore {

class TransferQueue {
 public:
  TransferQueue(const ServerContext& context, Replica& replica, PeerLinks& links, RepairQueue& repairs,
                Repairer& repairer, SnapshotSymbols& snapshots, ServerStatus& status);

  // About `symbol_count` of the stripes have a symbol.
  void add_stripes(const TableEntry& table, const BucketStripes& stripes, size_t symbol_count);
  // Starts as many as the sources and the disk can take. Requires that every commit after the stable index
  // reaches this server, and that it has not caught up on the tables.
  void start_transfers();
  // Their stripes wait again. Call before a new session, or a change of a table.
  void cancel_transfers(absl::FunctionRef<bool(TableId)> should_cancel);
  void clear_queue();
  // Returns false if the reply is malformed.
  bool handle_reply(Position source, const TransferReply& reply);
  void handle_disconnect(Position source);

  bool is_empty() const { return waiting_.empty() && transfers_.empty(); }
  // Returns whether enough buckets wait to keep all sources busy.
  bool has_backlog() const { return waiting_.size() >= 4 * kMaxTransferBuckets; }
  uint64_t count_pending_symbols() const;
  // Returns the number of finished transfers. Their symbols are durable after SymbolStore::sync_imports.
  uint64_t get_installed_count() const { return installed_count_; }
  // Returns the symbols per second that the sources' guaranteed tokens provide, or 0 if that is unknown.
  double compute_guaranteed_rate() const;

  // Runs, never inside a call other than handle_reply, when start_transfers may have more to do.
  std::function<void()> on_progress;

 private:
  using BucketKey = std::pair<TableId, uint64_t>;
  struct PendingBucket {
    StripeSet stripes;
    size_t symbol_count = 0;
    Pattern pattern = 0;
    bool is_sparse = false;
  };
  struct ReceivedReply {
    Position source = 0;
    std::vector<TransferredStripes> buckets;
    Buffer copy;  // Of `symbols`, unless the reply is the last.
    Bytes symbols;
  };
  struct Transfer {
    TableId table = 0;
    uint32_t bucket_stripes = 0;
    std::vector<std::pair<uint64_t, PendingBucket>> buckets;
    size_t symbol_count = 0;
    size_t byte_count = 0;  // Of all replies.
    PositionSet sources;
    PositionSet awaited_sources;
    Duration start_time{};
    std::vector<ReceivedReply> replies;
  };
  using Transfers = std::map<uint64_t, Transfer>;  // By request id, and so by start time.
  using WaitingBuckets = absl::btree_map<BucketKey, PendingBucket>;

  bool is_waiting(StripeKey stripe) const;
  void add_waiting_bucket(BucketKey key, const PendingBucket& bucket);
  // Returns the bytes of symbols that a further transfer may have, or 0 if it must wait.
  size_t get_byte_limit();
  // Returns false if no bucket has idle sources.
  bool start_transfer(size_t byte_limit);
  void take_buckets(const TableEntry& table, WaitingBuckets::iterator next, size_t symbol_limit,
                    Transfer& transfer);
  // Leaves the stripes that a transfer must not replace to the Repairer.
  void remove_repaired_stripes(const TableEntry& table, uint64_t bucket, StripeSet& stripes);
  void send_requests(Transfer transfer);
  Duration get_timeout() const;
  void expire_transfers();
  Transfer release_transfer(Transfers::iterator entry);
  void requeue_transfer(Transfers::iterator entry);
  void install_transfer(const TableEntry& table, Transfer transfer);
  void add_lost_snapshot_symbols(const TableEntry& table, uint64_t bucket);

  const ServerContext& context_;
  Replica& replica_;
  PeerLinks& links_;
  RepairQueue& repairs_;
  Repairer& repairer_;
  ServerStatus& status_;
  SourceSelector selector_;
  TransferInstaller installer_;
  std::unique_ptr<Timer> timeout_timer_;
  std::unique_ptr<Timer> retry_timer_;
  WaitingBuckets waiting_;
  Transfers transfers_;
  uint64_t last_request_id_ = 0;
  uint64_t installed_count_ = 0;
  size_t active_bytes_ = 0;
};

}  // namespace batchstore
