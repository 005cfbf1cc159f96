#include "coordinator/straggler_detector.h"

#include <algorithm>
#include <utility>

namespace batchstore {
namespace {

constexpr int kShortTimeoutDivisor = 8;
constexpr int kLoadMemoryTimeouts = 8;
constexpr int kAlertTimeouts = 2;
constexpr int kSilenceMemoryTimeouts = 4;

}  // namespace

void StragglerDetector::record_heartbeat_reply(Position position, Duration round_trip, Duration sync_delay) {
  const Duration timeout = context_.get_timing().eviction_timeout;
  const Duration expiry_time = context_.get_time() + kLoadMemoryTimeouts * timeout;
  records_[position].last_round_trip = round_trip;
  if (round_trip > timeout / kShortTimeoutDivisor) records_[position].slow_reply_expiry_time = expiry_time;
  if (sync_delay > timeout / kShortTimeoutDivisor) records_[position].slow_sync_expiry_time = expiry_time;
}

bool StragglerDetector::is_load_high(Duration Record::*expiry_time) const {
  const Duration now = context_.get_time();
  const auto is_loaded = [&](const Record& record) { return now < record.*expiry_time; };
  return std::cmp_greater(std::ranges::count_if(records_, is_loaded), context_.get_overload_threshold());
}

Duration StragglerDetector::get_fence_timeout(Position position, bool expects_failures) const {
  const Duration timeout = context_.get_timing().eviction_timeout;
  if (!expects_failures) return timeout;  // Otherwise the rejoin of a slow member would remove it.
  const Duration short_timeout = timeout / kShortTimeoutDivisor;
  if (context_.get_time() < silence_expiry_time_) return short_timeout;
  // Otherwise slow members that rejoin together would be removed along with the slowest, each time.
  return std::clamp(2 * records_[position].last_round_trip, short_timeout, timeout);
}

bool StragglerDetector::is_fence_overdue(Duration timeout) const {
  const ViewChangeTimes& times = group_.view_change;
  return times.majority_reply_delay &&
         context_.get_time() - times.fence_time > std::max(timeout, 2 * *times.majority_reply_delay);
}

Stragglers StragglerDetector::find_stragglers(const PositionSet& failed, const PositionSet& suspected) {
  const Duration timeout = context_.get_timing().eviction_timeout;
  const Duration now = context_.get_time();
  if (!suspected.empty()) silence_expiry_time_ = now + kSilenceMemoryTimeouts * timeout;
  const bool is_overdue = group_.get_view_change_age() > timeout / 2;
  const bool expects_failures =
      now < alert_expiry_time_ || (is_overdue && group_.view_change.has_superseded_view);
  if (failed.empty() && !is_overdue && !expects_failures) return {};
  const bool are_replies_fast = !is_load_high(&Record::slow_reply_expiry_time);
  const bool checks_sync = expects_failures && !is_load_high(&Record::slow_sync_expiry_time);
  Stragglers stragglers;
  for (const Position position : group_.active - failed) {
    const Follower& follower = group_.followers[position];
    if (!group_.get_link(position).has_replied || (are_replies_fast && suspected.contains(position))) {
      stragglers.silent.insert(position);
    } else if ((are_replies_fast && !follower.fence_reply &&
                is_fence_overdue(get_fence_timeout(position, expects_failures))) ||
               (checks_sync && Duration(follower.report.sync_delay_nanoseconds) > timeout / 2)) {
      stragglers.slow.insert(position);
    }
  }
  const PositionSet remaining =
      group_.view.get_positions(MemberState::kInSync) - failed - stragglers.silent - stragglers.slow;
  const LayoutParameters& parameters = context_.get_parameters();
  if (parameters.position_count - remaining.size() > parameters.fault_limit) return {};
  if (!(stragglers.silent | stragglers.slow).empty()) alert_expiry_time_ = now + kAlertTimeouts * timeout;
  return stragglers;
}

}  // namespace batchstore
