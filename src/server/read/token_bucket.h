// Gains one token per round of the server's own clock, up to the burst.
#pragma once

#include "config/read_budget.h"

namespace batchstore {

// Without a read budget, it is always full.
class TokenBucket {
 public:
  // It starts empty, since the previous process may just have emptied it.
  TokenBucket(const ReadBudget& budget, Duration now)
      : budget_(budget), full_time_(now + get_fill_duration()) {}

  // Call it after `budget` has changed. The tokens spent under a lower budget leave it empty at worst.
  void adopt_budget(Duration now) { full_time_ = std::min(full_time_, now + get_fill_duration()); }

  // Returns when it will hold `token_count` tokens, which must not exceed the burst.
  Duration get_token_time(uint32_t token_count) const {
    return full_time_ - budget_.round_duration * (budget_.token_burst - token_count);
  }
  // Requires a read budget.
  uint32_t count_tokens(Duration now) const {
    const int64_t count = (std::min(now, full_time_) - get_token_time(0)) / budget_.round_duration;
    return static_cast<uint32_t>(std::max<int64_t>(count, 0));
  }
  void spend_tokens(Duration now, size_t token_count) {
    full_time_ = std::max(full_time_, now) + budget_.round_duration * static_cast<int64_t>(token_count);
  }

 private:
  Duration get_fill_duration() const { return budget_.round_duration * budget_.token_burst; }

  const ReadBudget& budget_;
  Duration full_time_;
};

}  // namespace batchstore
