#include "scheduler/round_scheduler.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

// Leaves the rest of the calendar to a largest job behind a fully reserved interval.
constexpr uint32_t kMaxReservationQuanta = Calendar::kMaxWaitQuanta / 2;
constexpr size_t kMaxIdleRangeCount = 512;  // Bounds the size of a heartbeat.

PositionSet list_positions(const Layout& layout) {
  PositionSet positions;
  for (size_t position = 0; position < layout.get_parameters().position_count; ++position)
    positions.insert(position);
  return positions;
}

// Extends the last of `ranges` if `range` adjoins it.
void append_range(std::vector<RoundRange>& ranges, RoundRange range) {
  if (ranges.empty() || (ranges.back().get_end() != range.first && range.get_end() != ranges.back().first))
    return ranges.push_back(range);
  ranges.back() = {std::min(ranges.back().first, range.first), ranges.back().count + range.count};
}

std::variant<BudgetedPlanner, UnbudgetedPlanner> make_planner(std::shared_ptr<const Layout> layout,
                                                              const SchedulerOptions& options) {
  if (options.has_budget) return BudgetedPlanner(std::move(layout), options.quantum_rounds, options.seed);
  return UnbudgetedPlanner(layout);
}

}  // namespace

RoundScheduler::RoundScheduler(std::shared_ptr<const Layout> layout, SchedulerOptions options)
    : all_positions_(list_positions(*layout)),
      calendar_(layout->get_parameters().position_count, options.spare_count, options.quantum_rounds),
      planner_(make_planner(std::move(layout), options)) {}

void RoundScheduler::set_down_positions(const PositionSet& down, const PositionSet& slow) {
  if (auto* planner = std::get_if<UnbudgetedPlanner>(&planner_)) {
    return planner->set_down_positions(clip_positions(down | slow));
  }
  std::get<BudgetedPlanner>(planner_).set_down_positions(clip_positions(down), clip_positions(slow));
}

void RoundScheduler::plan_round(Round round, std::span<PlanJob* const> jobs) {
  for (PlanJob* job : jobs) job->excluded = clip_positions(job->excluded);
  if (auto* planner = std::get_if<UnbudgetedPlanner>(&planner_)) {
    for (PlanJob* job : jobs) planner->plan_job(*job);
    return;
  }
  advance_to(round);
  std::get<BudgetedPlanner>(planner_).plan_jobs(calendar_, jobs);
  // A maintenance call may already have advanced the calendar past `round`.
  const auto lag = static_cast<uint32_t>(calendar_.get_round() - round);
  if (lag == 0) return;
  for (PlanJob* job : jobs) {
    for (Grant& grant : job->grants) grant.round_offset += lag;
    for (GrantRun& run : job->drafted_runs) run.round_offset += lag;
    job->wait_rounds += lag;
  }
}

void RoundScheduler::replace_member(Position position, Position spare) {
  calendar_.swap_positions(position, spare);
  withheld_[position] = {};
}

std::optional<Round> RoundScheduler::take_spread_round(Position position, Round first, Round last) {
  const RoundRange window{first, std::max<uint64_t>(last + 1, first) - first};
  const RoundRange range = calendar_.take_first_rounds(position, window, 1, get_spread_lane(position));
  return range.count == 0 ? std::nullopt : std::optional(range.first);
}

std::vector<uint32_t> RoundScheduler::lend_rounds(Position position, Round round, uint32_t count,
                                                  uint32_t interval) {
  advance_to(round);
  const uint64_t phase = mix_bits(mix_bits(round) + position) % interval;
  const Round last = round + std::max(count_rounds(kHorizonQuanta), 2 * interval);
  std::vector<uint32_t> offsets;
  for (uint64_t i = 0; i < count; ++i) {
    const std::optional<Round> lent =
        take_spread_round(position, get_round() + 1 + (i * interval + phase) / count, last);
    if (!lent) break;
    calendar_.record_grant(*lent);
    offsets.push_back(static_cast<uint32_t>(*lent - round));
  }
  return offsets;
}

void RoundScheduler::claim_idle_rounds(Position position, Round round, uint32_t count,
                                       std::vector<RoundRange>& ranges) {
  advance_to(round);
  std::vector<RoundRange> claimed;
  uint64_t missing_count = count;
  for (Round end = round; claimed.size() < kMaxIdleRangeCount;) {
    const RoundRange range = calendar_.take_past_rounds(position, end, missing_count);
    if (range.count == 0) break;
    append_range(claimed, range);
    missing_count -= range.count;
    end = range.first;
  }
  std::vector<RoundRange>& withheld = withheld_[position].ranges;
  for (RoundRange& range : withheld) {
    if (missing_count == 0 || claimed.size() == kMaxIdleRangeCount) break;
    if (range.first >= round) continue;
    const uint64_t past_count = std::min({range.count, round - range.first, missing_count});
    append_range(claimed, {range.first, past_count});
    missing_count -= past_count;
    range = {range.first + past_count, range.count - past_count};
  }
  std::erase_if(withheld, [](RoundRange range) { return range.count == 0; });
  std::ranges::sort(claimed, {}, &RoundRange::first);
  ranges.insert(ranges.end(), claimed.begin(), claimed.end());
}

