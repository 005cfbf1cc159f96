#include "scheduler/set_drafter.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace batchstore {

SetCounts count_sets(std::span<const uint16_t> set_sizes) {
  SetCounts counts;
  for (const uint16_t size : set_sizes) {
    counts.direct_count += size == 1 ? 1 : 0;
    counts.coded_count += size > 1 ? 1 : 0;
  }
  return counts;
}

SetDrafter::SetDrafter(const std::shared_ptr<const Layout>& layout, std::optional<uint32_t> quantum_rounds)
    : prices_(layout->get_parameters().position_count, quantum_rounds.value_or(1)),
      backlogs_(layout->get_parameters().position_count),
      direct_limits_(backlogs_.size()),
      next_indexes_(backlogs_.size()) {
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
    draft.counts = {};
    return;
  }
  if (unbudgeted_planner_) {
    unbudgeted_planner_->plan_job(job);
    draft.set_sizes.swap(job.set_sizes);
    draft.grants.swap(job.grants);
  } else {
    job.drafted_counts.assign(backlogs_.size(), 0);
    count_direct_reads(job, draft, job.drafted_counts);
    search_sets(job, draft, job.drafted_counts);
    list_grants(job, draft);
  }
  draft.counts = count_sets(draft.set_sizes);
  for (size_t index = 0; index < kept_count; ++index)
    job.requests[index] = job.requests[draft.kept_requests[index]];
  job.requests.resize(kept_count);
}

// The least price only rises during a job, so the selector would choose these direct reads in any order.
void SetDrafter::count_direct_reads(const PlanJob& job, SetDraft& draft, std::span<uint32_t> counts) {
  prices_.reprice_positions(backlogs_, Lane::kBulk, down_ | job.excluded, job.queue_capacity - 1,
                            /*is_idle=*/false);
  prices_.count_affordable_reads(selector_->get_direct_price_limit(prices_.get_min_price()), direct_limits_);
  draft.set_sizes.resize(job.requests.size());
  searched_requests_.resize(job.requests.size());
  size_t searched_count = 0;
  uint32_t index = 0;
  const auto count_until = [&](size_t end) {
    for (; index < end; ++index) {
      const Position position = job.requests[index].position;
      const uint32_t is_direct = counts[position] < direct_limits_[position] ? 1 : 0;
      counts[position] += is_direct;
      draft.set_sizes[index] = 1;
      searched_requests_[searched_count] = index;
      searched_count += 1 - is_direct;
    }
  };
  for (const uint32_t kept : draft.kept_requests) {
    count_until(kept);
    draft.set_sizes[index++] = 0;
  }
  count_until(job.requests.size());
  searched_requests_.resize(searched_count);
  for (Position position = 0; position < counts.size(); ++position) {
    if (counts[position] == 0) continue;
    backlogs_[position] += counts[position];
    prices_.update_price(position);
  }
}

void SetDrafter::search_sets(const PlanJob& job, SetDraft& draft, std::span<uint32_t> counts) {
  ++job_count_;
  searched_members_.clear();
  for (size_t count = 0; count < searched_requests_.size(); ++count) {
    if (count % kRequestsPerMinPrice == 0) prices_.refresh_min_price();
    const uint32_t index = searched_requests_[count];
    const std::span<const Position> set =
        selector_->select_set(job.requests[index], prices_.get_prices(), prices_.get_min_price(), job_count_);
    draft.set_sizes[index] = static_cast<uint16_t>(set.size());
    for (const Position position : set) {
      searched_members_.push_back(position);
      ++counts[position];
      ++backlogs_[position];
      prices_.update_price(position);
    }
  }
}

void SetDrafter::list_grants(const PlanJob& job, SetDraft& draft) {
  std::exclusive_scan(job.drafted_counts.begin(), job.drafted_counts.end(), next_indexes_.begin(), 0U);
  draft.grants.resize(next_indexes_.back() + job.drafted_counts.back());
  Grant* next = draft.grants.data();
  const auto add_grant = [&](Position position) { *next++ = {position, next_indexes_[position]++}; };
  const Position* member = searched_members_.data();
  size_t kept_index = 0;
  uint32_t index = 0;
  const auto add_direct_grants = [&](size_t end) {
    for (; index < end; ++index) {
      if (draft.set_sizes[index] != 0) [[likely]] {
        add_grant(job.requests[index].position);
      } else {
        draft.kept_offsets[kept_index++] = static_cast<uint32_t>(next - draft.grants.data());
      }
    }
  };
  for (const uint32_t searched : searched_requests_) {
    add_direct_grants(searched);
    for (uint32_t count = draft.set_sizes[index++]; count != 0; --count) add_grant(*member++);
  }
  add_direct_grants(job.requests.size());
}

void merge_draft(SetDraft& draft, const PlanJob& job, PlanReply& plan) {
  for (const GrantRun& run : job.drafted_runs) plan.round_runs.push_back({run.round_offset, run.count});
  for (CopyGrant& grant : plan.copy_grants) grant.item = draft.kept_requests[grant.item];
  if (!plan.round_runs.empty()) {
    auto index = static_cast<uint32_t>(draft.grants.size());
    for (Grant& grant : plan.grants) {
      plan.round_runs.push_back({grant.round_offset, 1});
      grant.round_offset = index++;
    }
  }
  // From the end, so that each drafted grant moves once.
  const auto drafted_count = std::ssize(draft.grants);
  draft.grants.resize(draft.grants.size() + plan.grants.size());
  auto output = draft.grants.end();
  auto drafted_end = draft.grants.begin() + drafted_count;
  auto kept_end = plan.grants.end();
  for (size_t index = draft.kept_requests.size(); kept_end != plan.grants.begin();) {
    const auto drafted = draft.grants.begin() + draft.kept_offsets[--index];
    const auto kept = kept_end - (draft.set_sizes[draft.kept_requests[index]] = plan.set_sizes[index]);
    output = std::copy_backward(drafted, std::exchange(drafted_end, drafted), output);
    output = std::copy_backward(kept, std::exchange(kept_end, kept), output);
  }
  plan.set_sizes.swap(draft.set_sizes);
  plan.grants.swap(draft.grants);
}

}  // namespace batchstore
