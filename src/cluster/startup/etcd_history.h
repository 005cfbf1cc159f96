// Keeps an etcd member whose log is from a discarded history out of the cluster. A cold copy keeps etcd's
// ids, so Raft itself would accept a member that was not restored with the others.
//
// Each start of a member commits a marker, a random key that is never changed or deleted, and only then names
// it in the member's directory. etcd loses no committed key, so a linearizable read misses the marker only on
// a member that has gone back to a copy. Any failure leaves the previous marker in the file.
#pragma once

#include <absl/status/status.h>

#include "config/cluster_config.h"

namespace batchstore {

enum class EtcdHistory : uint8_t {
  kUnknown,    // Too few members answer, and all of those have the marker.
  kCurrent,    // A majority has the marker, counting the member itself.
  kDisputed,   // Some members lack the marker, and neither side is a majority.
  kDiscarded,  // A majority lacks the marker, so etcd has a quorum without this member.
};

// Asks each of the other members for the marker of `member`. Blocks for up to a second.
EtcdHistory check_etcd_history(const ClusterConfig& config, const NodeConfig& member);

// Commits a new marker, and names it in the directory of `member`.
absl::Status renew_history_marker(const ClusterConfig& config, const NodeConfig& member);

// For a member that starts before the others have a quorum, or may have moved. Forks a process that repeats
// the check until it has a majority, and then updates the member's peer address and marker, or kills the
// caller. It ends with the caller, which must have a single thread and may call exec.
absl::Status start_history_monitor(const ClusterConfig& config, const NodeConfig& member);

}  // namespace batchstore
