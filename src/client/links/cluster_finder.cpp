#include "client/links/cluster_finder.h"

#include "client/links/gateway_link.h"
#include "io/backoff.h"

namespace batchstore::client {

ClusterFinder::ClusterFinder(ClientContext& context)
    : context_(context), timer_(context.runtime.create_timer([this] { probe_candidates(); })) {
  for (const NodeConfig& node : context.config.coordinators) add_candidate(node);
  if (!candidates_.empty()) first_index_ = context.runtime.generate_random() % candidates_.size();
}

void ClusterFinder::start_search() {
  if (!timer_->is_set()) timer_->set_deadline(Duration{});
}

void ClusterFinder::add_candidate(const NodeConfig& node) {
  const auto has_address = [&](const CoordinatorLink& candidate) {
    return candidate.peer.get_address() == node.address;
  };
  if (std::ranges::any_of(candidates_, has_address)) return;
  candidates_.emplace_back(context_, node, candidates_.size(), static_cast<Observer&>(*this));
  topologies_.emplace_back();
}

void ClusterFinder::widen_search() {
  if (search_width_ < candidates_.size())
    get_candidate(search_width_++).send_probe(context_.runtime.get_time());
}

void ClusterFinder::probe_candidates() {
  if (context_.layout) {
    candidates_.clear();
    return topologies_.clear();
  }
  if (!context_.calls.has_calls()) return;
  const Duration now = context_.runtime.get_time();
  if (!widening_time_ || now >= *widening_time_) {
    search_width_ = std::min(widening_time_ ? 2 * search_width_ : search_width_, candidates_.size());
    widening_time_ = now + kRetryBackoff.max_delay;
  }
  for (size_t rank = 0; rank < search_width_; ++rank) get_candidate(rank).send_probe(now);
  timer_->set_deadline(now + kRetryBackoff.draw_delay(context_.runtime, probe_count_++));
}

bool ClusterFinder::on_peer_frame(PeerLink& peer, Bytes frame) {
  if (context_.layout || get_message_type(frame) == MessageType::kLeaderAnnouncement) return true;
  CoordinatorLink& candidate = candidates_[peer.get_index()];
  if (get_message_type(frame) == MessageType::kTopology) {
    return dispatch_message<Topology>(frame, [&](Topology& topology) {
      candidate.probe = {.topology_hash = topology.hash, .group = topology.sender_group};
      topologies_[peer.get_index()] = std::move(topology);
    });
  }
  ViewReply reply;
  const std::optional<Duration> probe_time = std::exchange(candidate.probe_time, std::nullopt);
  if (!probe_time || !decode_message(frame, reply)) return false;
  const Topology& topology = topologies_[peer.get_index()];
  if (reply.code == ReplyCode::kNotLeader) {
    for (const TopologyNode& node : topology.coordinators)
      add_candidate({.name = node.name, .address = node.address});
    widen_search();
  } else if (const absl::Status status = context_.topology.merge_topology(topology); !status.ok()) {
    peer.fail_connection(status);
  } else {
    if (context_.gateways != nullptr)
      context_.gateways->record_round_trip(context_.runtime.get_time() - *probe_time);
    timer_->set_deadline(Duration{});  // Closes the connections.
  }
  return true;
}

void ClusterFinder::on_peer_failure(PeerLink& peer) {
  CoordinatorLink& candidate = candidates_[peer.get_index()];
  candidate.probe_time.reset();
  if (context_.layout) return;
  candidate.abort_calls_if_denied(context_.calls);
  widen_search();
}

}  // namespace batchstore::client
