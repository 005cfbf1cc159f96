// Between a group's coordinators and its servers. Coordinators open the connections. See docs/protocol.md.
#pragma once

#include "protocol/disk_state.h"
#include "protocol/metadata_messages.h"
#include "protocol/replication_messages.h"

namespace batchstore {

// What a leader says of itself. Standbys learn it from the servers.
enum class LeaderHealth : uint8_t {
  kIsolated,  // It hears from no majority. Servers count such a message as silence.
  kHealthy,
  kBlocked,   // A view change is failing at etcd. A standby with reliable access to etcd should take over.
  kStopping,  // It serves until a standby has taken over.
};

// Standbys ask whether the group has a leader. Leaders ask whether a server that is not fenced is alive,
// and servers whether they can reach it.
struct LeaderProbe {
  static constexpr MessageType kType = MessageType::kLeaderProbe;
  Epoch term = 0;  // 0 unless from a leader.
  LeaderHealth health = LeaderHealth::kIsolated;
  BATCHSTORE_FIELDS(term, health)
};

// Also the reply to a Fence or Heartbeat that the server refuses.
struct LeaderProbeReply {
  static constexpr MessageType kType = MessageType::kLeaderProbeReply;
  ServerId server = 0;
  Epoch highest_epoch = 0;
  int64_t leader_silence_nanoseconds = 0;  // Since the last message from a leader that is not isolated.
  bool is_ready = false;                   // It would answer the term's Fence and Prepares without delay.
  Epoch term = 0;                          // Of the server's view.
  bool is_leader_connected = false;        // The connection of that last message is still open.
  LeaderHealth leader_health = LeaderHealth::kHealthy;  // In that message.
  DiskState disk_state = DiskState::kNormal;
  uint64_t catalog_generation = 0;  // Of the server's view.
  CatalogVersion catalog_version;
  BATCHSTORE_FIELDS(server, highest_epoch, leader_silence_nanoseconds, is_ready, term, is_leader_connected,
                    leader_health, disk_state, catalog_generation, catalog_version)
};

// Starts an epoch. The server refuses all earlier epochs from now on, and replies once its promise to any
// other term has expired.
struct Fence {
  static constexpr MessageType kType = MessageType::kFence;
  std::string cluster_id;
  ServerId server = 0;
  GroupView view;
  Catalog catalog;
  // A majority has answered a Fence of this term. No earlier leader has a lease then, so the server does not
  // wait for its promise. Otherwise servers that restart in turn would delay a takeover without bound.
  bool has_fenced_majority = false;
  BATCHSTORE_FIELDS(cluster_id, server, view, catalog, has_fenced_majority)
};

struct DeltaReport {
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  Epoch prepare_epoch = 0;
  bool is_committed = false;
  CommitIndex index = 0;  // 0 unless the commit has been announced.
  BATCHSTORE_FIELDS(row, base_version, version, prepare_epoch, is_committed, index)
};

struct FenceReply {
  static constexpr MessageType kType = MessageType::kFenceReply;
  Epoch epoch = 0;
  CommitIndex applied_index = 0;
  CommitIndex stable_index = 0;
  Epoch caught_up_epoch = 0;        // The Member::joined_epoch of its last completed catch-up.
  std::vector<DeltaReport> deltas;  // All that are not stable.
  bool lacks_table = false;         // See HeartbeatReply::lacks_table.
  BATCHSTORE_FIELDS(epoch, applied_index, stable_index, caught_up_epoch, deltas, lacks_table)
};

struct Heartbeat {
  static constexpr MessageType kType = MessageType::kHeartbeat;
  Epoch epoch = 0;
  int64_t leader_nanoseconds = 0;
  LeaderHealth health = LeaderHealth::kIsolated;
  // All active members have answered this epoch's Fence and passed the disk check. The fields from
  // `accepts_writes` to `readable` are valid only then.
  bool is_resolved = false;
  bool accepts_writes = false;
  std::vector<CommitEntry> commits;  // Those up to commit_index that the server holds and has not been sent.
  CommitIndex commit_index = 0;
  CommitIndex stable_index = 0;       // Every active member has made the commits up to here durable.
  std::vector<RowKey> roll_forwards;  // Rows whose pending delta this server must prepare and commit.
  PositionSet readable;
  std::vector<Round> idle_rounds;
  std::vector<Round> reserved_rounds;
  bool should_probe_peers = false;       // The server is at one end of a stalled Prepare.
  CommitIndex durable_stable_index = 0;  // Every active member has synced this stable index.
  bool may_start_serving = false;        // See MemberVerifier.
  PositionSet full_disks;                // Active members in DiskState::kFull. Their rows take no writes.
  BATCHSTORE_FIELDS(epoch, leader_nanoseconds, health, is_resolved, accepts_writes, commits, commit_index,
                    stable_index, roll_forwards, readable, idle_rounds, reserved_rounds, should_probe_peers,
                    durable_stable_index, may_start_serving, full_disks)
};

// Promises to answer no other term's Fence for Timing::lease_duration.
struct HeartbeatReply {
  static constexpr MessageType kType = MessageType::kHeartbeatReply;
  Epoch epoch = 0;
  int64_t leader_nanoseconds = 0;   // Echoed.
  int64_t promise_nanoseconds = 0;  // How long the server's promise still lasts.
  bool is_serving = false;
  bool is_stopping = false;
  bool needs_new_epoch = false;  // For example, its version counter is nearly exhausted.
  bool is_full = false;          // Its retained deltas are at their limit.
  CommitIndex durable_index = 0;
  Epoch caught_up_epoch = 0;
  int64_t sync_delay_nanoseconds = 0;  // The age of its oldest unfinished sync.
  PositionSet stalled_holders;         // Peers that have not answered its Prepare in time.
  uint32_t idle_round_demand = 0;
  uint32_t reserved_round_demand = 0;
  uint32_t queue_lag = 0;       // Rounds that it needs for the overdue reads in its queue.
  Round newest_read_round = 0;  // The highest round of any read that it has received in this term.
  bool lacks_table = false;     // An import left it out, and it has not rebuilt that table yet.
  std::vector<ServerId> unreachable_peers;  // They have not answered its probes so far.
  CommitIndex durable_stable_index = 0;
  DiskState disk_state = DiskState::kNormal;
  BATCHSTORE_FIELDS(epoch, leader_nanoseconds, promise_nanoseconds, is_serving, is_stopping, needs_new_epoch,
                    is_full, durable_index, caught_up_epoch, sync_delay_nanoseconds, stalled_holders,
                    idle_round_demand, reserved_round_demand, queue_lag, newest_read_round, lacks_table,
                    unreachable_peers, durable_stable_index, disk_state)
};

// The sender has stopped leading, and relies on no promise that was made on this connection.
struct LeaseRelease {
  static constexpr MessageType kType = MessageType::kLeaseRelease;
  BATCHSTORE_FIELDS()
};

// The low half of a version or commit index must stay below 2^32; a new epoch resets it.
inline constexpr uint32_t kCounterRenewalThreshold = uint32_t{1} << 31U;

}  // namespace batchstore
