// Replaces damaged or outdated symbols with ones decoded from peers.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <list>

#include "client/read/peer_reader.h"
#include "server/server_context.h"
#include "server/state/replica.h"

namespace batchstore {

class Repairer {
 public:
  // Scans for damage pause while more repairs than this are pending.
  static constexpr size_t kMaxBacklog = 4096;

  Repairer(const ServerContext& context, Replica& replica, PeerReader& peer_reader, ServerStatus& status);

  // The stripe stays pending until a symbol from a later plan is installed, or its table is dropped.
  void request_repair(StripeKey stripe);
  // Folds must skip such a stripe: the decoded symbol could be older than the folded one.
  bool is_repairing(StripeKey stripe) const { return active_.contains(stripe); }
  size_t get_pending_count() const {
    return waiting_.size() + active_.size() + replica_.get_unreported_losses().size();
  }

  // No symbol that this process has installed contains a later commit.
  CommitIndex get_newest_snapshot() const { return newest_snapshot_; }
  // Starts decodes as far as the window allows.
  void start_batches();
  // Call before a new session, or a change of a table. A decode that spans sessions could miss a commit.
  void cancel_batches(absl::FunctionRef<bool(TableId)> should_cancel);

  // Runs after each finished batch.
  std::function<void()> on_progress;

 private:
  struct Batch {
    TableId table = 0;
    std::vector<StripeId> stripes;
    absl::btree_set<StripeId> remaining;
    CallId call = 0;
  };

  void start_batch(const TableEntry& table);
  void request_lost_tags(const Batch& batch);
  void finish_batch(std::list<Batch>::iterator batch);

  const ServerContext& context_;
  Replica& replica_;
  PeerReader& peer_reader_;
  ServerStatus& status_;
  std::unique_ptr<Timer> timer_;
  absl::btree_set<StripeKey> waiting_;
  absl::btree_set<StripeKey> active_;
  std::list<Batch> batches_;
  StripeKey cursor_;  // Batches rotate through waiting_, so that an undecodable stripe blocks no other.
  Duration resume_time_{};
  CommitIndex newest_snapshot_ = 0;
};

}  // namespace batchstore
