// Plans for servers without a read budget: direct reads, except from a position far hotter than the others.
#pragma once

#include <memory>
#include <vector>

#include "scheduler/plan_job.h"
#include "scheduler/set_selector.h"

namespace batchstore {

class UnbudgetedPlanner {
 public:
  explicit UnbudgetedPlanner(const std::shared_ptr<const Layout>& layout);

  void set_down_positions(const PositionSet& down);
  void plan_job(PlanJob& job);

 private:
  void start_window();
  void append_grants(PlanJob& job);

  SetSelector selector_;
  PositionSet down_;
  float base_price_;
  std::vector<float> prices_;  // By position: base_price_ plus the grants in the current window.
  size_t window_requests_ = 0;
};

}  // namespace batchstore
