#include "cluster/maintenance/etcd_readiness.h"

#include <fmt/format.h>

namespace batchstore {

absl::Status check_etcd_writable(const ClusterStatus& status, bool starts_members) {
  if (!status.etcd.alarms.empty())
    return absl::UnavailableError(fmt::format("etcd has the alarm {}", fmt::join(status.etcd.alarms, ", ")));
  const bool has_members = std::ranges::any_of(
      status.nodes, [](const NodeStatus& node) { return node.node.role == NodeRole::kEtcd; });
  if ((starts_members && has_members) || !is_etcd_down(status)) return absl::OkStatus();
  return absl::UnavailableError("etcd is down");
}

}  // namespace batchstore
