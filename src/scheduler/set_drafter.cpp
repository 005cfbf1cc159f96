#include "scheduler/set_drafter.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace batchstore {

SetDrafter::SetDrafter(const std::shared_ptr<const Layout>& layout, std::optional<uint32_t> quantum_rounds)
    : prices_(layout->get_parameters().position_count, quantum_rounds.value_or(1)),
      backlogs_(layout->get_parameters().position_count) {
  quantum_rounds ? void(selector_.emplace(layout)) : void(unbudgeted_planner_.emplace(layout));
}

void SetDrafter::set_down_positions(const PositionSet& down, const PositionSet& slow) {
  if (unbudgeted_planner_) return unbudgeted_planner_->set_down_positions(down | slow);
  down_ = down;
  prices_.set_slow_positions(slow);
}

void SetDrafter::draft_sets(PlanJob& job, SetDraft& draft) {
  const size_t kept_count = draft.kept_requests.size();
  job.drafted_request_count = static_cast<uint32_t>(job.requests.size() - kept_count);
  draft.kept_offsets.assign(kept_count, 0);
  if (job.drafted_request_count == 0) {
    draft.set_sizes.assign(kept_count, 0);
    draft.grants.clear();
    return;
  }
  if (unbudgeted_planner_) {
    unbudgeted_planner_->plan_job(job);
    draft.set_sizes.swap(job.set_sizes);
    draft.grants.swap(job.grants);
  } else {
    choose_sets(job, draft);
  }
  for (size_t index = 0; index < kept_count; ++index)
    job.requests[index] = job.requests[draft.kept_requests[index]];
  job.requests.resize(kept_count);
}

void SetDrafter::choose_sets(PlanJob& job, SetDraft& draft) {
  prices_.reprice_positions(backlogs_, Lane::kBulk, down_ | job.excluded, job.queue_capacity - 1,
                            /*is_idle=*/false);
  ++job_count_;
  job.drafted_counts.assign(backlogs_.size(), 0);
  const std::span<uint32_t> counts = job.drafted_counts;
  const std::span<const SymbolRequest> requests = job.requests;
  draft.set_sizes.assign(requests.size(), 0);
  std::vector<Grant>& grants = draft.grants;
  grants.resize(2 * requests.size());
  uint32_t grant_count = 0;
  size_t kept_index = 0;
  for (uint32_t index = 0; index < requests.size(); ++index) {
    if (index % kRequestsPerMinPrice == kRequestsPerMinPrice - 1) prices_.refresh_min_price();
    if (kept_index < draft.kept_requests.size() && draft.kept_requests[kept_index] == index) {
      draft.kept_offsets[kept_index++] = grant_count;
      continue;
    }
    const std::span<const Position> set =
        selector_->select_set(requests[index], prices_.get_prices(), prices_.get_min_price(), job_count_);
    draft.set_sizes[index] = static_cast<uint16_t>(set.size());
    if (grant_count + set.size() > grants.size()) grants.resize(2 * (grant_count + set.size()));
    for (const Position position : set) {
      grants[grant_count++] = {position, counts[position]++};
      ++backlogs_[position];
      prices_.update_price(position);
    }
  }
  grants.resize(grant_count);
}

void DraftMerger::assign_rounds(const PlanJob& job, std::span<Grant> grants) {
  first_indexes_.resize(job.drafted_counts.size());
  std::exclusive_scan(job.drafted_counts.begin(), job.drafted_counts.end(), first_indexes_.begin(), 0U);
  offsets_.resize(std::max(offsets_.size(), grants.size()));
  auto next = offsets_.begin();
  for (const GrantRun& run : job.drafted_runs) {
    std::iota(next, next + run.count, run.round_offset);
    next += run.count;
  }
  for (Grant& grant : grants)
    grant = {grant.position, offsets_[first_indexes_[grant.position] + grant.round_offset]};
}

void DraftMerger::merge_draft(SetDraft& draft, const PlanJob& job, PlanReply& plan) {
  if (!job.drafted_runs.empty()) assign_rounds(job, draft.grants);
  for (CopyGrant& grant : plan.copy_grants) grant.item = draft.kept_requests[grant.item];
  if (!plan.grants.empty()) {
    grants_.clear();
    auto drafted = draft.grants.begin();
    auto kept = plan.grants.begin();
    for (size_t index = 0; index < draft.kept_requests.size(); ++index) {
      const auto drafted_end = draft.grants.begin() + draft.kept_offsets[index];
      grants_.insert(grants_.end(), std::exchange(drafted, drafted_end), drafted_end);
      const auto kept_end = kept + (draft.set_sizes[draft.kept_requests[index]] = plan.set_sizes[index]);
      grants_.insert(grants_.end(), std::exchange(kept, kept_end), kept_end);
    }
    grants_.insert(grants_.end(), drafted, draft.grants.end());
    draft.grants.swap(grants_);
  }
  plan.set_sizes.swap(draft.set_sizes);
  plan.grants.swap(draft.grants);
}

}  // namespace batchstore
