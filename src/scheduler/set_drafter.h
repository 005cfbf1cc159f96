// Chooses the recovery sets of bulk jobs from a snapshot of the backlogs, without a calendar. The scheduler
// then needs one step per position for such a job, instead of one per request. Pure.
#pragma once

#include <optional>

#include "scheduler/price_table.h"
#include "scheduler/unbudgeted_planner.h"

namespace batchstore {

struct SetCounts {
  uint32_t direct_count = 0;
  uint32_t coded_count = 0;
};

SetCounts count_sets(std::span<const uint16_t> set_sizes);

// The sets of a job's requests, except those that are left to the scheduler.
struct SetDraft {
  std::vector<uint32_t> kept_requests;  // Their indexes, in increasing order.
  std::vector<uint32_t> kept_offsets;   // For each of them: where in `grants` its set belongs.
  std::vector<uint16_t> set_sizes;      // Per request, and 0 for the kept ones.
  // Grant::round_offset is an index into the rounds of PlanJob::drafted_runs, or 0 without a read budget.
  std::vector<Grant> grants;
  SetCounts counts;  // Of set_sizes.
};

class SetDrafter {
 public:
  // `quantum_rounds` is nullopt without a read budget.
  SetDrafter(const std::shared_ptr<const Layout>& layout, std::optional<uint32_t> quantum_rounds);

  // As in RoundScheduler.
  void set_down_positions(const PositionSet& down, const PositionSet& slow);
  // Each draft adds its grants to these, until the next call.
  void set_backlogs(std::span<const uint32_t> backlogs) { std::ranges::copy(backlogs, backlogs_.begin()); }

  // Takes draft.kept_requests, and sets the other fields. Leaves only the kept requests in job.requests, and
  // sets the job's drafted counts. Without a read budget, either all or no requests must be kept.
  void draft_sets(PlanJob& job, SetDraft& draft);

 private:
  // Takes the direct reads that need no search, and lists the other requests in searched_requests_.
  void count_direct_reads(const PlanJob& job, SetDraft& draft, std::span<uint32_t> counts);
  void search_sets(const PlanJob& job, SetDraft& draft, std::span<uint32_t> counts);
  void list_grants(const PlanJob& job, SetDraft& draft);

  std::optional<UnbudgetedPlanner> unbudgeted_planner_;
  std::optional<SetSelector> selector_;
  PriceTable prices_;
  PositionSet down_;
  std::vector<uint32_t> backlogs_;
  uint64_t job_count_ = 0;
  // The rest is valid during one draft.
  std::vector<uint32_t> direct_limits_;  // By position.
  std::vector<uint32_t> next_indexes_;   // By position.
  std::vector<uint32_t> searched_requests_;
  std::vector<Position> searched_members_;  // Their sets, concatenated.
};

// `plan` has the scheduler's sets and copy grants for the kept requests of `job`. Afterwards it has those of
// all requests, with PlanReply::round_runs. Consumes `draft`, and reads it only to move it unless requests
// were kept.
void merge_draft(SetDraft& draft, const PlanJob& job, PlanReply& plan);

}  // namespace batchstore
