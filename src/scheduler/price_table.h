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
  void start_round(const Calendar& calendar, const PositionSet& down, uint32_t deadline);

  void update_price(Position position, uint32_t backlog) {
    const PriceCurve& curve = is_burst_ ? burst_curve_ : sustained_curve_;
    backlog += penalties_[position];
    prices_[position] = backlog > deadline_ ? kLastResortPrice : curve[std::min(backlog, kMaxPricedBacklog)];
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

  PriceCurve sustained_curve_{};
  PriceCurve burst_curve_{};
  Round burst_end_ = 0;
  bool is_burst_ = false;
  std::vector<float> prices_;
  std::vector<uint8_t> penalties_;  // In rounds.
  float min_price_ = 0;
  uint32_t deadline_ = 0;
};

}  // namespace batchstore
