#include "scheduler/price_table.h"

#include <cmath>

#include "scheduler/set_selector.h"
#include "scheduler/tuning.h"

namespace batchstore {

PriceTable::PriceTable(uint32_t position_count)
    : prices_(position_count),
      weights_(position_count, 1),
      mean_backlogs_(position_count),
      utilizations_(position_count) {
  const float scale = get_tuning_value("SCALE", 10.5F);
  const float knee = get_tuning_value("KNEE", 1000);
  const float knee_scale = get_tuning_value("KNEE_SCALE", 6);
  const float offset = get_tuning_value("OFFSET", 0);
  for (size_t i = 0; i < backlog_prices_.size(); ++i) {
    const auto backlog = static_cast<float>(i);
    backlog_prices_[i] =
        offset + std::exp(std::min(backlog, knee) / scale + std::max(backlog - knee, 0.F) / knee_scale);
  }
}

void PriceTable::start_round(const Calendar& calendar, const PositionSet& down, uint32_t deadline) {
  deadline_ = deadline;
  const std::span<const uint16_t> backlogs = calendar.get_backlogs();
  static const float backlog_weight = get_tuning_value("BACKLOG_WEIGHT", 0);
  static const float utilization_weight = get_tuning_value("UTILIZATION_WEIGHT", 0);
  static const float gain = 4 / get_tuning_value("MEMORY", 256);
  for (size_t i = 0;
       calendar.get_round() % 4 == 0 && backlog_weight + utilization_weight > 0 && i < backlogs.size(); ++i) {
    mean_backlogs_[i] += gain * (backlogs[i] - mean_backlogs_[i]);
    utilizations_[i] += gain * (static_cast<float>(backlogs[i] > 0) - utilizations_[i]);
    weights_[i] = std::exp(backlog_weight * mean_backlogs_[i] + utilization_weight * utilizations_[i]);
  }
  for (size_t position = 0; position < backlogs.size(); ++position) {
    update_price(static_cast<Position>(position), backlogs[position]);
  }
  for (const Position position : down) exclude_position(position);
  min_price_ = std::min(std::ranges::min(prices_), kLastResortPrice);
}

void PriceTable::exclude_position(Position position) { prices_[position] = kUnavailablePrice; }

}  // namespace batchstore
