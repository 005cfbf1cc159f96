// The price of one more token from each position. A request gets the recovery set with the least total.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "common/bit_set.h"
#include "scheduler/calendar.h"

namespace batchstore {

class PriceTable {
 public:
  explicit PriceTable(uint32_t position_count);

  // From the next start_round, these positions are priced as if their backlog were longer.
  void set_slow_positions(const PositionSet& slow);

  // Reprices every position. Positions with a backlog above `deadline` become a last resort.
  void start_round(const Calendar& calendar, const PositionSet& down, uint32_t deadline,
                   size_t request_count);

  float get_price(uint32_t backlog) const {
    return backlog > deadline_ ? kLastResortPrice : (this->*curve_)[std::min(backlog, kMaxPricedBacklog)];
  }
  void update_price(Position position, uint32_t backlog) {
    prices_[position] = get_price(backlog + penalties_[position]);
  }
  void exclude_position(Position position);

  std::span<const float> get_prices() const { return prices_; }
  // The least price at the last start_round or refresh_min_price.
  float get_min_price() const { return min_price_; }
  void refresh_min_price();

 private:
  static constexpr uint32_t kMaxPricedBacklog = 319;  // Keeps every curve below kLastResortPrice.
  static constexpr float kLastResortPrice = 1e35F;

  using PriceCurve = std::array<float, kMaxPricedBacklog + 1>;  // By backlog.

  PriceCurve busy_curve_{};
  PriceCurve idle_curve_{};
  PriceCurve PriceTable::*curve_ = &PriceTable::idle_curve_;
  double utilization_ = 0;  // Recent requests per token.
  Round round_ = 0;
  std::vector<float> prices_;
  std::vector<uint8_t> penalties_;  // In rounds.
  float min_price_ = 0;
  uint32_t deadline_ = 0;
};

}  // namespace batchstore
