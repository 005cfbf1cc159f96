#include "bench/goodput_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace batchstore {
namespace {

constexpr int kMaxTrials = 30;
constexpr size_t kMaxRepeatedRates = 2;
constexpr double kMaxFactor = 4;

}  // namespace

void GoodputSearch::record_trial(TrialResult result) {
  if (result == TrialResult::kFailed) {
    failed_rates_.push_back(next_rate_.value());
  } else {
    passed_rate_ = next_rate_.value();
    has_margin_ = result == TrialResult::kPassedWithMargin;
  }
  next_rate_ = ++trial_count_ == kMaxTrials ? std::nullopt : choose_next_rate();
}

std::optional<double> GoodputSearch::choose_next_rate() {
  const auto take_factor = [&] { return std::exchange(factor_, std::min(factor_ * factor_, kMaxFactor)); };
  if (failed_rates_.empty()) return passed_rate_ * take_factor();
  const double failed_rate = failed_rates_.back();
  if (failed_rate <= min_rate_) return std::nullopt;
  if (passed_rate_ == 0) return std::max(failed_rate / take_factor(), min_rate_);
  if (failed_rate > passed_rate_ * (1 + precision_)) return std::sqrt(passed_rate_ * failed_rate);
  if (!has_margin_ || repeated_rates_.size() == kMaxRepeatedRates ||
      std::ranges::count(repeated_rates_, failed_rate) != 0) {
    return std::nullopt;
  }
  failed_rates_.pop_back();
  return repeated_rates_.emplace_back(failed_rate);
}

}  // namespace batchstore
