#include "coordinator/partition_detector.h"

#include <algorithm>

namespace batchstore {

PositionSet PartitionDetector::find_partitioned_members(const PositionSet& excluded_positions, Duration now,
                                                        Duration timeout) {
  // Load delays a Prepare, but only a partition keeps it from arriving while both ends probe their peers.
  // A new view may abort it instead.
  if (probed_link_ && (get_stalled_holders(probed_link_->reporter).contains(probed_link_->holder) ||
                       group_.view.epoch != probed_link_->epoch)) {
    const Duration age = now - probed_link_->start_time;
    const bool has_expired = age >= timeout + group_.config.timing.get_settle_timeout();
    if (age < timeout || (!has_expired && is_congested(*probed_link_))) return {};
    const PositionSet side = choose_side(*probed_link_, excluded_positions);
    if (!side.empty() || has_expired) probed_link_.reset();
    return side;
  }
  probed_link_.reset();
  const PositionSet members = group_.active - group_.lagging - excluded_positions;
  for (const Position reporter : members) {
    const PositionSet stalled = get_stalled_holders(reporter) & members;
    if (stalled.empty()) continue;
    probed_link_ = {
        .reporter = reporter, .holder = *stalled.begin(), .start_time = now, .epoch = group_.view.epoch};
    probe_requests_.insert(reporter);
    probe_requests_.insert(probed_link_->holder);
    break;
  }
  return {};
}

bool PartitionDetector::take_probe_request(Position position) {
  const bool is_requested = probe_requests_.contains(position);
  probe_requests_.erase(position);
  return is_requested;
}

bool PartitionDetector::is_cut_off(ServerId server) const {
  for (const Position position : group_.active - group_.lagging) {
    if (std::ranges::count(group_.sessions[position].reply.health.unreachable_peers, server) != 0)
      return true;
  }
  return false;
}

PositionSet PartitionDetector::get_unreachable_members(Position position) const {
  const std::vector<ServerId>& peers = group_.sessions[position].reply.health.unreachable_peers;
  PositionSet members;
  for (const Position peer : group_.active) {
    if (std::ranges::count(peers, group_.view.members[peer].server) != 0) members.insert(peer);
  }
  return members;
}

// Each member is on one side of a partition, so one end of a link across it reaches that member.
bool PartitionDetector::is_congested(const ProbedLink& link) const {
  const PositionSet missed = get_unreachable_members(link.reporter) & get_unreachable_members(link.holder);
  return 2 * missed.size() >= group_.active.size();
}

// If a partition separates two sets, such as hosts or racks, each end of a link across it misses the other
// set. Returns the smaller set that can be evicted, or else the link's end in the smaller set.
PositionSet PartitionDetector::choose_side(const ProbedLink& link,
                                           const PositionSet& excluded_positions) const {
  std::array sides = {std::pair(link.holder, get_unreachable_members(link.reporter) - excluded_positions),
                      std::pair(link.reporter, get_unreachable_members(link.holder) - excluded_positions)};
  if (!sides[0].second.contains(link.holder) || !sides[1].second.contains(link.reporter)) return {};
  BATCHSTORE_PROBE("detector.peer_link_failed");
  if (sides[1].second.size() < sides[0].second.size()) std::swap(sides[0], sides[1]);
  const PositionSet outdated = group_.get_outdated_positions(group_.view);
  for (const auto& [end, side] : sides) {
    if (group_.classes.get_layout().is_durable_without(outdated | side)) return side;
  }
  PositionSet end;
  end.insert(sides[0].first);
  return end;
}

}  // namespace batchstore
