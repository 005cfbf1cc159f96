#include "coordinator/failure_detector.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr int kPeakDecayIntervals = 64;
constexpr Duration kMinSlowMargin = std::chrono::milliseconds(5);
constexpr int kSlowMarginRounds = 25;  // Half the latency bound.

}  // namespace

void FailureDetector::record_reply(Position position, Duration round_trip, Duration sync_delay) {
  Record& record = records_[position];
  record.peak_delay = std::max({record.peak_delay, round_trip, sync_delay});
  record.round_trip += (round_trip - record.round_trip) / (round_trip > record.round_trip ? 16 : 64);
}

size_t FailureDetector::get_overload_count() const {
  const LayoutParameters& parameters = classes_.get_parameters();
  return std::max({parameters.fault_limit, parameters.position_count / 8, 1U});
}

void FailureDetector::update_allowance(std::span<const MemberDelay> delays) {
  std::vector<Duration> peaks;
  for (const MemberDelay& delay : delays) {
    Duration& peak = records_[delay.position].peak_delay;
    peaks.push_back(std::exchange(peak, peak - peak / kPeakDecayIntervals));
  }
  if (peaks.empty()) return;
  const auto median = peaks.begin() + static_cast<ptrdiff_t>((peaks.size() - 1) / 2);
  std::nth_element(peaks.begin(), median, peaks.end());
  allowance_ =
      std::clamp(4 * *median - config_.timing.lag_timeout, Duration{}, config_.timing.eviction_timeout);
}

PositionSet FailureDetector::find_blocking_members(const PositionSet& lagging,
                                                   const WaitingWork& work) const {
  if (lagging.empty() || work.is_throttled) return lagging;
  PositionSet blocking;
  for (const RowClass row_class : work.uncovered_classes) blocking |= classes_.get_holders()[row_class];
  for (const PositionSet& holders : classes_.get_holders()) {
    if ((holders & lagging).size() > work.skip_limit) blocking |= holders;
  }
  return blocking & lagging;
}

MemberFailures FailureDetector::detect_failures(std::span<const MemberDelay> delays,
                                                const WaitingWork& work) {
  update_allowance(delays);
  const Timing& timing = config_.timing;
  const auto exceeds = [&](const MemberDelay& delay, Duration timeout) {
    return std::max(delay.silence, delay.stall) > timeout + allowance_;
  };
  MemberFailures failures;
  size_t connected_count = 0;
  for (const MemberDelay& delay : delays) {
    if (delay.is_connected && !delay.is_stopping && !exceeds(delay, timing.lag_timeout)) continue;
    failures.lagging.insert(delay.position);
    if (!delay.is_connected || delay.silence > timing.lag_timeout + allowance_)
      failures.silent.insert(delay.position);
    if (delay.is_connected && !delay.is_stopping) ++connected_count;
  }
  const bool is_overloaded = connected_count > get_overload_count();
  if (is_overloaded) BATCHSTORE_PROBE("detector.overload_suspected");
  const PositionSet blocking = find_blocking_members(failures.lagging, work);
  for (const MemberDelay& delay : delays) {
    const bool is_overdue = delay.is_stopping || (exceeds(delay, timing.get_blocking_timeout()) &&
                                                  (!delay.is_connected || !is_overloaded));
    if (exceeds(delay, timing.eviction_timeout) || (is_overdue && blocking.contains(delay.position))) {
      failures.failed.insert(delay.position);
    }
  }
  return failures;
}

PositionSet FailureDetector::find_slow_members(const PositionSet& readable) const {
  const LayoutParameters& parameters = classes_.get_parameters();
  const size_t down_count = parameters.position_count - readable.size();
  if (down_count >= parameters.fault_limit) return {};
  std::vector<std::pair<Duration, Position>> members;
  for (const Position position : readable) members.emplace_back(records_[position].round_trip, position);
  std::ranges::sort(members, std::greater());
  const Duration margin = std::max(kMinSlowMargin, kSlowMarginRounds * config_.get_round_duration());
  // On saturated machines all round trips vary widely, so a slow member must also be an outlier among them.
  const Duration upper_quartile = members[(members.size() + 3) / 4].first;
  const Duration lower_quartile = members[members.size() * 3 / 4].first;
  const Duration outlier_limit = upper_quartile + 2 * (upper_quartile - lower_quartile);
  const Duration threshold = std::max(members[members.size() / 2].first * 3 / 2, outlier_limit) + margin;
  PositionSet slow;
  for (const auto& [round_trip, position] : std::span(members).first(parameters.fault_limit - down_count)) {
    if (round_trip <= threshold) break;
    BATCHSTORE_PROBE("detector.slow_member_avoided");
    slow.insert(position);
  }
  return slow;
}

}  // namespace batchstore
