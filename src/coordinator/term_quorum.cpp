#include "coordinator/term_quorum.h"

#include <algorithm>
#include <utility>

namespace batchstore {
namespace {

// Returns the highest value that a majority of `values` reaches.
template <typename Value>
Value find_majority_value(std::vector<Value> values) {
  const auto last = values.begin() + static_cast<ptrdiff_t>(values.size() / 2);
  std::nth_element(values.begin(), last, values.end(), std::greater());
  return *last;
}

}  // namespace

TermQuorum::TermQuorum(const ClusterConfig& config, const GroupView& view, size_t distance)
    : has_predecessor_(view.term != 1),
      server_witnesses_(find_server_witnesses(view, distance)),
      inherited_witness_count_(view.witness_count),
      replaced_(find_replaced_positions(config, view)),
      replaced_witnesses_(find_replaced_witnesses(config, view)),
      sequences_(view.members.size()),
      lease_expiry_times_(view.members.size(), Duration::min()),
      witness_sessions_(config.witnesses.size()) {
  set_views(view, view);
}

void TermQuorum::set_views(const GroupView& installed, const GroupView& proposed) {
  has_stored_witnesses_ = installed.witness_count == witness_sessions_.size() &&
                          proposed.witness_count == installed.witness_count;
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

void TermQuorum::record_fence(Position position) { fenced_.insert(position); }

bool TermQuorum::has_fenced_positions() const {
  const PositionSet refusing = fenced_ - replaced_;
  return !has_predecessor_ ||
         (fenced_.size() > sequences_.size() / 2 && 2 * refusing.size() >= sequences_.size() &&
          2 * (server_witnesses_ & refusing).size() >= server_witnesses_.size());
}

bool TermQuorum::has_deposed_predecessor() const {
  size_t refusing_count = 0;
  for (const WitnessIndex witness : fenced_witnesses_ - replaced_witnesses_)
    refusing_count += witness < inherited_witness_count_ ? 1 : 0;
  return has_fenced_positions() && 2 * refusing_count >= inherited_witness_count_;
}

void TermQuorum::record_lease(Position position, Duration expiry_time) {
  if (voters_.contains(position)) lease_expiry_times_[position] = expiry_time;
}

bool TermQuorum::has_lease(Duration now) const {
  if (now >= known_lease_expiry_time_) known_lease_expiry_time_ = find_majority_value(lease_expiry_times_);
  return now < known_lease_expiry_time_;
}

void TermQuorum::record_reply(Position position, uint64_t sequence) {
  if (!voters_.contains(position) || sequence <= sequences_[position]) return;
  sequences_[position] = sequence;
  has_uncounted_replies_ = true;
}

// Most replies are heartbeats that no request waits for, so the positions are counted only on demand.
uint64_t TermQuorum::get_position_sequence() const {
  const auto is_newer = [&](uint64_t sequence) { return sequence > position_sequence_; };
  if (std::exchange(has_uncounted_replies_, false) &&
      std::cmp_greater(std::ranges::count_if(sequences_, is_newer), sequences_.size() / 2)) {
    position_sequence_ = find_majority_value(sequences_);
  }
  return position_sequence_;
}

void TermQuorum::begin_witness_session(WitnessIndex witness, uint64_t first_sequence) {
  witness_sessions_[witness] = {.first_sequence = first_sequence};
}

void TermQuorum::end_witness_session(WitnessIndex witness) { witness_sessions_[witness].reset(); }

WitnessSet TermQuorum::get_valid_witnesses() const {
  WitnessSet valid;
  for (size_t witness = 0; has_stored_witnesses_ && witness < witness_sessions_.size(); ++witness) {
    const std::optional<WitnessSession>& session = witness_sessions_[witness];
    if (session && session->first_sequence <= get_position_sequence()) valid.insert(witness);
  }
  return valid;
}

void TermQuorum::record_witness_reply(WitnessIndex witness, uint64_t sequence) {
  std::optional<WitnessSession>& session = witness_sessions_[witness];
  if (!session || sequence <= witness_sequence_) return;
  session->answered_sequence = std::max(session->answered_sequence, sequence);
  size_t reply_count = 0;
  for (const WitnessIndex other : get_valid_witnesses())
    reply_count += witness_sessions_[other].value_or(WitnessSession{}).answered_sequence >= sequence ? 1 : 0;
  if (reply_count >= get_witness_majority()) witness_sequence_ = sequence;
}

uint64_t TermQuorum::get_confirmed_sequence() const {
  return std::max(witness_sequence_, get_position_sequence());
}

uint32_t TermQuorum::choose_witness_count() const {
  const auto session_count =
      std::ranges::count_if(witness_sessions_, &std::optional<WitnessSession>::has_value);
  return std::cmp_less(session_count, get_witness_majority()) ? 0 : witness_sessions_.size();
}

PositionSet TermQuorum::select_position_majority(const PositionSet& positions) const {
  std::vector<Position> order;
  for (const Position position : positions) order.push_back(position);
  std::ranges::stable_sort(order, std::greater(), [&](Position position) { return sequences_[position]; });
  order.resize(std::min(order.size(), sequences_.size() / 2 + 1));
  PositionSet majority;
  for (const Position position : order) majority.insert(position);
  return majority;
}

}  // namespace batchstore
