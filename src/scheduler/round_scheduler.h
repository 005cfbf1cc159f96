// The calendar of one group: grants each (position, round) at most once. Pure and single-threaded.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "code/layout.h"
#include "scheduler/budgeted_planner.h"
#include "scheduler/calendar.h"
#include "scheduler/lag_tracker.h"
#include "scheduler/plan_job.h"
#include "scheduler/unbudgeted_planner.h"

namespace batchstore {

struct SchedulerOptions {
  // False when servers have no read budget: there is no calendar, every round offset is 0, nothing is
  // refused, and each request gets a smallest recovery set unless its position is far hotter than the others.
  bool has_budget = true;
  uint64_t seed = 0;  // See CopyDirectory.
  uint32_t spare_count = 0;
  uint32_t quantum_rounds = 1;  // See ReadBudget.
};

class RoundScheduler {
 public:
  RoundScheduler(std::shared_ptr<const Layout> layout, SchedulerOptions options);

  // Plans never name `down`. With a read budget, they name `slow` once the alternatives have a backlog.
  void set_down_positions(const PositionSet& down, const PositionSet& slow = {});

  // Plans together the jobs that arrived during one round. No grant is earlier than `round`, which never
  // decreases from call to call.
  void plan_round(Round round, std::span<PlanJob* const> jobs);

  // Makes `round` the current round, unless it is earlier.
  void advance_to(Round round);
  // The spare with the calendar's position `spare` replaces the server at `position`, which becomes a spare.
  void replace_member(Position position, Position spare);

  // The next four require a read budget.
  double get_bulk_utilization() const { return std::get<BudgetedPlanner>(planner_).get_bulk_utilization(); }
  CopyPlanner& get_copy_planner() { return std::get<BudgetedPlanner>(planner_).get_copy_planner(); }
  // Those of the last plan_round.
  std::span<const PlannedLoad> get_planned_loads() const {
    return std::get<BudgetedPlanner>(planner_).get_loads();
  }
  // Takes up to `count` rounds of `position`, spread over about the next `interval` rounds, for
  // another group. Returns their offsets from `round`.
  std::vector<uint32_t> lend_rounds(Position position, Round round, uint32_t count, uint32_t interval);

  // Appends to `ranges` up to `count` recent rounds before `round` that `position` was not granted. The
  // server spends them on maintenance when it has spare tokens, so they cost readers nothing.
  void claim_idle_rounds(Position position, Round round, uint32_t count, std::vector<RoundRange>& ranges);

  // Reserves up to `count` rounds of `position`, spread over about the next `interval` rounds, and
  // appends them to `rounds`. For maintenance that must proceed although the server is never idle.
  void reserve_rounds(Position position, Round round, uint32_t count, uint32_t interval,
                      std::vector<Round>& rounds);

  // Grants nobody the next `estimate.lag` free rounds of `position`, less those already withheld, and
  // `estimate.withheld_share` of the rest until the next call, which is due in `interval` rounds.
  void withhold_rounds(Position position, Round round, const LagEstimate& estimate, uint32_t interval);

  // Returns how many rounds a new bulk request for `position` would wait.
  uint32_t get_backlog(Position position, Round round) const;
  uint32_t count_rounds(uint32_t quantum_count) const { return calendar_.count_rounds(quantum_count); }
  Round get_round() const { return calendar_.get_round(); }
  Round get_grant_end() const { return calendar_.get_grant_end(); }

 private:
  struct WithheldRounds {
    std::vector<RoundRange> ranges;  // Once past, they count as idle.
    Round lag_end = 0;               // One past the last round that was withheld for lag.
    Round share_end = 0;             // The share has been applied to all earlier rounds.
    Round share_expiry = 0;          // The share applies to no later round.
    double share = 0;
    double share_remainder = 0;
  };

  // Returns the lane for rounds that are spread over time. Those behind bulk reads delay no small read yet.
  Lane get_spread_lane(Position position) const {
    return calendar_.count_overtaken_rounds(position, Lane::kSmall) == 0 ? Lane::kSmall : Lane::kBulk;
  }
  // Takes the first free round of `position` from `first` to `last`.
  std::optional<Round> take_spread_round(Position position, Round first, Round last);
  // Withholds up to `count` free rounds of `window`, and returns the end of the last, or else its start.
  Round withhold_window(Position position, RoundRange window, uint64_t count, Lane lane);
  // Applies the share of `position` as far ahead as the calendar allows. advance_to continues from there.
  void withhold_share(Position position);

  // Drops the members of `positions` that the layout does not have.
  PositionSet clip_positions(const PositionSet& positions) const { return positions & all_positions_; }

  PositionSet all_positions_;
  Calendar calendar_;
  std::vector<WithheldRounds> withheld_{all_positions_.size()};  // By position.
  PositionSet throttled_positions_;  // Their share has not been applied up to its expiry yet.
  std::variant<BudgetedPlanner, UnbudgetedPlanner> planner_;
};

}  // namespace batchstore
