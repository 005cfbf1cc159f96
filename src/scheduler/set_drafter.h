// Chooses the recovery sets of bulk jobs from a snapshot of the backlogs, without a calendar. The scheduler
// then needs one step per position for such a job, instead of one per request. Pure.
#pragma once

#include <optional>

#include "scheduler/price_table.h"
#include "scheduler/unbudgeted_planner.h"

namespace batchstore {

// The sets of a job's requests, except those that are left to the scheduler.
struct SetDraft {
  std::vector<uint32_t> kept_requests;  // Their indexes, in increasing order.
  std::vector<uint32_t> kept_offsets;   // For each of them: where in `grants` its set belongs.
  std::vector<uint16_t> set_sizes;      // Per request, and 0 for the kept ones.
  // Grant::round_offset is the number of earlier grants of the same position, or 0 without a read budget.
  std::vector<Grant> grants;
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
  void choose_sets(PlanJob& job, SetDraft& draft);

  std::optional<UnbudgetedPlanner> unbudgeted_planner_;
  std::optional<SetSelector> selector_;
  PriceTable prices_;
  PositionSet down_;
  std::vector<uint32_t> backlogs_;
  uint64_t job_count_ = 0;
};

// Joins a draft and the scheduler's result for its job.
class DraftMerger {
 public:
  // `plan` has the sets and copy grants of the kept requests. Afterwards it has those of all requests.
  // Consumes `draft`.
  void merge_draft(SetDraft& draft, const PlanJob& job, PlanReply& plan);

 private:
  void assign_rounds(const PlanJob& job, std::span<Grant> grants);

  // Kept only for their capacity.
  std::vector<uint32_t> first_indexes_;  // By position, into offsets_.
  std::vector<uint32_t> offsets_;
  std::vector<Grant> grants_;
};

}  // namespace batchstore
