// The members that each Protocol Buffers struct of this directory encodes.
#include "common/protobuf_mapping.h"
#include "server/log_records.pb.h"
#include "server/state/log_records.h"

namespace batchstore {

BATCHSTORE_DEFINE_PROTOBUF(IdentityRecord, format_version, cluster_id, code, position_count, server)

BATCHSTORE_DEFINE_PROTOBUF(ViewRecord, view, catalog)

}  // namespace batchstore
