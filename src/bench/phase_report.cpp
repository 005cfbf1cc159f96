#include "bench/phase_report.h"

#include <cmath>

namespace batchstore {
namespace {

double compute_ratio(uint64_t count, double total) {
  return total == 0 ? 0 : std::round(static_cast<double>(count) / total * 1e4) / 1e4;
}

BenchReport describe_timeline(const Measurements& measurements, Duration duration) {
  BenchReport timeline = BenchReport::array();
  for (Duration time{}; time < duration && timeline.size() < kMaxTimelineIntervals;
       time += kTimelineInterval) {
    const TimelineInterval& interval = measurements.get_interval(time);
    timeline.push_back({{"time_ms", time / std::chrono::milliseconds(1)},
                        {"batches", interval.batch_latency.get_sample_count()},
                        {"batch_p99_ms", interval.batch_latency.get_quantile_ms(0.99)},
                        {"batch_max_ms", interval.batch_latency.get_quantile_ms(1)},
                        {"write_max_ms", compute_ratio(interval.max_write_microseconds, 1000)},
                        {"failed_batches", interval.failed_calls},
                        {"verified_rows", interval.verified_rows},
                        {"written_rows", interval.written_rows}});
  }
  return timeline;
}

BenchReport describe_totals(const Totals& totals, double seconds) {
  const double write_seconds = std::max(seconds, convert_to_seconds(Duration(totals.write_end_nanoseconds)));
  const auto requested_rows = static_cast<double>(totals.client.requested_rows);
  return {{"rows_per_second", compute_ratio(totals.verified_rows, seconds)},
          {"updates_per_second", compute_ratio(totals.written_rows, write_seconds)},
          {"seconds", seconds},
          {"batches", totals.batch_latency.get_sample_count()},
          {"verified_rows", totals.verified_rows},
          {"written_rows", totals.written_rows},
          {"failed_batches", totals.failed_reads + totals.failed_writes},
          {"failed_writes", totals.failed_writes},
          {"wrong_rows", totals.verdict.wrong_rows},
          {"stale_rows", totals.verdict.stale_rows},
          {"unwritten_rows", totals.verdict.unwritten_rows},
          {"untracked_rows", totals.verdict.untracked_rows},
          {"requested_rows", totals.client.requested_rows},
          {"tokens", totals.client.symbols_read},
          {"tokens_per_row", compute_ratio(totals.client.symbols_read, requested_rows)},
          {"cache_hits", totals.client.cache_hits},
          {"cache_hit_rate", compute_ratio(totals.client.cache_hits, requested_rows)},
          {"busy_replies", totals.client.busy_replies},
          {"hedged_reads", totals.client.hedged_reads},
          {"decode_failures", totals.client.decode_failures},
          {"write_retries", totals.client.write_retries},
          {"datagram_reads", totals.client.datagram_reads},
          {"client_cpu_seconds", compute_ratio(totals.cpu_nanoseconds, 1e9)}};
}

void add_quantiles(const std::string& prefix, const SharedHistogram& histogram, bool has_histogram,
                   BenchReport& report) {
  for (const auto& [suffix, quantile] :
       {std::pair{"p50_ms", 0.5}, {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"max_ms", 1.0}}) {
    report[prefix + suffix] = histogram.get_quantile_ms(quantile);
  }
  if (!has_histogram) return;
  BenchReport& buckets = report[prefix + "histogram"] = BenchReport::array();
  for (size_t bucket = 0; bucket < histogram.counts.size(); ++bucket) {
    if (histogram.counts[bucket] == 0) continue;
    buckets.push_back({histogram.get_upper_bound(bucket), histogram.counts[bucket]});
  }
}

BenchReport describe_lookup_phases(const Totals& totals, bool has_histograms) {
  BenchReport phases;
  for (size_t index = 0; index < client::kPhaseFields.size(); ++index) {
    add_quantiles("", totals.lookup_phases[index], has_histograms,
                  phases[std::string(client::kPhaseFields[index].name)]);
  }
  return phases;
}

}  // namespace

void add_latency(const std::string& name, const SharedHistogram& histogram, bool has_histogram,
                 BenchReport& report) {
  add_quantiles(name + "_", histogram, has_histogram, report);
}

BenchReport make_phase_report(const BenchContext& context, const Phase& phase) {
  const BenchOptions& options = context.options;
  const Totals& totals = context.measurements.get_totals();
  const Duration duration = std::max(phase.get_duration(), Duration(totals.end_nanoseconds));
  BenchReport report = describe_totals(totals, convert_to_seconds(duration));
  add_latency("batch", totals.batch_latency, options.has_histograms, report);
  add_latency("write", totals.write_latency, options.has_histograms, report);
  if (phase.load.burst_seconds != 0)
    add_latency("burst", totals.burst_latency, options.has_histograms, report);
  if (phase.load.is_lock_step && phase.load.in_flight == 0 && phase.load.rate != 0) {
    add_latency("step", context.measurements.get_step_latency(phase), options.has_histograms, report);
  }
  report["phases"] = describe_lookup_phases(totals, options.has_histograms);
  report["offered_rate"] = phase.load.rate;
  report["start_time"] = convert_to_seconds(get_wall_time() - get_steady_time() + phase.start_time);
  if (totals.error_count != 0) report["first_error"] = totals.first_error.data();
  if (options.has_timeline)
    report["timeline"] =
        describe_timeline(context.measurements, std::max(duration, Duration(totals.write_end_nanoseconds)));
  return report;
}

BenchReport describe_observations(const Verifier& verifier) {
  BenchReport observations = BenchReport::array();
  for (const VersionRecord& record : verifier.list_observations()) {
    observations.push_back({record.id, record.version, record.tag, ~record.inverted_first_end_time,
                            record.last_read_start_time});
  }
  return observations;
}

}  // namespace batchstore
