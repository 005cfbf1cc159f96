#include "client/links/cluster_finder.h"

#include <fmt/format.h>

#include "io/backoff.h"

namespace batchstore::client {

ClusterFinder::Candidate::Candidate(ClientContext& context, const NodeConfig& node, uint32_t index,
                                    Observer& observer)
    : peer(context.links, node, index, observer) {}

ClusterFinder::ClusterFinder(ClientContext& context)
    : context_(context), timer_(context.runtime.create_timer([this] { probe_candidates(); })) {
  for (const NodeConfig& node : context.config.coordinators) add_candidate(node);
}

void ClusterFinder::add_candidate(const NodeConfig& node) {
  const auto has_address = [&](const Candidate& candidate) {
    return candidate.peer.get_address() == node.address;
  };
  if (std::ranges::any_of(candidates_, has_address)) return;
  candidates_.emplace_back(context_, node, candidates_.size(), static_cast<Observer&>(*this));
}

void ClusterFinder::probe_candidates() {
  if (context_.layout) return candidates_.clear();
  if (!context_.calls.has_calls()) return;
  for (Candidate& candidate : candidates_) {
    if (candidate.is_probed) {
      candidate.peer.report_silence();
    } else if (candidate.peer.open()) {
      candidate.is_probed = true;
      candidate.peer.send(ViewRequest{.topology_hash = candidate.topology.hash});
    }
  }
  timer_->set_deadline(context_.runtime.get_time() +
                       kRetryBackoff.draw_delay(context_.runtime, probe_count_++));
}

Status ClusterFinder::describe_search() const {
  std::vector<std::string> descriptions;
  for (const Candidate& candidate : candidates_) descriptions.push_back(candidate.peer.describe_peer());
  return {ErrorCode::kUnavailable, fmt::format("the cluster has no leader that answers, so its coordinators "
                                               "or half of its servers may be down; its coordinators are {}",
                                               fmt::join(descriptions, ", "))};
}

bool ClusterFinder::on_peer_frame(PeerLink& peer, Bytes frame) {
  if (context_.layout || get_message_type(frame) == MessageType::kLeaderAnnouncement) return true;
  Candidate& candidate = candidates_[peer.get_index()];
  if (get_message_type(frame) == MessageType::kTopology) return decode_message(frame, candidate.topology);
  ViewReply reply;
  if (!decode_message(frame, reply)) return false;
  candidate.is_probed = false;
  if (reply.code == ReplyCode::kNotLeader) {
    for (const TopologyNode& node : candidate.topology.coordinators)
      add_candidate({.name = node.name, .address = node.address});
  } else if (const absl::Status status = context_.topology.merge_topology(candidate.topology); !status.ok()) {
    peer.fail_connection(status);
  } else {
    timer_->set_deadline(Duration{});  // Closes the connections.
  }
  return true;
}

void ClusterFinder::on_peer_failure(PeerLink& peer) {
  candidates_[peer.get_index()].is_probed = false;
  if (!context_.layout && absl::IsPermissionDenied(peer.get_last_error())) {
    context_.calls.abort_all_calls(
        {ErrorCode::kPermissionDenied, "authentication failed with coordinator " + peer.describe_peer()});
  }
}

}  // namespace batchstore::client
