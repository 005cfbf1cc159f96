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

  // Reprices every position. Positions with a backlog above `deadline` become a last resort.
  void start_round(const Calendar& calendar, const PositionSet& down, uint32_t deadline);

  void update_price(Position position, uint32_t backlog) {
    prices_[position] = backlog > deadline_
                            ? kLastResortPrice
                            : weights_[position] * backlog_prices_[std::min(backlog, kMaxPricedBacklog)];
  }
  void exclude_position(Position position);

  std::span<const float> get_prices() const { return prices_; }
  // A lower bound on every price until the next start_round.
  float get_min_price() const { return min_price_; }

 private:
  static constexpr uint32_t kMaxPricedBacklog = 255;
  static constexpr float kLastResortPrice = 1e35F;

  std::array<float, kMaxPricedBacklog + 1> backlog_prices_{};
  std::vector<float> prices_;
  std::vector<float> weights_;
  std::vector<float> mean_backlogs_;
  std::vector<float> utilizations_;
  float min_price_ = 0;
  uint32_t deadline_ = 0;
};

}  // namespace batchstore
