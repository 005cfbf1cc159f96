#include "scheduler/price_table.h"

#include "scheduler/set_selector.h"

namespace batchstore {

PriceTable::PriceTable(uint32_t position_count) : prices_(position_count) {
  float price = 1;
  for (float& entry : backlog_prices_) {
    entry = price;
    price *= 1.1F;
  }
}

void PriceTable::start_round(const Calendar& calendar, const PositionSet& down, uint32_t deadline) {
  deadline_ = deadline;
  const std::span<const uint16_t> backlogs = calendar.get_backlogs();
  for (size_t position = 0; position < backlogs.size(); ++position) {
    update_price(static_cast<Position>(position), backlogs[position]);
  }
  for (const Position position : down) exclude_position(position);
  min_price_ = std::min(std::ranges::min(prices_), kLastResortPrice);
}

void PriceTable::exclude_position(Position position) { prices_[position] = kUnavailablePrice; }

}  // namespace batchstore
