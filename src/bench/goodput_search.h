// Searches for the highest rate at which a trial passes.
#pragma once

#include <optional>

namespace batchstore {

// Multiplies the rate by a growing factor until the verdict changes, and then bisects geometrically.
class GoodputSearch {
 public:
  // Ends when the lowest failed rate is at most (1 + precision) times the highest passed one.
  GoodputSearch(double initial_rate, double min_rate, double precision)
      : next_rate_(initial_rate), min_rate_(min_rate), precision_(precision) {}

  // Returns nullopt once the search has ended.
  std::optional<double> get_next_rate() const;
  void record_trial(bool has_passed);

 private:
  double next_rate_;
  double min_rate_;
  double precision_;
  double factor_ = 1.12;
  std::optional<double> passed_rate_;
  std::optional<double> failed_rate_;
  int trial_count_ = 0;
};

}  // namespace batchstore
