// A connection to one coordinator, which is probed with a ViewRequest to learn whether it leads.
#pragma once

#include <memory>
#include <vector>

#include "client/client_context.h"
#include "protocol/metadata_messages.h"
#include "protocol/peer_link.h"

namespace batchstore::client {

struct CoordinatorLink {
  CoordinatorLink(ClientContext& context, const NodeConfig& node, uint32_t index,
                  PeerLink::Observer& observer);

  // Returns false if a probe is unanswered or the connection is in its backoff.
  bool send_probe(Duration now, bool is_leader_late = false);
  bool is_denied() const { return absl::IsPermissionDenied(peer.get_last_error()); }

  PeerLink peer;
  ViewRequest probe;                   // Has the hash of the coordinator's last Topology.
  std::optional<Duration> probe_time;  // Of the unanswered probe.
};

using CoordinatorLinks = std::vector<std::unique_ptr<CoordinatorLink>>;

// Fails all calls if all `coordinators` have rejected the secret. A single one may have missed a rotation.
// With `ignores_unreachable`, one rejection suffices once the connections to all others have failed
// repeatedly.
void abort_calls_if_denied(const CoordinatorLinks& coordinators, CallRegistry& calls,
                           bool ignores_unreachable);

// Returns kUnavailable with the state of each coordinator. `subject` is the group or the cluster.
Status describe_missing_leader(std::string_view subject, const CoordinatorLinks& coordinators);

}  // namespace batchstore::client
