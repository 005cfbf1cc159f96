// Gives refused small lookups their retry rounds, in the order of refusal and at the token rate. This queues
// them without holding them, and overload does not multiply the leader's requests. See journal/overload.md.
#pragma once

#include <algorithm>

#include "scheduler/plan_job.h"

namespace batchstore {

class RetryPacer {
 public:
  static constexpr uint32_t kMaxDelayQuanta = 1024;

  RetryPacer(uint32_t position_count, uint32_t quantum_rounds)
      : requests_per_round_(position_count), max_delay_rounds_(kMaxDelayQuanta * quantum_rounds) {}

  // Returns the rounds from `round` until the retry of `job`.
  uint32_t assign_delay(Round round, const PlanJob& job) {
    queued_rounds_ = std::max(queued_rounds_ - static_cast<double>(round - round_), 0.0);
    round_ = round;
    const auto delay = static_cast<uint32_t>(queued_rounds_);
    if (delay >= job.remaining_rounds) return delay;  // It times out first.
    const double job_rounds = static_cast<double>(job.requests.size()) / requests_per_round_;
    queued_rounds_ = std::min(queued_rounds_ + job_rounds, max_delay_rounds_);
    return delay;
  }

  void clear_queue() { queued_rounds_ = 0; }

 private:
  double requests_per_round_;
  double max_delay_rounds_;
  Round round_ = 0;
  double queued_rounds_ = 0;  // From round_ to the end of the last assigned retry.
};

}  // namespace batchstore
