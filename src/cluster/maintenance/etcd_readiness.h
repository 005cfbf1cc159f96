// A coordinator or server that restarts serves again only after a write to etcd, whereas a running one does
// not need etcd. So a command checks etcd before it stops one.
#pragma once

#include "cluster/status/cluster_status.h"

namespace batchstore {

// Returns Unavailable if etcd has an alarm, or is down. With `starts_members`, the caller starts the members
// in cluster.toml itself, so those may be down.
absl::Status check_etcd_writable(const ClusterStatus& status, bool starts_members = false);

}  // namespace batchstore
