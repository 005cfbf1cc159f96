#include "scheduler/lag_tracker.h"

#include <algorithm>
#include <utility>

#include "scheduler/admission_control.h"

namespace batchstore {
namespace {

constexpr size_t kMaxUnreceivedQuanta = 4096;
constexpr uint32_t kTransitMarginQuanta = 8;

// The withheld share is an integral controller of the lag. In kControlQuanta, but at most once per report, it
// changes by kShareGain per quantum above or below kTargetLagQuanta. The lag is capped at the horizon, where
// grants stop, so that the share follows how often a server is behind, and not the length of a single delay.
constexpr double kControlQuanta = 250;
constexpr double kTargetLagQuanta = 16;
constexpr double kShareGain = 0.001;
constexpr double kMaxWithheldShare = 0.9;
// The group has tokens to spare while its median backlog is at most this.
constexpr uint64_t kMaxSpareBacklogQuanta = 3;
// Withheld rounds turn direct reads into coded ones, which only adds work if the other servers lag too. So
// lag up to this multiple of the median's recent peak is left to the clients' windows.
constexpr uint32_t kSharedLagFactor = 2;
constexpr double kSharedLagDecay = 15.0 / 16;  // Per heartbeat interval.

}  // namespace

inline void LagTracker::add_grants(Position position, Round first_round, uint32_t count) {
  std::vector<Grants>& unreceived = records_[position].unreceived_grants;
  if (!unreceived.empty() && first_round - unreceived.back().round < quantum_rounds_) {
    unreceived.back().count += count;
  } else if (unreceived.size() < kMaxUnreceivedQuanta) {
    unreceived.push_back({first_round, count});
  }
}

void LagTracker::record_grants(Round round, std::span<const Grant> grants) {
  for (const Grant grant : grants) add_grants(grant.position, round + grant.round_offset, 1);
}

void LagTracker::record_runs(Round round, std::span<const GrantRun> runs) {
  for (const GrantRun& run : runs) {
    for (uint32_t index = 0; index < run.count; index += quantum_rounds_)
      add_grants(run.position, round + run.round_offset + index,
                 std::min(run.count - index, quantum_rounds_));
  }
}

LagEstimate LagTracker::record_report(Position position, Round round, const LagReport& report) {
  Record& record = records_[position];
  const bool has_new_reads = std::exchange(record.newest_round, report.newest_round) < report.newest_round;
  record.round_trip_rounds = report.round_trip_rounds;
  // The plan, the read and the report each take half a round trip, and longer with distant or busy clients.
  record.transit_rounds = std::max(report.round_trip_rounds * 3 / 2,
                                   has_new_reads ? round - std::min(round, report.newest_round) : 0);

  const auto is_overdue = [&](Grants grants) { return grants.round + max_transit_rounds_ < round; };
  // A server that has received no read since its last report has none waiting: clients abandoned the grants.
  std::erase_if(record.unreceived_grants, [&](Grants grants) {
    return grants.round <= report.newest_round || (!has_new_reads && is_overdue(grants));
  });
  uint32_t waiting_count = 0;
  for (const Grants grants : record.unreceived_grants) waiting_count += is_overdue(grants) ? grants.count : 0;
  record.lag = report.queue_lag + waiting_count;
  const auto get_excess = [&](uint32_t lag) { return lag - std::min(lag, shared_lag_); };

  const double quantum_rounds = quantum_rounds_;
  const double elapsed_quanta =
      static_cast<double>(round - std::exchange(record.report_round, round)) / quantum_rounds;
  // A server that pauses could use the share between its pauses, so withholding it trades tokens for latency.
  const uint32_t controlled_lag = get_excess(waiting_count + (has_spare_tokens_ ? report.queue_lag : 0));
  const double error = std::min<double>(controlled_lag / quantum_rounds, kHorizonQuanta) - kTargetLagQuanta;
  record.withheld_share =
      std::clamp(record.withheld_share + kShareGain * error * std::min(elapsed_quanta / kControlQuanta, 1.0),
                 0.0, kMaxWithheldShare);
  // The server catches up in part before withholding takes effect, so the whole lag would leave it idle.
  return {(get_excess(record.lag) + 1) / 2, record.withheld_share};
}

void LagTracker::observe_group(const PositionSet& readable, std::span<const uint32_t> backlogs) {
  if (readable.empty()) return;
  const auto find_median = [&](auto get_value) {
    std::vector<Round> values;
    for (const Position position : readable) values.push_back(get_value(position));
    const auto median = values.begin() + std::ssize(values) / 2;
    std::ranges::nth_element(values, median);
    return *median;
  };
  const Round transit_rounds =
      find_median([&](Position position) { return records_[position].transit_rounds; });
  max_transit_rounds_ = transit_rounds * 5 / 4 + uint64_t{kTransitMarginQuanta} * quantum_rounds_;
  round_trip_rounds_ = find_median([&](Position position) { return records_[position].round_trip_rounds; });
  const auto median_lag =
      static_cast<uint32_t>(find_median([&](Position position) { return records_[position].lag; }));
  shared_lag_ = std::max(kSharedLagFactor * median_lag, static_cast<uint32_t>(shared_lag_ * kSharedLagDecay));
  has_spare_tokens_ = find_median([&](Position position) { return backlogs[position]; }) <=
                      kMaxSpareBacklogQuanta * quantum_rounds_;
}

}  // namespace batchstore
