#include "client/links/cluster_finder.h"

#include "io/backoff.h"

namespace batchstore::client {

ClusterFinder::ClusterFinder(ClientContext& context)
    : context_(context), timer_(context.runtime.create_timer([this] { probe_candidates(); })) {
  for (const NodeConfig& node : context.config.coordinators) {
    if (!node.is_removed) add_candidate(node);
  }
  if (!candidates_.empty()) first_index_ = context.runtime.generate_random() % candidates_.size();
}

void ClusterFinder::start_search() {
  if (!timer_->is_set()) timer_->set_deadline(Duration{});
}

Status ClusterFinder::describe_search() const {
  Status status = describe_missing_leader("the cluster", candidates_);
  const auto has_failed = [](const auto& candidate) { return !candidate->peer.get_last_error().ok(); };
  if (std::ranges::any_of(candidates_, &CoordinatorLink::is_denied) &&
      std::ranges::all_of(candidates_, has_failed))
    status.code = ErrorCode::kPermissionDenied;
  return status;
}

void ClusterFinder::add_candidate(const NodeConfig& node) {
  const auto has_address = [&](const auto& candidate) {
    return candidate->peer.get_address() == node.address;
  };
  if (std::ranges::any_of(candidates_, has_address)) return;
  candidates_.push_back(
      std::make_unique<CoordinatorLink>(context_, node, candidates_.size(), static_cast<Observer&>(*this)));
  topologies_.emplace_back();
}

void ClusterFinder::widen_search() {
  if (search_width_ < candidates_.size())
    get_candidate(search_width_++).send_probe(context_.runtime.get_time());
}

void ClusterFinder::probe_candidates() {
  if (!context_.layouts.empty()) {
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
  if (!context_.layouts.empty() || get_message_type(frame) == MessageType::kLeaderAnnouncement) return true;
  CoordinatorLink& candidate = *candidates_[peer.get_index()];
  if (get_message_type(frame) == MessageType::kTopology) {
    return dispatch_message<Topology>(frame, [&](Topology& topology) {
      candidate.probe = {.topology_hash = topology.hash, .group = topology.sender_group};
      topologies_[peer.get_index()] = std::move(topology);
    });
  }
  ViewReply reply;
  if (!candidate.probe_time || !decode_message(frame, reply)) return false;
  if (reply.code != ReplyCode::kNotLeader) return adopt_topology(peer, frame);
  candidate.probe_time.reset();
  for (const TopologyNode& node : topologies_[peer.get_index()].coordinators)
    add_candidate({.name = node.name, .address = node.address});
  widen_search();
  return true;
}

bool ClusterFinder::adopt_topology(PeerLink& peer, Bytes view_reply) {
  const Duration round_trip = context_.runtime.get_time() - *candidates_[peer.get_index()]->probe_time;
  const Topology& topology = topologies_[peer.get_index()];
  leader_index_ = peer.get_index();
  leader_group_ = topology.sender_group;
  const absl::Status status = context_.topology.merge_topology(topology);
  leader_index_.reset();
  if (!status.ok()) {
    peer.fail_connection(status);
    return true;
  }
  context_.reply_timeout.record_round_trip(round_trip);
  timer_->set_deadline(Duration{});  // Closes the other connections.
  return leader_observer_ == nullptr || leader_observer_->on_peer_frame(peer, view_reply);
}

std::unique_ptr<CoordinatorLink> ClusterFinder::take_leader_link(const NodeConfig& node,
                                                                 PeerLink::Observer& observer) {
  if (!leader_index_ || node.group != leader_group_ ||
      node.address != candidates_[*leader_index_]->peer.get_address()) {
    return nullptr;
  }
  leader_observer_ = &observer;
  return std::move(candidates_[*std::exchange(leader_index_, std::nullopt)]);
}

void ClusterFinder::on_peer_failure(PeerLink& peer) {
  CoordinatorLink& candidate = *candidates_[peer.get_index()];
  candidate.probe_time.reset();
  if (!context_.layouts.empty()) return;
  abort_calls_if_denied(candidates_, context_.calls, /*ignores_unreachable=*/true);
  widen_search();
}

}  // namespace batchstore::client
