// A RoundScheduler whose every result is checked against the layout's generator matrix and all earlier
// results.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "protocol/plan_messages.h"
#include "scheduler/round_scheduler.h"
#include "scheduler/set_drafter.h"

namespace batchstore {

inline constexpr std::string_view kDefaultSpec = "simplex15,simplex15";

inline uint32_t get_last_offset(std::span<const PlanJob> jobs) {
  uint32_t last_offset = 0;
  for (const PlanJob& job : jobs) {
    for (const Grant grant : job.grants) last_offset = std::max<uint32_t>(last_offset, grant.round_offset);
  }
  return last_offset;
}

inline bool is_admitted(const PlanJob& job) { return job.retry_after_rounds == 0; }

class CheckedScheduler {
 public:
  explicit CheckedScheduler(std::string_view spec, uint32_t server_count = 0, SchedulerOptions options = {})
      : layout_(make_layout(spec, server_count).value()), options_(options), scheduler_(layout_, options) {}

  const LayoutParameters& get_parameters() const { return layout_->get_parameters(); }
  uint32_t draw_below(size_t limit) { return static_cast<uint32_t>(random_() % limit); }
  Position draw_position() { return static_cast<Position>(draw_below(get_parameters().position_count)); }

  PositionSet draw_positions(size_t count) {
    PositionSet positions;
    while (positions.size() < count) positions.insert(draw_position());
    return positions;
  }

  SymbolRequest draw_request() {
    const Pattern pattern = draw_below(get_parameters().pattern_count);
    return {pattern,
            layout_->get_plain_position(pattern, static_cast<Slot>(draw_below(get_parameters().slot_count)))};
  }

  // A request is one of `hot_requests` with probability hot_percent / 100, and otherwise uniform.
  PlanJob draw_job(size_t size, std::span<const SymbolRequest> hot_requests = {}, uint32_t hot_percent = 0) {
    PlanJob job;
    while (job.requests.size() < size) {
      job.requests.push_back(draw_below(100) < hot_percent ? hot_requests[draw_below(hot_requests.size())]
                                                           : draw_request());
    }
    return job;
  }

  void set_down_positions(const PositionSet& down, const PositionSet& slow = {}) {
    down_ = down;
    scheduler_.set_down_positions(down, slow);
  }

  void plan_round(Round round, std::span<PlanJob> jobs) {
    std::vector<PlanJob*> pointers;
    for (PlanJob& job : jobs) pointers.push_back(&job);
    scheduler_.plan_round(round, pointers);
    for (const PlanJob& job : jobs) check_job(round, job);
  }

  std::vector<uint32_t> list_backlogs(Round round) const {
    std::vector<uint32_t> backlogs(get_parameters().position_count);
    for (Position position = 0; position < backlogs.size(); ++position)
      backlogs[position] = scheduler_.get_backlog(position, round);
    return backlogs;
  }

  // Plans a bulk job through a draft from `backlogs`, and leaves the result as plan_round does.
  void plan_with_draft(Round round, PlanJob& job, std::span<const uint32_t> backlogs,
                       std::vector<uint32_t> kept_requests = {}) {
    SetDrafter drafter(layout_, options_.has_budget ? std::optional(options_.quantum_rounds) : std::nullopt);
    drafter.set_down_positions(down_, {});
    drafter.set_backlogs(backlogs);
    SetDraft draft{.kept_requests = std::move(kept_requests)};
    PlanJob rest = job;
    rest.lane = Lane::kBulk;
    drafter.draft_sets(rest, draft);
    scheduler_.plan_round(round, std::array{&rest});
    PlanReply plan{.set_sizes = rest.set_sizes, .grants = rest.grants};
    if (is_admitted(rest)) merge_draft(draft, rest, plan);
    ASSERT_TRUE(resolve_round_runs(plan));
    job.retry_after_rounds = rest.retry_after_rounds;
    job.wait_rounds = rest.wait_rounds;
    job.set_sizes = plan.set_sizes;
    job.grants = plan.grants;
    check_job(round, job);
    for (const Grant grant : job.grants) {
      EXPECT_TRUE(!options_.has_budget || round + grant.round_offset < scheduler_.get_grant_end());
    }
  }

  std::vector<Round> claim_idle_rounds(Position position, Round round, uint32_t count) {
    std::vector<RoundRange> ranges;
    scheduler_.claim_idle_rounds(position, round, count, ranges);
    std::vector<Round> rounds;
    for (const RoundRange range : ranges) {
      for (Round claimed = range.first; claimed < range.get_end(); ++claimed) rounds.push_back(claimed);
    }
    EXPECT_LE(rounds.size(), count);
    for (const Round claimed : rounds) {
      EXPECT_LT(claimed, round);
      record_round(position, claimed);
    }
    return rounds;
  }

  std::vector<Round> reserve_rounds(Position position, Round round, uint32_t count, uint32_t interval) {
    std::vector<Round> rounds;
    scheduler_.reserve_rounds(position, round, count, interval, rounds);
    EXPECT_LE(rounds.size(), count);
    for (const Round reserved : rounds) {
      EXPECT_GE(reserved, round);
      record_round(position, reserved);
    }
    return rounds;
  }

  // Also checks each backlog against the recorded grants, which detects a leaked grant.
  uint32_t get_max_backlog(Round round) const {
    uint32_t max_backlog = 0;
    for (Position position = 0; position < get_parameters().position_count; ++position) {
      uint32_t backlog = 0;
      while (taken_rounds_.contains({position, round + backlog})) ++backlog;
      EXPECT_EQ(scheduler_.get_backlog(position, round), backlog) << "position " << position;
      max_backlog = std::max(max_backlog, backlog);
    }
    return max_backlog;
  }

 private:
  void record_round(Position position, Round round) {
    ASSERT_TRUE(taken_rounds_.insert({position, round}).second)
        << "position " << position << " round " << round;
  }

  void check_job(Round round, const PlanJob& job) {
    ASSERT_EQ(job.set_sizes.size(), is_admitted(job) ? job.requests.size() : 0);
    std::span<const Grant> grants = job.grants;
    for (size_t i = 0; i < job.set_sizes.size(); ++i) {
      ASSERT_LE(job.set_sizes[i], grants.size());
      check_set(job.requests[i], grants.first(job.set_sizes[i]), down_ | job.excluded);
      grants = grants.subspan(job.set_sizes[i]);
    }
    ASSERT_TRUE(grants.empty());
    for (const Grant grant : job.grants) {
      if (options_.has_budget) record_round(grant.position, round + grant.round_offset);
    }
  }

  void check_set(SymbolRequest request, std::span<const Grant> set, const PositionSet& unavailable) const {
    if (set.empty()) {
      ASSERT_FALSE(layout_->find_recovery_set(request, unavailable).has_value());
      return;
    }
    SlotSet slots;
    for (const Grant grant : set) {
      ASSERT_FALSE(unavailable.contains(grant.position));
      slots ^= layout_->get_symbol_slots(request.pattern, grant.position);
    }
    ASSERT_TRUE(slots == layout_->get_symbol_slots(request.pattern, request.position));
  }

  std::shared_ptr<const Layout> layout_;
  SchedulerOptions options_;
  RoundScheduler scheduler_;
  PositionSet down_;
  absl::flat_hash_set<std::pair<Position, Round>> taken_rounds_;
  std::mt19937_64 random_{1};
};

}  // namespace batchstore
