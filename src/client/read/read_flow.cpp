#include "client/read/read_flow.h"

#include <algorithm>
#include <bit>

namespace batchstore::client {
namespace {

// The latency bound. Small lookups may fill most of it with backlog, since the leader refuses the rest.
// Background reads keep only enough for the planner to prefer direct reads. The leader alone limits the other
// bulk reads.
constexpr uint32_t kLatencyBoundQuanta = 50;
constexpr uint32_t kTargetBacklogQuanta = 40;
constexpr uint32_t kBackgroundBacklogQuanta = 12;

// Unlike a mean, a quantile ignores the paused servers, as long as they get fewer reads than it leaves out.
constexpr double kLatencyQuantile = 0.8;
constexpr double kQuantileStep = 0.25;  // The relative change for a batch of one read.
// Queueing delays have long tails, in which a hedge would only lengthen the queues.
constexpr int kQueueDelayFactor = 4;
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(1);

}  // namespace

PlanTiming ReadFlow::record_plan(Duration now, const PlanSample& plan) {
  plan_base_.add_sample(now, plan.latency);
  polling_period_ = plan.polling_period;
  is_urgent_ = plan.quantum != Duration{} && plan.lane == Lane::kSmall;
  // The first plan may have waited for a takeover.
  if (read_quantile_ == Duration{}) read_quantile_ = std::min(plan.latency, kTargetQueueDelay);
  const Duration base_latency = plan_base_.get_value() + read_base_.get_value();
  const Duration queue_target =
      std::min(std::max(kTargetQueueDelay, kLatencyBoundQuanta * plan.quantum), plan.timeout / 4);
  const bool limits_backlog = plan.lane == Lane::kSmall || plan.is_background;
  return {.plan_queue_delay = plan.latency - plan_base_.get_value(),
          // Jitter grows with the length of the path, and must not count as a queue.
          .target_delay = std::clamp(2 * base_latency, queue_target, plan.timeout / 4),
          .max_target_delay = plan.timeout / 4,
          .loss_margin = 2 * queue_target,
          .max_window_factor = compute_window_factor(
              limits_backlog ? plan.backlog : Duration{},
              (plan.is_background ? kBackgroundBacklogQuanta : kTargetBacklogQuanta) * plan.quantum,
              base_latency),
          .read_count = plan.read_count,
          .row_count = plan.row_count};
}

void ReadFlow::record_row(Duration now, PlanTiming& timing, ServerId server, Duration latency,
                          Duration round_delay) {
  read_base_.add_sample(now, latency);
  const Duration sample = latency - round_delay;
  update_quantile(timing.read_count, sample);
  if (server >= server_latencies_.size()) server_latencies_.resize(server + 1);
  timing.slowest_read = std::max(timing.slowest_read, sample);
  timing.slowest_standing_read = std::max(timing.slowest_standing_read,
                                          server_latencies_[server].add_sample(now - latency, now, sample));
  timing.latency_sum += sample;
  ++timing.sample_count;
}

// The steps up and down cancel when kLatencyQuantile of the samples are below the estimate. The reads of one
// batch are correlated, so their steps are smaller.
void ReadFlow::update_quantile(size_t read_count, Duration latency) {
  const double direction = latency > read_quantile_ ? kLatencyQuantile : kLatencyQuantile - 1;
  const double step = kQuantileStep / static_cast<double>(size_t{1} << (std::bit_width(read_count) / 2));
  read_quantile_ = std::max(std::chrono::duration_cast<Duration>(read_quantile_ * (1 + direction * step)),
                            kMinHedgeDelay / (2 * kQueueDelayFactor));
}

void ReadFlow::record_batch(const PlanTiming& timing) {
  const Duration latency =
      std::max(timing.slowest_standing_read, timing.latency_sum / std::max<int64_t>(timing.sample_count, 1));
  const Duration queue_delay =
      timing.plan_queue_delay + std::max(latency - read_base_.get_value(), Duration{});
  // Large writes keep a minimum window, so the lookups would otherwise yield until one is left in progress.
  const Duration target_delay =
      timing.write_bound_surplus > 0 ? timing.max_target_delay : timing.target_delay;
  const double factor =
      compute_window_factor(queue_delay, target_delay, plan_base_.get_value() + read_base_.get_value());
  window_.record_completion(timing.row_count, std::min(factor, timing.max_window_factor));
  if (timing.read_count == 0) return;
  last_batch_ = timing.slowest_read;
  plan_delay_mean_ += (timing.plan_queue_delay - plan_delay_mean_) / 8;
  batch_mean_ += (last_batch_ - batch_mean_) / 8;
}

Duration ReadFlow::get_hedge_delay() const {
  const Duration base = read_base_.get_value();
  return base + std::max({kQueueDelayFactor * (read_quantile_ - base), kMinHedgeDelay, polling_period_});
}

Urgency ReadFlow::get_urgency() const {
  if (is_urgent_) return Urgency::kImmediate;
  // A much faster batch shows that the load has ended. The longest reply deferral is subtracted, so that
  // deferrals cannot sustain themselves.
  const Duration latency =
      std::min(plan_delay_mean_ + batch_mean_, kQueueDelayFactor * last_batch_) - kMaxDatagramDeferral;
  if (latency >= kMaxBatchDeferral) return Urgency::kBatched;
  return latency >= kMaxDatagramDeferral ? Urgency::kDeferrable : Urgency::kImmediate;
}

// A client with more rows in flight may be bound by its own CPU time, and a sleep would cost it throughput.
Duration ReadFlow::get_reply_deferral() const {
  const Duration max_deferral = kMaxDatagramDeferral / 2;
  const Duration queue_delay = std::min(batch_mean_, last_batch_) - read_base_.get_value();
  if (queue_delay < max_deferral || window_.get_open_cost() > kMaxFramesPerSend) return {};
  if (get_urgency() == Urgency::kBatched)
    return std::min((plan_delay_mean_ + queue_delay) / 4, kMaxDatagramDeferral);
  return std::min(queue_delay / 4, max_deferral);
}

}  // namespace batchstore::client
