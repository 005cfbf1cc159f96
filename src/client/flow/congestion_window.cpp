#include "client/flow/congestion_window.h"

#include <algorithm>

namespace batchstore::client {
namespace {

constexpr Duration kBaseLatencyPeriod = std::chrono::seconds(10);
constexpr double kMaxWindowFactor = 2;

double divide_durations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count());
}

}  // namespace

void BaseLatency::add_sample(Duration now, Duration latency) {
  if (now >= period_end_) {
    value_ = period_end_ == Duration::min() ? latency : period_minimum_;
    period_minimum_ = latency;
    period_end_ = now + kBaseLatencyPeriod;
  }
  period_minimum_ = std::min(period_minimum_, latency);
  value_ = std::min(value_, latency);
}

// Above the target, only the share of the window that is queued is removed, so a long path stays full.
double compute_window_factor(Duration delay, Duration target_delay, Duration base_latency) {
  if (delay <= target_delay / kMaxWindowFactor) return kMaxWindowFactor;
  if (delay <= target_delay) return divide_durations(target_delay, delay);
  return std::max(divide_durations(base_latency + target_delay, base_latency + delay), 1 / kMaxWindowFactor);
}

void CongestionWindow::record_completion(size_t cost, double factor) {
  change_size(std::min(static_cast<double>(cost), size_) * (factor - 1 + min_size_ / size_));
}

void CongestionWindow::record_overload(size_t cost) {
  change_size(-std::min(static_cast<double>(cost), size_) / kMaxWindowFactor);
}

// A decrease starts from the cost that the window has held. Otherwise a window that was never full would
// admit more work while it shrinks.
void CongestionWindow::change_size(double change) {
  if (change < 0) size_ = std::max(std::min(size_, peak_cost_), min_size_);
  size_ = std::clamp(size_ + change, min_size_, std::max(size_, kMaxWindowFactor * peak_cost_));
  peak_cost_ = std::min(peak_cost_, size_);
}

}  // namespace batchstore::client
