// The price of one more token from each position. A request gets the recovery set with the least total.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "common/bit_set.h"
#include "protocol/round_range.h"

namespace batchstore {

// In a large job, an outdated least price would send every request through the search of all its sets.
inline constexpr uint32_t kRequestsPerMinPrice = 512;

class PriceTable {
 public:
  static constexpr uint32_t kNoDeadline = UINT32_MAX;

  PriceTable(uint32_t position_count, uint32_t quantum_rounds);

  // From the next reprice_positions, these positions are priced as if their wait were longer.
  void set_slow_positions(const PositionSet& slow);

  // `waits` are by position, and update_price reads them again. Positions whose wait is above `deadline`
  // become a last resort. `is_idle` is ignored in the bulk lane.
  void reprice_positions(std::span<const uint32_t> waits, Lane lane, const PositionSet& down,
                         uint32_t deadline, bool is_idle);
  Lane get_lane() const { return lane_; }

  float get_price(uint32_t wait) const {
    return wait > deadline_ ? kLastResortPrice : (this->*curve_)[std::min(wait / step_rounds_, kLastStep)];
  }
  void update_price(Position position) {
    prices_[position] = get_price(waits_[position] + slow_flags_[position] * penalty_rounds_);
  }
  // Sets, by position, how many more reads it takes before its price passes `price_limit`.
  void count_affordable_reads(float price_limit, std::span<uint32_t> counts) const;
  void exclude_position(Position position);

  std::span<const float> get_prices() const { return prices_; }
  // The least price at the last reprice_positions or refresh_min_price.
  float get_min_price() const { return min_price_; }
  void refresh_min_price();

 private:
  static constexpr uint32_t kLastStep = 319;  // Keeps every curve below kLastResortPrice.
  static constexpr float kLastResortPrice = 1e35F;

  using PriceCurve = std::array<float, kLastStep + 1>;  // By the wait, in steps.

  PriceCurve busy_curve_{};
  PriceCurve idle_curve_{};
  PriceCurve PriceTable::*curve_ = &PriceTable::idle_curve_;
  Lane lane_ = Lane::kSmall;
  uint32_t quantum_rounds_;
  uint32_t step_rounds_ = 1;
  std::span<const uint32_t> waits_;
  std::vector<float> prices_;
  std::vector<uint8_t> slow_flags_;  // 0 or 1.
  uint32_t penalty_rounds_ = 0;
  float min_price_ = 0;
  uint32_t deadline_ = 0;
};

}  // namespace batchstore
