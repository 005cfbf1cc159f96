#include "coordinator/term_quorum.h"

#include <algorithm>
#include <utility>

namespace batchstore {
namespace {

// Returns the last of the majority of `values` that comes first in `order`.
template <typename Value>
Value find_majority_value(std::vector<Value> values, auto order) {
  const auto last = values.begin() + static_cast<ptrdiff_t>(values.size() / 2);
  std::nth_element(values.begin(), last, values.end(), order);
  return *last;
}

}  // namespace

size_t compute_witness_count(size_t position_count, size_t distance) {
  return std::min(position_count, 2 * distance - 1);
}

TermQuorum::TermQuorum(const GroupView& view, size_t distance, const PositionSet& replaced)
    : witness_count_(compute_witness_count(view.members.size(), distance)),
      sequences_(view.members.size()),
      lease_expiry_times_(view.members.size(), Duration::min()),
      predecessor_expiry_times_(view.members.size(), Duration::max()),
      replaced_(replaced),
      deposition_time_(view.term == 1 ? Duration::min() : Duration::max()) {
  set_views(view, view);
}

void TermQuorum::set_views(const GroupView& installed, const GroupView& proposed) {
  witnesses_ = installed.witnesses;
  proposed_witnesses_ = proposed.witnesses;
  voters_ = {};
  for (Position position = 0; position < sequences_.size(); ++position) {
    if (installed.members[position].server == proposed.members[position].server) {
      voters_.insert(position);
    } else {
      sequences_[position] = 0;
      lease_expiry_times_[position] = known_lease_expiry_time_ = Duration::min();
    }
  }
}

bool TermQuorum::has_witness_majorities(const PositionSet& positions) const {
  return (positions & witnesses_).size() > witnesses_.size() / 2 &&
         (positions & proposed_witnesses_).size() > proposed_witnesses_.size() / 2;
}

// A successor of version 0.5.0 that cannot fence the witnesses waits for the lease instead.
bool TermQuorum::can_witnesses_confirm(const PositionSet& positions, Duration now) const {
  return !has_few_witnesses() && has_witness_majorities(positions) && has_lease(now);
}

void TermQuorum::record_fence(Position position, Duration lease_expiry_time) {
  fenced_.insert(position);
  if (!replaced_.contains(position))
    predecessor_expiry_times_[position] = std::min(predecessor_expiry_times_[position], lease_expiry_time);
  const PositionSet refusing = fenced_ - replaced_;
  if (fenced_.size() <= sequences_.size() / 2 || 2 * refusing.size() < sequences_.size()) return;
  if (!has_witness_majorities(witnesses_ - refusing)) {
    deposition_time_ = Duration::min();
  } else if (has_few_witnesses()) {
    deposition_time_ =
        std::min(deposition_time_, find_majority_value(predecessor_expiry_times_, std::less()));
  }
}

void TermQuorum::record_lease(Position position, Duration expiry_time) {
  if (voters_.contains(position)) lease_expiry_times_[position] = expiry_time;
}

bool TermQuorum::has_lease(Duration now) const {
  if (now >= known_lease_expiry_time_) {
    known_lease_expiry_time_ = find_majority_value(lease_expiry_times_, std::greater());
  }
  return now < known_lease_expiry_time_;
}

void TermQuorum::record_reply(Position position, uint64_t sequence, Duration now) {
  if (!voters_.contains(position) || sequence <= confirmed_sequence_) return;
  sequences_[position] = std::max(sequences_[position], sequence);
  PositionSet confirming;
  for (const Position witness : witnesses_ | proposed_witnesses_) {
    if (sequences_[witness] >= sequence) confirming.insert(witness);
  }
  if (can_witnesses_confirm(confirming, now)) confirmed_sequence_ = sequence;
  has_uncounted_replies_ = true;
}

// Most replies are heartbeats that no request waits for, so the positions are counted only on demand.
uint64_t TermQuorum::get_confirmed_sequence() const {
  const auto is_newer = [&](uint64_t other) { return other > confirmed_sequence_; };
  if (std::exchange(has_uncounted_replies_, false) &&
      std::cmp_greater(std::ranges::count_if(sequences_, is_newer), sequences_.size() / 2)) {
    confirmed_sequence_ = find_majority_value(sequences_, std::greater());
  }
  return confirmed_sequence_;
}

PositionSet TermQuorum::choose_probe_targets(const PositionSet& responsive, Duration now) const {
  if (can_witnesses_confirm(responsive & voters_, now)) return witnesses_ | proposed_witnesses_;
  BATCHSTORE_PROBE("leader.term_probed_without_witnesses");
  return voters_;
}

PositionSet TermQuorum::remove_spare_targets(const PositionSet& targets,
                                             const PositionSet& responsive) const {
  if (targets != (witnesses_ | proposed_witnesses_)) return targets;
  PositionSet chosen;
  for (PositionSet left = targets & responsive & voters_; !has_witness_majorities(chosen); left -= chosen) {
    if (left.empty()) return targets;
    Position latest = *left.begin();
    for (const Position witness : left) latest = sequences_[witness] > sequences_[latest] ? witness : latest;
    chosen.insert(latest);
  }
  return chosen;
}

}  // namespace batchstore
