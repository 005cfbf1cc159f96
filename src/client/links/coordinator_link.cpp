#include "client/links/coordinator_link.h"

#include <fmt/format.h>

namespace batchstore::client {

CoordinatorLink::CoordinatorLink(ClientContext& context, const NodeConfig& node, uint32_t index,
                                 PeerLink::Observer& observer)
    : peer(context.links, node, index, observer),
      probe{.topology_hash = context.topology.get_first_hash(), .group = node.group} {}

bool CoordinatorLink::send_probe(Duration now, bool is_leader_late) {
  if (probe_time) peer.report_silence();
  if (probe_time || !peer.open()) return false;
  probe_time = now;
  probe.is_leader_late = is_leader_late;
  peer.send(probe);
  return true;
}

void abort_calls_if_denied(const CoordinatorLinks& coordinators, CallRegistry& calls,
                           bool ignores_unreachable) {
  constexpr uint32_t kMinFailureCount = 6;  // About 0.4 s of refused connections.
  const auto may_accept = [&](const auto& coordinator) {
    return !coordinator->is_denied() &&
           (!ignores_unreachable || coordinator->peer.get_failure_count() < kMinFailureCount);
  };
  const auto denier = std::ranges::find_if(coordinators, &CoordinatorLink::is_denied);
  if (denier == coordinators.end() || std::ranges::any_of(coordinators, may_accept)) return;
  const PeerLink& peer = (*denier)->peer;
  calls.abort_all_calls(
      {ErrorCode::kPermissionDenied, "authentication failed with coordinator " + peer.describe_peer()});
}

Status describe_missing_leader(std::string_view subject, const CoordinatorLinks& coordinators) {
  std::vector<std::string> descriptions;
  for (const auto& coordinator : coordinators) descriptions.push_back(coordinator->peer.describe_peer());
  return {
      ErrorCode::kUnavailable,
      fmt::format(
          "this client has received no recent reply from a leader of {}; either the client lacks CPU time or "
          "a network path, or etcd, the coordinators or half of the servers are down; the coordinators are "
          "{}",
          subject, fmt::join(descriptions, ", "))};
}

}  // namespace batchstore::client
