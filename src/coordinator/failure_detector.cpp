#include "coordinator/failure_detector.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/check.h"
#include "config/failure_domain.h"

namespace batchstore {
namespace {

// Returns the delay that `longer_count` of `delays` exceed or equal, or 0 if there are no more than that.
Duration select_delay(std::vector<Duration> delays, size_t longer_count) {
  if (longer_count >= delays.size()) return {};
  const auto selected = delays.begin() + static_cast<ptrdiff_t>(longer_count);
  std::ranges::nth_element(delays, selected, std::greater());
  return *selected;
}

}  // namespace

void FailureDetector::record_reply(Position position, Duration round_trip, Duration stall) {
  Record& record = records_[position];
  record.peak_delay.record_delay(round_trip);
  if (stall < record.stall) record.peak_delay.record_delay(record.stall);
  record.stall = stall;
}

void FailureDetector::update_timeout_margin(std::span<const MemberDelay> delays) {
  const Timing& timing = config_.timing;
  std::vector<Duration> peaks;
  std::vector<Duration> samples;
  for (const MemberDelay& delay : delays) {
    const Record& record = records_[delay.position];
    peaks.push_back(record.peak_delay.get_peak());
    samples.push_back(std::max(peaks.back(), record.stall));
  }
  // A stall that has not ended counts as load only if most members have one.
  healthy_delay_ = std::max(select_delay(std::move(peaks), get_max_failed_count(classes_.get_parameters())),
                            select_delay(samples, delays.size() / 2));
  timeout_margin_ = compute_timeout_margin(healthy_delay_, timing.lag_timeout, timing.eviction_timeout);
}

PositionSet FailureDetector::find_silent_domains(std::span<const MemberDelay> delays,
                                                 const PositionSet& silent) const {
  if (silent.size() < 2 || 2 * silent.size() >= delays.size()) return {};
  PositionSet members;
  for (const DomainLevel level : kDomainLevels) {
    absl::flat_hash_map<DomainKey, PositionSet> domains;
    for (const MemberDelay& delay : delays)
      domains[get_domain_key(config_.servers[delay.server], level)].insert(delay.position);
    for (const auto& [key, domain] : domains) {
      if ((domain - silent).empty() && domain.size() > 1) members |= domain;
    }
  }
  return members;
}

void FailureDetector::update_min_failure_delay(std::span<const MemberDelay> delays,
                                               const PositionSet& silent) {
  // More members than expected may have failed, so outstanding delays defer no removal beyond the eviction
  // timeout.
  const Duration max_outstanding_delay =
      (config_.timing.eviction_timeout + timeout_margin_) / kFailureDelayFactor;
  // Load delays some servers of a machine more than others, so the silence of all is no evidence of load.
  // Their late replies are.
  const PositionSet silent_domains = find_silent_domains(delays, silent);
  std::vector<Duration> samples;
  for (const MemberDelay& delay : delays) {
    PeakDelay& peak = records_[delay.position].peak_delay;
    const Duration outstanding_delay =
        silent_domains.contains(delay.position) ? Duration{} : delay.get_longest();
    if (delay.is_connected)
      samples.push_back(std::max(peak.get_peak(), std::min(outstanding_delay, max_outstanding_delay)));
    peak.decay_peak();
  }
  min_failure_delay_ =
      kFailureDelayFactor * select_delay(samples, get_max_failed_count(classes_.get_parameters()));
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
  update_timeout_margin(delays);
  const Timing& timing = config_.timing;
  const Duration lag_timeout = get_lag_timeout();
  MemberFailures failures;
  for (const MemberDelay& delay : delays) {
    if (!delay.is_connected || delay.silence > lag_timeout) failures.silent.insert(delay.position);
    if (!delay.is_connected || delay.is_stopping || delay.get_longest() > lag_timeout)
      failures.lagging.insert(delay.position);
  }
  update_min_failure_delay(delays, failures.silent);
  const PositionSet blocking = find_blocking_members(failures.lagging, work);
  for (const MemberDelay& delay : delays) {
    const bool is_blocking = blocking.contains(delay.position);
    // An eviction that no write waits for would only add a catch-up to the load.
    const Duration timeout =
        is_blocking ? std::min(timing.get_blocking_timeout(), timing.eviction_timeout) + timeout_margin_
                    : timing.eviction_timeout +
                          std::min(kFailureDelayFactor * timeout_margin_, timing.eviction_timeout);
    if (delay.get_longest() <= timeout && !(is_blocking && delay.is_stopping)) continue;
    // Load closes no connection.
    if (delay.is_connected && !delay.is_stopping && delay.get_longest() <= min_failure_delay_) {
      BATCHSTORE_PROBE("detector.overload_suspected");
    } else {
      failures.failed.insert(delay.position);
    }
  }
  return failures;
}

}  // namespace batchstore
