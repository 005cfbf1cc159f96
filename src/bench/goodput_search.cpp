#include "bench/goodput_search.h"

#include <algorithm>
#include <cmath>

namespace batchstore {
namespace {

constexpr int kMaxTrials = 24;
constexpr double kMaxFactor = 4;

}  // namespace

std::optional<double> GoodputSearch::get_next_rate() const {
  const bool is_precise = passed_rate_ && failed_rate_ && *failed_rate_ <= *passed_rate_ * (1 + precision_);
  const bool has_failed_minimum = failed_rate_ && *failed_rate_ <= min_rate_;
  if (is_precise || has_failed_minimum || trial_count_ == kMaxTrials) return std::nullopt;
  return next_rate_;
}

void GoodputSearch::record_trial(bool has_passed) {
  ++trial_count_;
  (has_passed ? passed_rate_ : failed_rate_) = next_rate_;
  if (passed_rate_ && failed_rate_) {
    next_rate_ = std::sqrt(*passed_rate_ * *failed_rate_);
    return;
  }
  next_rate_ = has_passed ? next_rate_ * factor_ : std::max(next_rate_ / factor_, min_rate_);
  factor_ = std::min(factor_ * factor_, kMaxFactor);
}

}  // namespace batchstore
