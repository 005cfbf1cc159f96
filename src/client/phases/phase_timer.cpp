#include "client/phases/phase_timer.h"

#include <algorithm>
#include <utility>

namespace batchstore::client {

PhaseTimer::PhaseTimer(Runtime& runtime, LatenessProbe& probe) : runtime_(runtime), probe_(probe) {
  totals_.end_time = runtime.get_time();
  totals_.probe_late_time = probe.get_late_time(totals_.end_time);
}

void PhaseTimer::start_probe() {
  if (!std::exchange(uses_probe_, true)) probe_.add_user();
}

void PhaseTimer::add_queue_time(Duration queue_time, Duration late_time) {
  totals_.wait_times[static_cast<size_t>(Wait::kNone)] += queue_time - late_time;
  totals_.late_time += late_time;
}

PhaseTimer::Totals PhaseTimer::compute_totals() const {
  Totals totals = totals_;
  totals.end_time = runtime_.get_time();
  totals.probe_late_time = probe_.get_late_time(totals.end_time);
  const Duration late_time = totals.probe_late_time - totals_.probe_late_time;
  totals.late_time += late_time;
  totals.wait_times[highest_wait_] += totals.end_time - totals_.end_time - late_time;
  return totals;
}

void PhaseTimer::change_wait(Wait& slot, Wait wait) {
  --piece_counts_[static_cast<size_t>(std::exchange(slot, wait))];
  ++piece_counts_[static_cast<size_t>(wait)];
  size_t highest_wait = kWaitCount - 1;
  while (highest_wait != 0 && piece_counts_[highest_wait] == 0) --highest_wait;
  if (highest_wait == highest_wait_) return;
  totals_ = compute_totals();
  highest_wait_ = highest_wait;
}

void PhaseTimer::record_decode_sample(Duration start_time, size_t symbol_count) {
  const Duration sample = (runtime_.get_time() - start_time) / static_cast<int64_t>(symbol_count);
  if (sample > kMaxDecodeTimePerSymbol) return;
  decode_time_per_symbol_ = sample;
  decode_time_ += sample * static_cast<int64_t>(std::exchange(unsampled_symbol_count_, 0));
}

LookupPhases PhaseTimer::get_phases() const {
  const Totals totals = compute_totals();
  const auto get_wait_time = [&](Wait wait) { return totals.wait_times[static_cast<size_t>(wait)]; };
  // Decoding happens while reads are outstanding, and may itself make the thread late.
  const Duration estimate = decode_time_ + decode_time_per_symbol_.value_or(Duration{}) *
                                               static_cast<int64_t>(unsampled_symbol_count_);
  const Duration read_share = std::min(estimate, get_wait_time(Wait::kRead));
  const Duration late_share = std::min(estimate - read_share, totals.late_time);
  return {.client_queue = get_wait_time(Wait::kNone) + totals.late_time - late_share,
          .plan = get_wait_time(Wait::kPlan),
          .confirmation = get_wait_time(Wait::kConfirmation),
          .read = get_wait_time(Wait::kRead) - read_share,
          .decode = read_share + late_share};
}

Duration PhaseTimer::get_late_time() const { return compute_totals().late_time; }

LookupPhases PhaseTimer::stop() {
  const LookupPhases phases = get_phases();
  if (uses_probe_) probe_.remove_user();
  return phases;
}

}  // namespace batchstore::client
