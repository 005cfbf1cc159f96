// Copies a cluster's keys between etcd and a file, or rebuilds them from the servers. See docs/etcd.md.
#pragma once

#include "cluster/remote/remote_hosts.h"
#include "cluster/status/cluster_session.h"
#include "etcd/etcd_store.h"

namespace batchstore {

absl::Status back_up_metadata(const ClusterConfig& config, const std::filesystem::path& path,
                              ReadConsistency consistency);

// Refuses a backup that is older than a running server's view, and overwrites no key. Can be repeated after a
// failure. Waits up to `timeout` for etcd.
absl::Status restore_metadata(ClusterSession& session, const std::filesystem::path& path, Duration timeout);

// Replaces etcd's content by what the servers have logged, and returns the new catalog. First starts the
// servers and etcd members that run from the session's directory. Refuses while a group has a leader. Can be
// repeated after a failure.
absl::StatusOr<Catalog> rebuild_metadata(ClusterSession& session, Duration timeout);

// Begins a new history at the state of the servers' data directories, and returns its catalog once all groups
// serve. Restarts the coordinators, and starts all other nodes. Can be repeated after a failure.
absl::StatusOr<Catalog> adopt_copy(ClusterSession& session, RemoteHosts& hosts, bool merges_catalogs,
                                   Duration timeout);

}  // namespace batchstore
