#include "scheduler/lag_tracker.h"

#include <algorithm>
#include <utility>

namespace batchstore {
namespace {

constexpr size_t kMaxUnreceivedGrants = 4096;
constexpr Round kTransitMarginRounds = 8;

// The withheld share is an integral controller of the reads that wait outside the server. In kControlRounds,
// but at most once per report, it changes by kShareGain per read above or below kTargetWaitingReads. The
// count is capped, so that the share follows how often a server is behind, and not the length of a single
// delay.
constexpr double kControlRounds = 250;
constexpr double kTargetWaitingReads = 16;
constexpr double kMaxWaitingReads = 48;
constexpr double kShareGain = 0.001;
constexpr double kMaxWithheldShare = 0.9;

}  // namespace

void LagTracker::record_grants(Round round, std::span<const Grant> grants) {
  for (const Grant grant : grants) {
    std::vector<Round>& rounds = records_[grant.position].unreceived_rounds;
    if (rounds.size() < kMaxUnreceivedGrants) rounds.push_back(round + grant.round_offset);
  }
}

LagEstimate LagTracker::record_report(Position position, Round round, const LagReport& report) {
  Record& record = records_[position];
  const bool has_new_reads = std::exchange(record.newest_round, report.newest_round) < report.newest_round;
  // The plan, the read and the report each take half a round trip, and longer with distant or busy clients.
  record.transit_rounds = std::max(report.round_trip_rounds * 3 / 2,
                                   has_new_reads ? round - std::min(round, report.newest_round) : 0);

  const auto is_overdue = [&](Round granted) { return granted + max_transit_rounds_ < round; };
  // A server that has received no read since its last report has none waiting: clients abandoned the grants.
  std::erase_if(record.unreceived_rounds, [&](Round granted) {
    return granted <= report.newest_round || (!has_new_reads && is_overdue(granted));
  });
  const auto waiting_count =
      static_cast<uint32_t>(std::ranges::count_if(record.unreceived_rounds, is_overdue));

  const auto elapsed_rounds = static_cast<double>(round - std::exchange(record.report_round, round));
  const double error = std::min<double>(waiting_count, kMaxWaitingReads) - kTargetWaitingReads;
  record.withheld_share =
      std::clamp(record.withheld_share + kShareGain * error * std::min(elapsed_rounds / kControlRounds, 1.0),
                 0.0, kMaxWithheldShare);
  // The server catches up in part before withholding takes effect, so the whole lag would leave it idle.
  return {(report.queue_lag + waiting_count + 1) / 2, record.withheld_share};
}

void LagTracker::update_transit_time(const PositionSet& readable) {
  std::vector<Round> samples;
  for (const Position position : readable) samples.push_back(records_[position].transit_rounds);
  if (samples.empty()) return;
  const auto median = samples.begin() + std::ssize(samples) / 2;
  std::ranges::nth_element(samples, median);
  max_transit_rounds_ = *median * 5 / 4 + kTransitMarginRounds;
}

}  // namespace batchstore
