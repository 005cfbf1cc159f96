#include "scheduler/unbudgeted_planner.h"

#include <algorithm>

namespace batchstore {
namespace {

// Load is counted over windows of this many requests per position.
constexpr uint32_t kWindowRequestsPerPosition = 64;
// A position serves direct reads until it has this multiple of the mean load. Another replica costs nothing
// extra, but a coded read at least doubles the work of servers and client.
constexpr float kReplicaLoadFactor = 1.25F;
constexpr float kCodeLoadFactor = 16;

}  // namespace

UnbudgetedPlanner::UnbudgetedPlanner(const std::shared_ptr<const Layout>& layout)
    : selector_(layout),
      base_price_(kWindowRequestsPerPosition *
                  (layout->get_parameters().is_replicated ? kReplicaLoadFactor : kCodeLoadFactor)),
      prices_(layout->get_parameters().position_count, base_price_) {}

void UnbudgetedPlanner::set_down_positions(const PositionSet& down) {
  down_ = down;
  start_window();
}

void UnbudgetedPlanner::plan_job(PlanJob& job) {
  job.clear_result();
  if (window_requests_ >= kWindowRequestsPerPosition * prices_.size()) start_window();
  window_requests_ += job.requests.size();
  if (job.excluded.empty()) return append_grants(job);

  const std::vector<float> saved_prices = prices_;
  for (const Position position : job.excluded) prices_[position] = kUnavailablePrice;
  append_grants(job);
  for (const Position position : job.excluded) prices_[position] = saved_prices[position];
}

void UnbudgetedPlanner::start_window() {
  window_requests_ = 0;
  std::ranges::fill(prices_, base_price_);
  for (const Position position : down_) prices_[position] = kUnavailablePrice;
}

void UnbudgetedPlanner::append_grants(PlanJob& job) {
  const size_t request_count = job.requests.size();
  job.set_sizes.assign(request_count, 1);
  job.grants.resize(request_count);
  const float max_direct_price = 2 * base_price_;
  size_t grant_count = 0;
  for (size_t i = 0; i < request_count; ++i) {
    const Position direct = job.requests[i].position;
    if (prices_[direct] < max_direct_price) [[likely]] {
      prices_[direct] += 1;
      job.grants[grant_count++].position = direct;
      continue;
    }
    const std::span<const Position> set = selector_.select_set(job.requests[i], prices_, base_price_);
    job.set_sizes[i] = static_cast<uint16_t>(set.size());
    job.grants.resize(job.grants.size() + set.size() - 1);
    for (const Position position : set) {
      prices_[position] += 1;
      job.grants[grant_count++].position = position;
    }
  }
}

}  // namespace batchstore
