#include "client/hedge_policy.h"

#include <algorithm>

namespace batchstore::client {
namespace {

constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(5);
constexpr Duration kMaxHedgeDelay = std::chrono::milliseconds(125);
constexpr int kMinHedgeRounds = 4;
constexpr size_t kMaxSmallBatchReads = 256;
constexpr int kQueueingDelayFactor = 4;
// Twice the deferral, so that deferrals alone cannot keep a client above it.
constexpr Duration kMinDeferrableLatency = 2 * kMaxDatagramDeferral;
constexpr Duration kMaxLatencySample = std::chrono::seconds(1);

// Hedges add at most a tenth to a sustained load. The refill by time lets a stalled client make progress.
constexpr double kHedgesPerRead = 0.1;
constexpr double kHedgesPerSecond = 20;
constexpr double kInitialHedgeBudget = 64;
constexpr double kMaxHedgeBudget = 1024;

size_t get_size_class(size_t read_count) { return read_count > kMaxSmallBatchReads ? 1 : 0; }

}  // namespace

HedgePolicy::HedgePolicy(const ClusterConfig& config, const LayoutParameters& layout)
    : has_budget_(config.read_budget != 0),
      min_delay_(kMinHedgeDelay + kMinHedgeRounds * config.get_round_duration()),
      max_delay_(std::max(min_delay_, kMaxHedgeDelay)),
      fault_limit_(layout.fault_limit),
      hedge_budget_(kInitialHedgeBudget) {}

Duration HedgePolicy::get_hedge_delay(size_t read_count) const {
  const LatencyEstimate& estimate = estimates_[get_size_class(read_count)];
  // If batches are usually slower than max_delay_, the cause is queueing, which hedges would add to.
  return std::clamp(2 * estimate.mean + 4 * estimate.deviation, min_delay_,
                    std::max(max_delay_, kQueueingDelayFactor * estimate.mean));
}

Urgency HedgePolicy::get_urgency(size_t read_count) const {
  if (has_budget_) return Urgency::kImmediate;  // A deferred read would miss its round.
  const LatencyEstimate& estimate = estimates_[get_size_class(read_count)];
  return std::min(estimate.mean, estimate.last_sample) >= kMinDeferrableLatency ? Urgency::kDeferrable
                                                                                : Urgency::kImmediate;
}

void HedgePolicy::record_batch(size_t read_count, Duration latency) {
  LatencyEstimate& estimate = estimates_[get_size_class(read_count)];
  estimate.last_sample =
      std::clamp(latency, Duration{}, std::min(get_hedge_delay(read_count), kMaxLatencySample));
  const Duration error = estimate.last_sample - estimate.mean;
  estimate.mean += error / 8;
  estimate.deviation += (std::chrono::abs(error) - estimate.deviation) / 4;
  hedge_budget_ = std::min(hedge_budget_ + kHedgesPerRead * static_cast<double>(read_count), kMaxHedgeBudget);
}

bool HedgePolicy::is_general_delay(size_t late_server_count, size_t server_count) const {
  return late_server_count > std::max({fault_limit_, server_count / 2, size_t{1}});
}

bool HedgePolicy::spend_hedge(Duration now) {
  const double refill = kHedgesPerSecond * std::chrono::duration<double>(now - refill_time_).count();
  refill_time_ = now;
  hedge_budget_ = std::max(hedge_budget_, std::min(hedge_budget_ + refill, kInitialHedgeBudget));
  if (hedge_budget_ < 1) return false;
  hedge_budget_ -= 1;
  return true;
}

}  // namespace batchstore::client
