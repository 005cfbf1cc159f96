#include "coordinator/partition_detector.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {

PositionSet PartitionDetector::find_partitioned_members(const PositionSet& explained, Duration timeout) {
  update_unreachable_peers();
  const std::optional<Position> most_accused = find_most_accused_member(explained, timeout);
  if (!most_accused) return {};
  const std::optional<ProbedLink> link = std::exchange(probed_link_, std::nullopt);
  PositionSet members = link ? find_smaller_side(*link, explained) : PositionSet{};
  if (members.size() > 1) BATCHSTORE_PROBE("detector.partition_side_evicted");
  if (members.empty()) members.insert(*most_accused);
  return members;
}

bool PartitionDetector::is_cut_off(ServerId server) const {
  return std::ranges::any_of(records_, [&](const Record& record) {
    return std::ranges::count(record.unreachable_peers, server) != 0;
  });
}

void PartitionDetector::update_unreachable_peers() {
  for (Position position = 0; position < records_.size(); ++position) {
    const HeartbeatReply& report = group_.followers[position].report;  // Empty unless the member is active.
    if (report.epoch != 0 || !group_.active.contains(position)) {
      records_[position].unreachable_peers = report.unreachable_peers;
    }
  }
}

void PartitionDetector::request_probes(Position accuser, Position holder, Duration timeout) {
  const Duration now = context_.get_time();
  if (probed_link_ && now - probed_link_->start_time < 2 * timeout) return;
  probed_link_ = {accuser, holder, now};
  records_[accuser].should_probe = records_[holder].should_probe = true;
}

std::optional<Position> PartitionDetector::find_most_accused_member(const PositionSet& explained,
                                                                    Duration timeout) {
  const Duration now = context_.get_time();
  PositionSet involved;
  for (const Position accuser : group_.active) {
    Record& record = records_[accuser];
    const PositionSet accused =
        (group_.followers[accuser].report.stalled_holders & group_.active) - explained;
    if (accused.empty() || explained.contains(accuser)) {
      record.complaint_time.reset();
    } else if (!record.complaint_time) {
      record.complaint_time = now;
      request_probes(accuser, *accused.begin(), timeout);
    } else if (now - *record.complaint_time > timeout) {
      // Either end of a broken link may be at fault. Scores outlast one verdict, so the member that is in
      // the most broken links is evicted in the end, and of a single pair the holder.
      record.complaint_time.reset();
      involved |= accused;
      involved.insert(accuser);
      record.complaint_score += 2 * static_cast<uint32_t>(accused.size());
      for (const Position holder : accused) records_[holder].complaint_score += 3;
    }
  }
  std::optional<Position> worst;
  for (const Position position : involved) {
    if (!worst || records_[position].complaint_score > records_[*worst].complaint_score) worst = position;
  }
  if (worst) records_[*worst].complaint_score = 0;
  return worst;
}

PositionSet PartitionDetector::get_unreachable_members(Position position) const {
  PositionSet members;
  for (const Position peer : group_.active) {
    if (std::ranges::count(records_[position].unreachable_peers, group_.view.members[peer].server) != 0) {
      members.insert(peer);
    }
  }
  return members;
}

// If a partition separates two sets, such as hosts or racks, each end of a link across it misses the other
// set. Returns an empty set if the probes show no partition, or if neither side can be evicted.
PositionSet PartitionDetector::find_smaller_side(const ProbedLink& link, const PositionSet& explained) const {
  const PositionSet holder_side = get_unreachable_members(link.accuser) - explained;
  const PositionSet accuser_side = get_unreachable_members(link.holder) - explained;
  if (!holder_side.contains(link.holder) || !accuser_side.contains(link.accuser)) return {};
  const PositionSet& side = accuser_side.size() < holder_side.size() ? accuser_side : holder_side;
  return context_.environment.layout->is_durable_without(side) ? side : PositionSet{};
}

}  // namespace batchstore
