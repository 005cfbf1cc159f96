// Both sides of the write protocol: makes a delta durable on every active holder and commits it at the
// leader, and logs the deltas that other servers send.
#pragma once

#include <absl/container/btree_map.h>

#include "server/peer_links.h"

namespace batchstore {

class Replicator {
 public:
  Replicator(const ServerContext& context, PeerLinks& links);

  // Fills in the epoch, sender, sequence and hash. One row has at most one call in progress. `on_committed`
  // never runs if the epoch ends first; recovery then decides the delta's fate.
  void replicate_delta(Prepare prepare, Callback on_committed);
  // Calls `on_confirmed` once the leader has confirmed that this epoch is current.
  void confirm_epoch(const RowKey& row, Callback on_confirmed);
  // Replicates and commits this server's pending delta of `row` in the current epoch.
  void roll_forward(const RowKey& row);

  // Returns false if the message is malformed.
  bool handle_prepare(ConnectionId connection, const Prepare& prepare);
  void handle_prepare_reply(Position holder, const PrepareReply& reply);
  void handle_commit_reply(const CommitReply& reply);
  void handle_disconnect(Position holder);
  void start_epoch();
  // Returns and forgets the deltas that every holder has made durable, and that await only the leader's
  // reply.
  absl::btree_map<RowKey, Version> take_replicated_deltas() { return std::exchange(replicated_deltas_, {}); }

  PositionSet get_stalled_holders() const;
  bool needs_new_epoch() const { return needs_new_epoch_; }

 private:
  struct Replication {
    CommitEntry entry;
    Buffer frame;
    PositionSet awaited;
    Duration start_time{};
  };

  void log_prepare(const Prepare& prepare);
  void send_frame(Position holder, Bytes frame);
  void resend_prepares();

  const ServerContext& context_;
  PeerLinks& links_;
  std::unique_ptr<Timer> resend_timer_;
  uint64_t last_sequence_ = 0;
  bool needs_new_epoch_ = false;
  absl::btree_map<uint64_t, Replication> replications_;
  absl::btree_map<RowKey, Callback> commit_callbacks_;
  absl::btree_map<RowKey, Version> replicated_deltas_;
  PositionSet disconnected_;                  // Get nothing until resend_prepares, which keeps the order.
  std::vector<uint64_t> received_sequences_;  // By sender.
};

}  // namespace batchstore