void RoundScheduler::reserve_rounds(Position position, Round round, uint32_t count, uint32_t interval,
                                    std::vector<Round>& rounds) {
  advance_to(round);
  const Round start = get_round();
  interval = std::clamp(interval, 1U, count_rounds(kMaxReservationQuanta));
  // Heartbeats go to all servers at once; a phase per position keeps their reserved rounds apart.
  const uint64_t phase = mix_bits(mix_bits(start) + position) % interval;
  // Bulk reads may fill the whole interval, so the reserved rounds are spread behind them.
  const Round first = start + std::min(calendar_.count_overtaken_rounds(position, Lane::kSmall),
                                       count_rounds(Calendar::kMaxWaitQuanta));
  for (uint64_t i = 0; i < count; ++i) {
    const std::optional<Round> reserved = take_spread_round(
        position, first + (i * interval + phase) / count, first + interval + count_rounds(kMaxLookupQuanta));
    if (!reserved) break;
    rounds.push_back(*reserved);
  }
}

void RoundScheduler::withhold_rounds(Position position, Round round, const LagEstimate& estimate,
                                     uint32_t interval) {
  WithheldRounds& withheld = withheld_[position];
  withheld.share = estimate.withheld_share;
  throttled_positions_.erase(position);
  if (estimate.lag == 0 && estimate.withheld_share == 0) return;
  BATCHSTORE_PROBE("scheduler.rounds_withheld");
  advance_to(round);
  const Round start = get_round();

  // Consecutive rounds raise the wait, and so the price, by the time that a new read would really wait.
  uint64_t missing_count = estimate.lag;
  for (const RoundRange range : withheld.ranges) {
    const Round first = std::max(range.first, start);
    missing_count -= std::min<uint64_t>(missing_count,
                                        std::max(std::min(range.get_end(), withheld.lag_end), first) - first);
  }
  const RoundRange window{start, count_rounds(kMaxReservationQuanta)};
  if (const Round end = withhold_window(position, window, missing_count, Lane::kSmall); end != start)
    withheld.lag_end = end;

  // Lookups take rounds up to a horizon ahead, so the share must be withheld before they can.
  const uint32_t bulk_count = calendar_.count_overtaken_rounds(position, Lane::kSmall);
  withheld.share_expiry = start + bulk_count + interval + count_rounds(kMaxLookupQuanta);
  withheld.share_end = std::max(calendar_.find_free_round(position, start), withheld.share_end);
  withhold_share(position);
}

Round RoundScheduler::withhold_window(Position position, RoundRange window, uint64_t count, Lane lane) {
  while (true) {
    const RoundRange range = calendar_.take_first_rounds(position, window, count, lane);
    if (range.count == 0) return window.first;
    append_range(withheld_[position].ranges, range);
    count -= range.count;
    window = {range.get_end(), window.get_end() - range.get_end()};
  }
}

void RoundScheduler::withhold_share(Position position) {
  const Round start = get_round();
  WithheldRounds& withheld = withheld_[position];
  std::erase_if(withheld.ranges,
                [&](RoundRange old) { return old.get_end() + count_rounds(Calendar::kPastQuanta) <= start; });
  const Round end = std::min<Round>(withheld.share_expiry, start + count_rounds(kMaxReservationQuanta));
  const uint32_t quantum_rounds = count_rounds(1);
  Round next = std::max(start, withheld.share_end);
  for (; next < end; next += quantum_rounds) {
    withheld.share_remainder += withheld.share;
    if (withheld.share_remainder < 1) continue;
    withheld.share_remainder -= 1;
    withhold_window(position, {next, quantum_rounds}, quantum_rounds, get_spread_lane(position));
  }
  withheld.share_end = next;
  const bool is_unfinished = next < withheld.share_expiry && withheld.share != 0;
  is_unfinished ? throttled_positions_.insert(position) : throttled_positions_.erase(position);
}

void RoundScheduler::advance_to(Round round) {
  calendar_.advance_to(round);
  const PositionSet positions = throttled_positions_;
  for (const Position position : positions) {
    if (withheld_[position].share_end < round + count_rounds(kMaxReservationQuanta / 2))
      withhold_share(position);
  }
}

uint32_t RoundScheduler::get_backlog(Position position, Round round) const {
  const Round start = std::max(round, calendar_.get_round());
  return static_cast<uint32_t>(calendar_.find_free_round(position, start) - start);
}

}  // namespace batchstore
