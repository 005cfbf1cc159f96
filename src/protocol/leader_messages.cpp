#include "protocol/leader_messages.h"

#include "common/protobuf_mapping.h"
#include "protocol/leader_messages.pb.h"

namespace batchstore {

BATCHSTORE_DEFINE_PROTOBUF(LeaderProbeReply, server, request_time, epoch, term, is_ready, leader_silence,
                           leader_stamp, has_leader_closed, disk_state, catalog_version)

BATCHSTORE_DEFINE_PROTOBUF(Fence, cluster_id, view, catalog, new_sessions, has_closed_rows)

BATCHSTORE_DEFINE_PROTOBUF(FenceReply, epoch, complete_index, caught_up_epoch, is_restarted, required_indexes,
                           deltas, stable_index, remaining_lease)

BATCHSTORE_DEFINE_PROTOBUF(LogUpdate, commits, commit_index, stable_index, settled_epoch, readable)

BATCHSTORE_DEFINE_PROTOBUF(WriteAdmission, accepts_writes, skip_limit, uncovered_classes, undecided_rows,
                           roll_forwards, full_disks)

BATCHSTORE_DEFINE_PROTOBUF(MaintenanceRounds, idle, reserved)

BATCHSTORE_DEFINE_PROTOBUF(Heartbeat, epoch, stamp, probe_sequence, log, writes, rounds, should_probe_peers)

BATCHSTORE_DEFINE_PROTOBUF(MemberProgress, is_serving, needs_new_epoch, is_full, lacks_table, durable_index,
                           caught_up_epoch, disk_state)

BATCHSTORE_DEFINE_PROTOBUF(MemberHealth, is_stopping, sync_delay, fetch_delay, stalled_holders,
                           unreachable_peers)

BATCHSTORE_DEFINE_PROTOBUF(RoundUsage, idle_round_demand, reserved_round_demand, queue_lag, newest_read_round)

BATCHSTORE_DEFINE_PROTOBUF(HeartbeatReply, epoch, request_time, probe_sequence, remaining_lease, progress,
                           health, rounds)

}  // namespace batchstore
