#include "scheduler/round_scheduler.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

// Leaves the rest of the calendar to a largest job behind a fully reserved interval.
constexpr uint32_t kMaxReservationInterval = Calendar::kMaxOffset / 2;

std::variant<BudgetedPlanner, UnbudgetedPlanner> make_planner(std::shared_ptr<const Layout> layout,
                                                              const SchedulerOptions& options) {
  if (options.has_budget) return BudgetedPlanner(std::move(layout), options.seed);
  return UnbudgetedPlanner(layout);
}

}  // namespace

RoundScheduler::RoundScheduler(std::shared_ptr<const Layout> layout, SchedulerOptions options)
    : calendar_(layout->get_parameters().position_count, options.spare_count),
      planner_(make_planner(std::move(layout), options)) {
  for (size_t position = 0; position < calendar_.get_backlogs().size(); ++position)
    all_positions_.insert(position);
}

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
  const auto lag = static_cast<uint16_t>(calendar_.get_round() - round);
  if (lag == 0) return;
  for (PlanJob* job : jobs) {
    for (Grant& grant : job->grants) grant.round_offset += lag;
  }
}

void RoundScheduler::replace_member(Position position, Position spare) {
  calendar_.swap_positions(position, spare);
  withheld_[position] = {};
}

std::vector<uint16_t> RoundScheduler::lend_rounds(Position position, Round round, uint32_t count,
                                                  uint32_t interval) {
  advance_to(round);
  const uint64_t phase = mix_bits(mix_bits(round) + position) % interval;
  std::vector<uint16_t> offsets;
  for (uint64_t i = 0; i < count; ++i) {
    const Round lent =
        calendar_.find_free_round(position, calendar_.get_round() + 1 + (i * interval + phase) / count);
    if (lent > round + std::max(kHorizonRounds, 2 * interval) || !calendar_.try_take_round(position, lent))
      break;
    offsets.push_back(static_cast<uint16_t>(lent - round));
  }
  return offsets;
}

void RoundScheduler::claim_idle_rounds(Position position, Round round, uint32_t count,
                                       std::vector<Round>& rounds) {
  advance_to(round);
  const size_t first = rounds.size();
  const Round max_age = std::min<Round>(round, Calendar::kPastRounds);
  for (Round age = 1; age <= max_age && rounds.size() - first < count; ++age) {
    if (calendar_.try_take_round(position, round - age)) rounds.push_back(round - age);
  }
  std::erase_if(withheld_[position].rounds, [&](Round withheld) {
    if (withheld >= round || rounds.size() - first == count) return false;
    rounds.push_back(withheld);
    return true;
  });
  std::ranges::sort(std::span(rounds).subspan(first));
}

void RoundScheduler::reserve_rounds(Position position, Round round, uint32_t count, uint32_t interval,
                                    std::vector<Round>& rounds) {
  advance_to(round);
  const Round start = calendar_.get_round();
  interval = std::clamp(interval, 1U, kMaxReservationInterval);
  // Heartbeats go to all servers at once; a phase per position keeps their reserved rounds apart.
  const uint64_t phase = mix_bits(mix_bits(start) + position) % interval;
  for (uint64_t i = 0; i < count; ++i) {
    const Round reserved = calendar_.find_free_round(position, start + (i * interval + phase) / count);
    if (reserved > start + interval + kMaxLookupOffset) break;
    calendar_.try_take_round(position, reserved);
    rounds.push_back(reserved);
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
  const Round start = calendar_.get_round();

  // Consecutive rounds raise the backlog, and so the price, by the time that a new read would really wait.
  auto count = std::ranges::count_if(
      withheld.rounds, [&](Round earlier) { return earlier >= start && earlier < withheld.lag_end; });
  Round next = calendar_.find_free_round(position, start);
  for (; count < estimate.lag && next < start + kMaxReservationInterval; ++count) {
    withhold_round(position, next);
    withheld.lag_end = next + 1;
    next = calendar_.find_free_round(position, next);
  }

  // Lookups take rounds up to a horizon ahead, so the share must be withheld before they can.
  withheld.share_expiry = start + interval + kMaxLookupOffset;
  withheld.share_end = std::max(next, withheld.share_end);
  withhold_share(position);
}

void RoundScheduler::withhold_round(Position position, Round round) {
  if (calendar_.try_take_round(position, round)) withheld_[position].rounds.push_back(round);
}

void RoundScheduler::withhold_share(Position position) {
  const Round start = calendar_.get_round();
  WithheldRounds& withheld = withheld_[position];
  std::erase_if(withheld.rounds, [&](Round old) { return old + Calendar::kPastRounds < start; });
  const Round end = std::min<Round>(withheld.share_expiry, start + kMaxReservationInterval);
  Round next = std::max(start, withheld.share_end);
  for (; next < end; ++next) {
    withheld.share_remainder += withheld.share;
    if (withheld.share_remainder < 1) continue;
    withheld.share_remainder -= 1;
    withhold_round(position, next);
  }
  withheld.share_end = next;
  next < withheld.share_expiry&& withheld.share != 0 ? throttled_positions_.insert(position)
                                                     : throttled_positions_.erase(position);
}

void RoundScheduler::advance_to(Round round) {
  calendar_.advance_to(round);
  const PositionSet positions = throttled_positions_;
  for (const Position position : positions) {
    if (withheld_[position].share_end < round + kMaxReservationInterval / 2) withhold_share(position);
  }
}

uint32_t RoundScheduler::get_backlog(Position position, Round round) const {
  const Round start = std::max(round, calendar_.get_round());
  return static_cast<uint32_t>(calendar_.find_free_round(position, start) - start);
}

}  // namespace batchstore
