// Searches for the highest rate at which a trial passes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace batchstore {

enum class TrialResult : uint8_t { kFailed, kPassed, kPassedWithMargin };

// Multiplies the rate by a growing factor until the result changes, and then bisects geometrically.
// One stall of the machine can fail a trial far below the capacity. So if the rate just below a failed one
// passed with a margin, the failed rate is tried once more, at most twice per search.
class GoodputSearch {
 public:
  // Ends when the lowest failed rate is at most (1 + precision) times the highest passed one.
  GoodputSearch(double initial_rate, double min_rate, double precision)
      : next_rate_(initial_rate), min_rate_(min_rate), precision_(precision) {}

  // Returns nullopt once the search has ended.
  std::optional<double> get_next_rate() const { return next_rate_; }
  // Records the result at get_next_rate().
  void record_trial(TrialResult result);

 private:
  std::optional<double> choose_next_rate();

  std::optional<double> next_rate_;
  double min_rate_;
  double precision_;
  double factor_ = 1 + 4 * std::min(precision_, 0.03);
  double passed_rate_ = 0;
  bool has_margin_ = false;           // At passed_rate_.
  std::vector<double> failed_rates_;  // Descending.
  std::vector<double> repeated_rates_;
  int trial_count_ = 0;
};

}  // namespace batchstore
