#include "protocol/leader_messages.h"

#include "common/protobuf_mapping.h"
#include "protocol/leader_messages.pb.h"

namespace batchstore {

BATCHSTORE_DEFINE_PROTOBUF(LeaderProbeReply, server, request_time, epoch, term, is_ready, leader_silence,
                           leader_stamp, has_leader_closed, disk_state, catalog_version, lineage, history_id,
                           log_stamp, durable_stamp, keeps_dropped_snapshot, has_refused_catalog, padding)

BATCHSTORE_DEFINE_PROTOBUF(Fence, cluster_id, view, catalog, new_sessions, has_closed_rows)

BATCHSTORE_DEFINE_PROTOBUF(CatalogNotice, lineage, catalog)

BATCHSTORE_DEFINE_PROTOBUF(FenceReply, epoch, complete_index, caught_up_epoch, is_restarted, required_indexes,
                           deltas, stable_index, has_reverted_store, has_old_store)

}  // namespace batchstore
