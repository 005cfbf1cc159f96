#include "bench/measurements.h"

#include <algorithm>

namespace batchstore {

void Measurements::record_call(const Phase& phase, const CallOutcome& outcome) const {
  Totals& totals = get_totals();
  for (const auto counter :
       {&Verdict::wrong_rows, &Verdict::stale_rows, &Verdict::unwritten_rows, &Verdict::untracked_rows}) {
    add_atomically(totals.verdict.*counter, outcome.verdict.*counter);
  }
  if (outcome.error) {
    add_atomically(outcome.kind == RequestKind::kWrite ? totals.failed_writes : totals.failed_reads, 1);
    if (options_.has_timeline) add_atomically(get_interval(outcome.scheduled_time).failed_calls, 1);
    if (std::atomic_ref(totals.error_count).fetch_add(1) == 0) {
      outcome.error->copy(totals.first_error.data(), totals.first_error.size() - 1);
    }
  }
  if (outcome.kind == RequestKind::kWrite) {
    record_write(outcome);
  } else {
    record_read(phase, outcome);
  }
}

void Measurements::record_read(const Phase& phase, const CallOutcome& outcome) const {
  Totals& totals = get_totals();
  const Duration latency = outcome.end_time - outcome.scheduled_time;
  const uint64_t verified_rows =
      outcome.error ? 0 : outcome.row_count - outcome.verdict.wrong_rows - outcome.verdict.stale_rows;
  add_atomically(totals.verified_rows, verified_rows);
  raise_atomically(totals.end_nanoseconds, outcome.end_time.count());
  totals.batch_latency.add_sample(latency);
  LookupPhases lookup_phases = outcome.lookup_phases;
  lookup_phases.client_queue += latency - client::sum_phases(lookup_phases);
  for (size_t index = 0; index < client::kPhaseFields.size(); ++index)
    totals.lookup_phases[index].add_sample(lookup_phases.*client::kPhaseFields[index].member);
  if (phase.load.finds_goodput && latency > convert_to_duration(phase.load.latency_bound_ms / 1000)) {
    add_atomically(totals.late_batches, 1);
  }
  if (outcome.kind == RequestKind::kBurst) {
    totals.burst_latency.add_sample(latency);
  } else if (phase.load.is_lock_step && phase.load.in_flight == 0) {
    const size_t step = outcome.scheduled_time / get_step_period(options_, phase);
    raise_atomically(step_nanoseconds_[std::min(step, kMaxSteps - 1)], latency.count());
  }
  if (!options_.has_timeline) return;
  get_interval(outcome.scheduled_time).batch_latency.add_sample(latency);
  add_atomically(get_interval(outcome.end_time).verified_rows, verified_rows);
}

void Measurements::record_write(const CallOutcome& outcome) const {
  const Duration latency = outcome.end_time - outcome.scheduled_time;
  const uint64_t written_rows = outcome.error ? 0 : outcome.row_count;
  add_atomically(get_totals().written_rows, written_rows);
  raise_atomically(get_totals().write_end_nanoseconds, outcome.end_time.count());
  get_totals().write_latency.add_sample(latency);
  if (!options_.has_timeline) return;
  raise_atomically(get_interval(outcome.scheduled_time).max_write_microseconds, latency.count() / 1000);
  add_atomically(get_interval(outcome.end_time).written_rows, written_rows);
}

void Measurements::record_usage(const ClientStatistics& before, const ClientStatistics& after,
                                Duration cpu_time) const {
  using Statistics = ClientStatistics;
  for (const auto counter :
       {&Statistics::requested_rows, &Statistics::cache_hits, &Statistics::symbols_read,
        &Statistics::busy_replies, &Statistics::hedged_reads, &Statistics::decode_failures,
        &Statistics::write_retries, &Statistics::datagram_reads}) {
    add_atomically(get_totals().client.*counter, after.*counter - before.*counter);
  }
  add_atomically(get_totals().cpu_nanoseconds, cpu_time.count());
}

void Measurements::clear() const {
  get_totals() = {};
  timeline_.clear();
  step_nanoseconds_.clear();
}

TimelineInterval& Measurements::get_interval(Duration time) const {
  return timeline_[std::min<size_t>(time / kTimelineInterval, timeline_.get_elements().size() - 1)];
}

SharedHistogram Measurements::get_step_latency(const Phase& phase) const {
  SharedHistogram histogram;
  const size_t step_count =
      std::min<size_t>(phase.get_duration() / get_step_period(options_, phase) + 1, kMaxSteps);
  for (const uint64_t nanoseconds : step_nanoseconds_.get_elements().first(step_count)) {
    if (nanoseconds != 0) histogram.add_sample(Duration(nanoseconds));
  }
  return histogram;
}

}  // namespace batchstore
