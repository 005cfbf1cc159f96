// The calendar of one group: grants each (position, round) at most once. Pure and single-threaded.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "code/layout.h"
#include "protocol/read_messages.h"

namespace batchstore {

struct SchedulerOptions {
  // False when servers have no read budget: there is no calendar, every round offset is 0, nothing is
  // refused, and each request gets a smallest recovery set.
  bool has_budget = true;
};

// One PlanRequest and its result. The vectors are cleared and refilled, so callers can reuse them.
struct PlanJob {
  std::vector<SymbolRequest> requests;
  PositionSet excluded;        // Avoided for this job only.
  bool is_background = false;  // Repair: refused at a shorter backlog than lookups, but never starved.

  // If not 0, the job was refused as a whole, nothing is granted, and this is the suggested delay.
  uint32_t retry_after_rounds = 0;
  std::vector<uint16_t> set_sizes;  // Per request; 0 if its symbol is not decodable.
  std::vector<Grant> grants;        // The recovery sets, concatenated. Offsets count from `round`.
};

class RoundScheduler {
 public:
  RoundScheduler(std::shared_ptr<const Layout> layout, SchedulerOptions options);

  void set_down_positions(const PositionSet& down);

  // Plans together the jobs that arrived during one round. No grant is earlier than `round`, which never
  // decreases from call to call.
  void plan_round(Round round, std::span<PlanJob* const> jobs);

  // Appends to `rounds` up to `count` recent rounds before `round` that `position` was not granted. The
  // server spends them on maintenance when it has spare tokens, so they cost readers nothing.
  void claim_idle_rounds(Position position, Round round, uint32_t count, std::vector<Round>& rounds);

  // Reserves up to `count` rounds of `position`, spread over about the next `interval` rounds, and
  // appends them to `rounds`. For maintenance that must proceed although the server is never idle.
  void reserve_rounds(Position position, Round round, uint32_t count, uint32_t interval,
                      std::vector<Round>& rounds);

  // Returns how many rounds a new request for `position` would wait.
  uint32_t get_backlog(Position position, Round round) const;
};

}  // namespace batchstore
