#include "client/read/read_window.h"

#include <algorithm>

namespace batchstore::client {
namespace {

// Enough backlog for the planner to prefer direct reads, and a small part of the 50-round latency bound.
constexpr size_t kTargetBacklogRounds = 8;
constexpr size_t kMaxWindowRounds = 32;
constexpr size_t kMinBudgetedPlanRows = 64;
constexpr size_t kMaxBudgetedRows = 16384;

constexpr size_t kWindowBytesPerServer = kMaxQueuedReplyBytes / 8;
constexpr size_t kMinWindowBytes = kMaxQueuedReplyBytes / 2;
constexpr size_t kMaxWindowBytes = size_t{64} << 20U;
constexpr size_t kMinRowCost = 2048;  // Keeps a window of small rows within a server's read queue.

}  // namespace

ReadWindow::ReadWindow(const ClusterConfig& config, const LayoutParameters& layout)
    : has_budget_(config.read_budget != 0) {
  const size_t server_count = layout.position_count;
  if (has_budget_) {
    plan_cost_ = std::clamp(2 * server_count, kMinBudgetedPlanRows, kMaxBudgetedPlanItems);
    max_window_ = std::max(kMaxWindowRounds * server_count, 4 * plan_cost_);
    window_ = 2 * plan_cost_;
    hard_limit_ = kMaxBudgetedRows;
    // A row takes at most one read from each server, so such a plan fits an empty queue. A refused read would
    // waste its round, and the tokens of the rest of its recovery set.
    plan_cost_ = std::min<size_t>(plan_cost_, config.limits.queued_reads);
  } else {
    max_window_ = std::clamp(kWindowBytesPerServer * server_count, kMinWindowBytes, kMaxWindowBytes);
    window_ = hard_limit_ = max_window_;
    plan_cost_ = max_window_ / 2;
  }
}

size_t ReadWindow::get_row_cost(size_t reply_bytes) const {
  return has_budget_ ? 1 : std::max(reply_bytes, kMinRowCost);
}

size_t ReadWindow::get_plan_rows(size_t reply_bytes) const {
  return std::clamp<size_t>(plan_cost_ / get_row_cost(reply_bytes), 1, kMaxPlanItems);
}

void ReadWindow::record_plan(const PlanReply& reply, size_t row_count) {
  if (!has_budget_) return;
  size_t offset_sum = 0;
  for (const Grant& grant : reply.grants) offset_sum += grant.round_offset;
  const size_t step = row_count / 2;
  if (offset_sum > kTargetBacklogRounds * reply.grants.size()) {
    window_ = std::max(window_, plan_cost_ + step) - step;
  } else if (row_count == plan_cost_) {  // Small plans say nothing about a larger window.
    window_ = std::min(window_ + step, max_window_);
  }
}

void ReadWindow::record_busy() {
  if (has_budget_) window_ = std::max(window_ / 2, plan_cost_);
}

}  // namespace batchstore::client
