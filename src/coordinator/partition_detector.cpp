#include "coordinator/partition_detector.h"

#include <algorithm>

namespace batchstore {

PositionSet PartitionDetector::find_partitioned_members(const PositionSet& excluded_positions, Duration now,
                                                        Duration timeout) {
  // Load delays a Prepare, but only a partition keeps it from arriving. A new view may abort it instead.
  if (probed_link_ && !get_stalled_holders(probed_link_->reporter).contains(probed_link_->holder) &&
      (!probed_link_->is_probing || group_.view.epoch == probed_link_->epoch)) {
    probed_link_.reset();
  }
  if (!probed_link_) choose_link(excluded_positions, now);
  if (!probed_link_) return {};
  ProbedLink& link = *probed_link_;
  if (link.is_probing) return evaluate_probes(excluded_positions, now, timeout);
  // The reporter has already waited for the blocking timeout.
  if (now - link.progress_time + group_.config.timing.get_blocking_timeout() < timeout) return {};
  link.is_probing = true;
  link.progress_time = now;
  probe_requests_.insert(link.reporter);
  probe_requests_.insert(link.holder);
  return {};
}

void PartitionDetector::choose_link(const PositionSet& excluded_positions, Duration now) {
  const PositionSet members = group_.active - group_.lagging - excluded_positions;
  for (const Position reporter : members) {
    const PositionSet stalled = get_stalled_holders(reporter) & members;
    if (stalled.empty()) continue;
    probed_link_ = {
        .reporter = reporter, .holder = *stalled.begin(), .epoch = group_.view.epoch, .progress_time = now};
    return;
  }
}

PositionSet PartitionDetector::evaluate_probes(const PositionSet& excluded_positions, Duration now,
                                               Duration timeout) {
  ProbedLink& link = *probed_link_;
  const PositionSet reporter_misses = get_unreachable_members(link.reporter) - excluded_positions;
  const PositionSet holder_misses = get_unreachable_members(link.holder) - excluded_positions;
  const size_t unanswered_count = reporter_misses.size() + holder_misses.size();
  if (unanswered_count < std::exchange(link.unanswered_count, unanswered_count)) link.progress_time = now;
  // Each member is on one side of a symmetric partition, so one end reaches it, and the ends miss each other.
  // Otherwise the probes may only be slow.
  const bool is_symmetric = !reporter_misses.intersects(holder_misses) &&
                            reporter_misses.contains(link.holder) == holder_misses.contains(link.reporter);
  const Duration margin = is_symmetric ? Duration{} : group_.config.timing.get_settle_timeout();
  if (now - link.progress_time < timeout + margin) return {};
  return choose_side(*std::exchange(probed_link_, std::nullopt), excluded_positions);
}

bool PartitionDetector::take_probe_request(Position position) {
  const bool is_requested = probe_requests_.contains(position);
  probe_requests_.erase(position);
  return is_requested;
}

absl::flat_hash_set<ServerId> PartitionDetector::list_cut_off_servers() const {
  absl::flat_hash_set<ServerId> servers;
  const PositionSet in_sync = group_.view.get_positions(MemberState::kInSync) - group_.lagging;
  for (const Position position : group_.active - group_.lagging) {
    const std::vector<ServerId>& peers = group_.sessions[position].reply.health.unreachable_peers;
    if (in_sync.contains(position)) {
      servers.insert(peers.begin(), peers.end());
    } else if (get_unreachable_members(position).intersects(in_sync)) {
      servers.insert(group_.view.members[position].server);
    }
  }
  return servers;
}

PositionSet PartitionDetector::get_unreachable_members(Position position) const {
  const std::vector<ServerId>& peers = group_.sessions[position].reply.health.unreachable_peers;
  PositionSet members;
  for (const Position peer : group_.active) {
    if (std::ranges::count(peers, group_.view.members[peer].server) != 0) members.insert(peer);
  }
  return members;
}

// If a partition separates two sets, such as hosts or racks, each end of a link across it misses the other
// set. Returns the smaller set that can be evicted, or else the link's end in the smaller set.
PositionSet PartitionDetector::choose_side(const ProbedLink& link,
                                           const PositionSet& excluded_positions) const {
  std::array sides = {std::pair(link.holder, get_unreachable_members(link.reporter) - excluded_positions),
                      std::pair(link.reporter, get_unreachable_members(link.holder) - excluded_positions)};
  if (!sides[0].second.contains(link.holder)) return {};
  BATCHSTORE_PROBE("detector.peer_link_failed");
  // If the link has failed in one direction, the reporter is at fault only if it misses most members.
  if (!sides[1].second.contains(link.reporter)) {
    const PositionSet reached = group_.active - sides[0].second;
    sides[1].second = reached.size() < sides[0].second.size() ? PositionSet{} : reached;
    sides[1].second.insert(link.reporter);
  }
  if (sides[1].second.size() < sides[0].second.size()) std::swap(sides[0], sides[1]);
  const PositionSet outdated = group_.get_outdated_positions(group_.view);
  for (const auto& [end, side] : sides) {
    if (group_.classes.is_durable_without(outdated | side)) return side;
  }
  PositionSet end;
  end.insert(sides[0].first);
  return end;
}

}  // namespace batchstore
