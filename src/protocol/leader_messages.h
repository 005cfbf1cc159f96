// Between a group's coordinators and its servers. Coordinators open the connections. See docs/protocol.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/disk_state.h"
#include "protocol/metadata_messages.h"
#include "protocol/replication_messages.h"
#include "protocol/round_range.h"

namespace batchstore {

// What a leader says of itself. Standbys learn it from the servers.
enum class LeaderHealth : uint8_t {
  kIsolated,  // It hears from no majority. Servers count such a message as silence.
  kHealthy,
  kBlocked,   // Its etcd requests or witnesses fail. A standby should take over.
  kStopping,  // It serves until a standby has taken over.
};

// How long the standbys must wait if the leader falls silent.
struct TakeoverDelay {
  static constexpr uint8_t kMaxBackoffLevel = 3;

  // Returns whether `timeout` is below `usual_timeout`. Servers then report its expiry unrequested.
  bool is_short(Duration usual_timeout) const { return timeout != Duration{} && timeout < usual_timeout; }

  Duration timeout{};  // 0 stands for Timing::get_takeover_timeout.
  uint8_t backoff_level = 0;
  BATCHSTORE_FIELDS(timeout, backoff_level)
};

// Heads each heartbeat and probe. A server repeats the last one from a leader to the standbys.
struct LeaderStamp {
  Epoch term = 0;  // 0 unless from a leader.
  LeaderHealth health = LeaderHealth::kIsolated;
  Duration send_time{};  // On the sender's clock.
  TakeoverDelay takeover;
  Round grant_end = 0;                // The term has granted no read this round or a later one.
  uint32_t coordinator = UINT32_MAX;  // The sender's index in ClusterConfig::coordinators.
  BATCHSTORE_FIELDS(term, health, send_time, takeover, grant_end, coordinator)
};

// Standbys ask whether the group has a leader. Leaders ask whether a server without a session is alive,
// and servers whether they can reach it. Standbys also time the replies of a leader.
struct LeaderProbe {
  static constexpr MessageType kType = MessageType::kLeaderProbe;
  LeaderStamp stamp;
  std::string padding;  // The reply repeats it, so that it tests a path for large packets in both directions.
  BATCHSTORE_FIELDS(stamp, padding)
};

// Also the reply to a Fence or Heartbeat that the server refuses, and sent to the standbys unrequested when
// the leader's connection closes or its heartbeat is overdue.
struct LeaderProbeReply {
  static constexpr MessageType kType = MessageType::kLeaderProbeReply;
  ServerId server = 0;
  Duration request_time = Duration::min();  // The request's send_time.
  Epoch epoch = 0;                          // This and `term` are those of the server's view.
  Epoch term = 0;
  bool is_ready = false;           // It would answer Prepares without delay.
  Duration leader_silence{};       // Since the last message from a leader that is not isolated.
  LeaderStamp leader_stamp;        // Of that message.
  bool has_leader_closed = false;  // The connection of that message has closed.
  DiskState disk_state = DiskState::kNormal;
  CatalogVersion catalog_version;  // Of the server's view.
  Lineage lineage;                 // Of that view. Empty except in the first reply per connection and branch.
  uint64_t history_id = 0;         // Of that view.
  LogStamp log_stamp = 0;
  LogStamp durable_stamp = 0;           // As in MemberProgress.
  bool keeps_dropped_snapshot = false;  // For an unfinished restore.
  bool has_refused_catalog = false;     // That of leader_stamp's term, which does not descend from its own.
  std::string padding;                  // The request's.
};
BATCHSTORE_DECLARE_PROTOBUF(LeaderProbeReply);

// Starts an epoch. The server refuses all earlier terms from now on.
struct Fence {
  static constexpr MessageType kType = MessageType::kFence;
  std::string cluster_id;
  GroupView view;
  Catalog catalog;
  PositionSet new_sessions;      // These members send a FenceReply. The others have had the previous view.
  bool has_closed_rows = false;  // If not, a FenceReply lists no deltas.
};
BATCHSTORE_DECLARE_PROTOBUF(Fence);

// To a server that is out or has no position, and so gets no Fence. It deletes the dropped tables.
struct CatalogNotice {
  static constexpr MessageType kType = MessageType::kCatalogNotice;
  Lineage lineage;  // Of a view in which the server is not a member, or is out.
  Catalog catalog;
};
BATCHSTORE_DECLARE_PROTOBUF(CatalogNotice);

struct DeltaReport {
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  Epoch prepare_epoch = 0;
  bool is_committed = false;
  bool has_bytes = true;
  TableId anchor_table = 0;  // See RowDelta.
  BATCHSTORE_FIELDS(row, base_version, version, prepare_epoch, is_committed, has_bytes, anchor_table)
};

// A member's report at the start of a session.
struct FenceReply {
  static constexpr MessageType kType = MessageType::kFenceReply;
  Epoch epoch = 0;
  CommitIndex complete_index = 0;  // It has the bytes of every commit of its rows up to here.
  Epoch caught_up_epoch = 0;       // The Member::joined_epoch of its last completed catch-up.
  bool is_restarted = false;       // An earlier process may have acknowledged deltas that this one lacks.
  std::vector<CommitIndex> required_indexes;  // By position: the highest that it knows of.
  std::vector<DeltaReport> deltas;            // All that are not stable.
  CommitIndex stable_index = 0;
  bool has_reverted_store =
      false;                   // Like is_restarted, but known: a store that it no longer uses has deltas.
  bool has_old_store = false;  // The server has not adopted the view, and so is not fenced.
};
BATCHSTORE_DECLARE_PROTOBUF(FenceReply);

// The commit log, for an active member that has passed the disk check. Otherwise commit_index is 0.
struct LogUpdate {
  std::vector<CommitEntry> commits;  // Those up to commit_index that the server holds and has not been sent.
  CommitIndex commit_index = 0;
  CommitIndex stable_index = 0;  // Every active member has the bytes of the commits up to here on disk.
  Epoch settled_epoch = 0;       // No delta of an open row that was prepared before this epoch will commit.
  PositionSet readable;
  BATCHSTORE_FIELDS(commits, commit_index, stable_index, settled_epoch, readable)
};

// Which rows the server may write. Valid together with a LogUpdate.
struct WriteAdmission {
  bool accepts_writes = false;
  uint32_t skip_limit = 0;  // The holders that a commit may skip; at most GroupView::skip_limit.
  // The server's rows that are closed, in increasing order.
  std::vector<RowClass> uncovered_classes;
  std::vector<RowKey> undecided_rows;
  std::vector<DeltaId> roll_forwards;  // Deltas of undecided rows that this server must prepare and commit.
  PositionSet full_disks;              // Active members in DiskState::kFull. Their rows take no writes.
  bool do_full_disks_await_eviction = false;  // The leader would evict them, but cannot store a view.
  BATCHSTORE_FIELDS(accepts_writes, skip_limit, uncovered_classes, undecided_rows, roll_forwards, full_disks,
                    do_full_disks_await_eviction)
};

struct MaintenanceRounds {
  std::vector<RoundRange> idle;
  std::vector<Round> reserved;
  BATCHSTORE_FIELDS(idle, reserved)
};

// It and its reply may be datagrams, so both ends ignore one whose number is not above the last.
struct Heartbeat {
  static constexpr MessageType kType = MessageType::kHeartbeat;
  Epoch epoch = 0;
  uint64_t number = 0;  // Counts the heartbeats of the session, from 1.
  bool is_datagram = false;
  LeaderStamp stamp;
  uint64_t probe_sequence = 0;  // A heartbeat is also a TermProbe.
  LogUpdate log;
  WriteAdmission writes;
  MaintenanceRounds rounds;
  bool should_probe_peers = false;  // The server is at one end of a stalled Prepare.
  BATCHSTORE_FIELDS(epoch, number, is_datagram, stamp, probe_sequence, log, writes, rounds,
                    should_probe_peers)
};

// What the commit log and the membership policy need of a member.
struct MemberProgress {
  bool is_serving = false;
  bool needs_new_epoch = false;   // Its version counter is nearly exhausted.
  bool is_full = false;           // Its retained deltas are at their limit.
  bool lacks_symbols = false;     // An import left it out, or it has a repair that is not durable yet.
  CommitIndex durable_index = 0;  // FenceReply::complete_index, as of the last sync.
  LogStamp durable_stamp = 0;     // As of the last sync. 0 until its disk has passed the check.
  Epoch caught_up_epoch = 0;
  DiskState disk_state = DiskState::kNormal;
  BATCHSTORE_FIELDS(is_serving, needs_new_epoch, is_full, lacks_symbols, durable_index, durable_stamp,
                    caught_up_epoch, disk_state)
};

// The ages of a member's oldest requests, by role.
struct MemberHealth {
  bool is_stopping = false;
  Duration sync_delay{};     // The age of its oldest unfinished sync.
  Duration fetch_delay{};    // For how long it has lacked the bytes of a commit.
  Duration read_delay{};     // The age of its oldest disk read.
  Duration prepare_delay{};  // The age of its oldest unit that lacks a quorum.
  // The peers that such units have awaited for the blocking timeout, and for a quarter of prepare_delay.
  PositionSet stalled_holders;
  std::vector<ServerId> unreachable_peers;  // They have not answered its probes so far.
  BATCHSTORE_FIELDS(is_stopping, sync_delay, fetch_delay, read_delay, prepare_delay, stalled_holders,
                    unreachable_peers)
};

// What the scheduler needs of a member.
struct RoundUsage {
  uint32_t idle_round_demand = 0;
  uint32_t reserved_round_demand = 0;
  uint32_t queue_lag = 0;       // Rounds that it needs for the overdue reads in its queue.
  Round newest_read_round = 0;  // The highest round of any read that it has received in this term.
  BATCHSTORE_FIELDS(idle_round_demand, reserved_round_demand, queue_lag, newest_read_round)
};

struct HeartbeatReply {
  static constexpr MessageType kType = MessageType::kHeartbeatReply;
  Epoch epoch = 0;  // The first four fields are the Heartbeat's.
  uint64_t number = 0;
  Duration request_time{};
  uint64_t probe_sequence = 0;
  // It awaits a CommitReply. Heartbeats must stay behind that reply, and reveal a stalled stream.
  bool needs_stream = false;
  bool is_idle = false;  // It has no work that heartbeats drive.
  MemberProgress progress;
  MemberHealth health;
  RoundUsage rounds;
  BATCHSTORE_FIELDS(epoch, number, request_time, probe_sequence, needs_stream, is_idle, progress, health,
                    rounds)
};

// A server or witness returns this message unchanged, but only within its session of the group.
struct TermProbe {
  static constexpr MessageType kType = MessageType::kTermProbe;
  Epoch term = 0;
  uint64_t sequence = 0;
  bool allows_datagram = false;  // The leader repeats it over the stream if it is late.
  BATCHSTORE_FIELDS(term, sequence, allows_datagram)
};

// Returns false, and sends nothing, unless datagrams pass on `connection` and `message` fits into one.
template <typename Message>
bool try_send_control_datagram(Network& network, ConnectionId connection, const Message& message) {
  const size_t size = wire::get_encoded_size(Message::kType, message);
  if (size + kFrameOverheadBytes > network.get_datagram_capacity(connection)) return false;
  absl::InlinedVector<std::byte, 1024> encoding(size);
  wire::encode_into(encoding.data(), Message::kType, message);
  const SplitFrame frame{encoding};
  return network.try_send_datagram(connection, {&frame, 1}, Urgency::kControl);
}

inline void send_term_probe(Network& network, ConnectionId connection, const TermProbe& probe) {
  if (!probe.allows_datagram || !try_send_control_datagram(network, connection, probe))
    send_message(network, connection, probe);
}

// The low half of a version or commit index must stay below 2^32; a new epoch resets it.
inline constexpr uint32_t kCounterRenewalThreshold = uint32_t{1} << 31U;

}  // namespace batchstore
