#include "client/read/hedge_policy.h"

#include <algorithm>
#include <bit>

namespace batchstore::client {
namespace {

constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(1);
constexpr int kMinHedgeRounds = 4;
// Unlike a mean, a quantile ignores the paused servers, as long as they get fewer reads than it leaves out.
constexpr double kLatencyQuantile = 0.8;
constexpr double kDelayFactor = 1.5;
// If most reads take many times the lowest latency, they are queueing, and hedges would lengthen the queues.
// So above this multiple of it, the delay grows with the square of the latency.
constexpr int kUncongestedLatencyFactor = 3;
constexpr double kMaxCongestion = 4;
// The relative change of the quantile for a batch of one read.
constexpr double kQuantileStep = 0.25;
constexpr Duration kMinQuantile = std::chrono::microseconds(100);
constexpr Duration kMaxLatencySample = std::chrono::seconds(1);
// Twice the deferral, so that deferrals alone cannot keep a client above it.
constexpr Duration kMinDeferrableLatency = 2 * kMaxDatagramDeferral;

// In tokens. The refill by time lets a stalled client make progress.
constexpr double kAllowancePerToken = 0.125;
constexpr double kAllowancePerSecond = 20;
// Low, because the workers of a job start together, and their first reads are all slow.
constexpr double kInitialAllowance = 16;
constexpr double kMaxAllowance = 1024;
// The delay grows to this multiple as the allowance runs out, which saves it for the longest pauses.
constexpr double kEmptyAllowanceFactor = 4;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

HedgePolicy::HedgePolicy(const ClusterConfig& config, const LayoutParameters& layout)
    : has_budget_(config.read_budget != 0),
      min_delay_(kMinHedgeDelay + kMinHedgeRounds * config.get_round_duration()),
      fault_limit_(layout.fault_limit),
      allowance_(kInitialAllowance) {}

// Each class spans a factor of 4.
size_t HedgePolicy::get_size_class(size_t read_count) {
  return std::min<size_t>(std::bit_width(read_count) / 2, kSizeClassCount - 1);
}

Duration HedgePolicy::get_hedge_delay(size_t read_count) const {
  const LatencyEstimate& estimate = estimates_[get_size_class(read_count)];
  const double congestion =
      std::chrono::duration<double>(std::min(estimate.attempt_quantile, estimate.attempt_mean)) /
      (kUncongestedLatencyFactor * std::max(base_latency_, min_delay_));
  const Duration delay = std::max(
      scale_duration(estimate.attempt_quantile, kDelayFactor * std::clamp(congestion, 1.0, kMaxCongestion)),
      min_delay_);
  const double shortage = std::clamp(1 - allowance_ / kInitialAllowance, 0.0, 1.0);
  return scale_duration(delay, 1 + (kEmptyAllowanceFactor - 1) * shortage);
}

Urgency HedgePolicy::get_urgency(size_t read_count) const {
  if (has_budget_) return Urgency::kImmediate;  // A deferred read would miss its round.
  const LatencyEstimate& estimate = estimates_[get_size_class(read_count)];
  return std::min(estimate.batch_mean, estimate.last_batch) >= kMinDeferrableLatency ? Urgency::kDeferrable
                                                                                     : Urgency::kImmediate;
}

// The steps up and down cancel when kLatencyQuantile of the samples are below the estimate.
void HedgePolicy::record_attempt(size_t read_count, Duration latency) {
  const size_t size_class = get_size_class(read_count);
  base_latency_ = std::min(base_latency_, latency);
  Duration& mean = estimates_[size_class].attempt_mean;
  mean += (std::clamp(latency, Duration{}, kMaxLatencySample) - mean) / 32;
  Duration& quantile = estimates_[size_class].attempt_quantile;
  const double direction = latency > quantile ? kLatencyQuantile : kLatencyQuantile - 1;
  quantile = std::clamp(scale_duration(quantile, 1 + direction * kQuantileStep / (1U << size_class)),
                        kMinQuantile, kMaxLatencySample);
}

void HedgePolicy::record_batch(size_t read_count, Duration latency) {
  LatencyEstimate& estimate = estimates_[get_size_class(read_count)];
  estimate.last_batch = std::clamp(latency, Duration{}, kMaxLatencySample);
  estimate.batch_mean += (estimate.last_batch - estimate.batch_mean) / 8;
}

bool HedgePolicy::is_general_delay(size_t late_server_count, size_t server_count) const {
  return late_server_count > std::max({fault_limit_, server_count / 2, size_t{1}});
}

void HedgePolicy::earn_tokens(size_t token_count) {
  allowance_ = std::min(allowance_ + kAllowancePerToken * static_cast<double>(token_count), kMaxAllowance);
}

bool HedgePolicy::try_start_hedge(Duration now) {
  const double refill = kAllowancePerSecond * std::chrono::duration<double>(now - refill_time_).count();
  refill_time_ = now;
  allowance_ = std::max(allowance_, std::min(allowance_ + refill, kInitialAllowance));
  if (allowance_ < 1) return false;
  allowance_ -= 1;
  return true;
}

}  // namespace batchstore::client
