// Accepts each counter value at most once, in any order within a window below the highest one.
#pragma once

#include <bitset>
#include <cstdint>

namespace batchstore {

class ReplayWindow {
 public:
  static constexpr uint64_t kSize = 128;

  // Returns false if `counter` was recorded before, or is too old to tell.
  [[nodiscard]] bool record_counter(uint64_t counter) {
    if (counter > highest_counter_) {
      is_recorded_ <<= counter - highest_counter_;
      highest_counter_ = counter;
    }
    const uint64_t age = highest_counter_ - counter;
    if (age >= kSize || is_recorded_[age]) return false;
    is_recorded_[age] = true;
    return true;
  }

 private:
  uint64_t highest_counter_ = 0;
  std::bitset<kSize> is_recorded_;  // Indexed by the distance from highest_counter_.
};

}  // namespace batchstore
