// The members that each Protocol Buffers struct of this directory encodes.
#include "common/protobuf_mapping.h"
#include "protocol/control_messages.pb.h"
#include "protocol/import_part_messages.h"
#include "protocol/metadata_messages.h"
#include "protocol/status_messages.h"
#include "protocol/topology.h"

namespace batchstore {

BATCHSTORE_DEFINE_PROTOBUF(Member, server, state, joined_epoch, reachable_epoch, required_index, is_lagging,
                           required_stamp, replacement_epoch, replaced_server)

BATCHSTORE_DEFINE_PROTOBUF(SnapshotCut, snapshot, table, epoch, is_final)

BATCHSTORE_DEFINE_PROTOBUF(RestoreCut, snapshot, table, generation, first_epoch, end_epoch, is_final)

BATCHSTORE_DEFINE_PROTOBUF(GroupView, epoch, term, roster_epoch, leader_id, members, drained, skip_limit,
                           server_witnesses, witness_count, snapshot_cuts, restore_cuts, branches,
                           address_revision, move_revision, address_hash, read_budget, opened_revision,
                           history_id)

BATCHSTORE_DEFINE_PROTOBUF(TableOptions, row_count, dimension, data_type, unwritten_rows, initial_seed,
                           initial_scale, key_type)

BATCHSTORE_DEFINE_PROTOBUF(TableExtent, first_row, lane_groups)

BATCHSTORE_DEFINE_PROTOBUF(TableSpec, id, name, state, options, shard_groups, creation_id, placement_id,
                           parent_id, optimizer, generation, extents, replaces_existing, source_id,
                           restore_source_id, incarnation, superseded_incarnation, lease_milliseconds,
                           released_parts, pool, pool_name, migration_role, migration_peer, origin_id,
                           min_epoch, imported_row_count, expected_key_count, imported_key_count,
                           index_page_counts)

BATCHSTORE_DEFINE_PROTOBUF(Catalog, generation, next_table_id, tables, recent_changes, group_count,
                           rebuild_generation, released_names, pool_releases, group_uses, pool_generations)

BATCHSTORE_DEFINE_PROTOBUF(ReplyHeader, request_id, code)

BATCHSTORE_DEFINE_PROTOBUF(ViewRequest, request_id, topology_hash, group, is_leader_late)

BATCHSTORE_DEFINE_PROTOBUF(ViewReply, request_id, code, view, commit_index, catalog_generation, group,
                           backlogged)

BATCHSTORE_DEFINE_PROTOBUF(MetadataReply, view, catalog, complete_index, stable_index, log_stamp,
                           applied_index)

BATCHSTORE_DEFINE_PROTOBUF(EtcdHealth, endpoint_count, failed_endpoints, alarms)

BATCHSTORE_DEFINE_PROTOBUF(TopologyNode, name, address, group)

BATCHSTORE_DEFINE_PROTOBUF(PoolConfig, pool_name, code, read_budget, layout_server_count)

BATCHSTORE_DEFINE_PROTOBUF(Topology, hash, sender_group, code, layout_server_count, group_count, read_budget,
                           servers, coordinators, queued_reads, datagram_bytes, gateways, address_revision,
                           witnesses, history_id, pool_name, later_pools, group_pools, removed_groups)

BATCHSTORE_DEFINE_PROTOBUF(DrainRequest, server, is_drained, drain_sequence)

BATCHSTORE_DEFINE_PROTOBUF(DrainReply, code)

BATCHSTORE_DEFINE_PROTOBUF(LatencyHistogram, counts, total_nanoseconds)

BATCHSTORE_DEFINE_PROTOBUF(MissingSymbol, table_name, stripe, pattern)

BATCHSTORE_DEFINE_PROTOBUF(ServerStatus, epoch, is_serving, symbols_served, maintenance_tokens, busy_replies,
                           queued_reads, writes_committed, deltas_prepared, retained_delta_bytes,
                           symbol_count, disk_capacity_bytes, disk_writable_bytes, disk_state,
                           corrupt_symbols, symbols_repaired, symbols_scrubbed, pending_repairs,
                           unscanned_buckets, read_latency, write_latency, deltas_fetched, read_budget,
                           hot_copy_bytes, failed_copy_loads, failed_copy_reads, server_count,
                           assignment_hash, missing_symbols, catch_up_percent, max_catch_up_seconds)

BATCHSTORE_DEFINE_PROTOBUF(CoordinatorStatus, group, group_use, remaining_table_count, server_count,
                           is_leader, accepts_reads, accepts_writes, view, readable, slow, unstable_commits,
                           backlog_rounds, plan_requests, plan_request_batches, plan_batches, term_probes,
                           direct_reads, coded_reads, granted_tokens, token_use_percent, busy_replies,
                           commits, view_changes, evictions, metadata_errors, planning_time, metadata_error,
                           etcd, has_closed_rows, topology_hash, full_disks, paused_tables,
                           awaits_silent_holders, hot_copies, copy_reads, copy_loads, lent_rounds,
                           diverged_servers, drain_sequence, valid_witness_count, awaits_witnesses,
                           confirmation_time, backlogged)

BATCHSTORE_DEFINE_PROTOBUF(GatewayStatus, client_count, unserved_groups, tick_nanoseconds, queued_requests,
                           plan_requests, leader_messages, resent_requests, dropped_requests, leader_latency,
                           server_count, assignment_hash)

BATCHSTORE_DEFINE_PROTOBUF(WitnessStatus, session_count, probe_count)

BATCHSTORE_DEFINE_PROTOBUF(ImportPartRequest, request_id, table, part, process_id, timeout_nanoseconds,
                           is_registered, started_membership, row_count, progress_count, is_sent, source_id,
                           content_hash)

BATCHSTORE_DEFINE_PROTOBUF(ImportPartReply, request_id, code, cause, is_published, table, started_membership,
                           membership, missing_part, row_count, progress_count, sent_part_count,
                           has_equal_rows)

}  // namespace batchstore
