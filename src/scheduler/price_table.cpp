#include "scheduler/price_table.h"

#include <utility>

#include "scheduler/admission_control.h"
#include "scheduler/copy_directory.h"
#include "scheduler/loan_policy.h"
#include "scheduler/set_selector.h"

namespace batchstore {
namespace {

// An idle group's tokens would expire unused, so it spends them on coded reads rather than wait. See
// journal/adaptive-price.md.
constexpr float kIdleGrowthPerRound = 1.5F;

// A slow position costs more than an idle pair, but is read when tokens are scarce.
constexpr uint8_t kSlowPenaltyRounds = 14;

}  // namespace

PriceTable::PriceTable(uint32_t position_count) : prices_(position_count), penalties_(position_count) {
  busy_curve_[0] = idle_curve_[0] = 1;
  for (uint32_t backlog = 0; backlog < kMaxPricedBacklog; ++backlog) {
    busy_curve_[backlog + 1] = busy_curve_[backlog] * kGrowthPerRound;
    idle_curve_[backlog + 1] =
        idle_curve_[backlog] * (backlog <= kMaxLookupOffset ? kIdleGrowthPerRound : kGrowthPerRound);
  }
}

void PriceTable::set_slow_positions(const PositionSet& slow) {
  std::ranges::fill(penalties_, 0);
  for (const Position position : slow) penalties_[position] = kSlowPenaltyRounds;
}

void PriceTable::start_round(const Calendar& calendar, const PositionSet& down, uint32_t deadline,
                             size_t request_count) {
  deadline_ = deadline;
  const std::span<const uint16_t> backlogs = calendar.get_backlogs();
  const auto elapsed =
      static_cast<double>(calendar.get_round() - std::exchange(round_, calendar.get_round()));
  const auto smoothing_rounds = static_cast<double>(kHalfLifeRounds);
  // This round's requests count, or else the backlog after a pause or a takeover would get the idle price.
  utilization_ = utilization_ * smoothing_rounds / (smoothing_rounds + elapsed) +
                 static_cast<double>(request_count) / static_cast<double>(backlogs.size()) / smoothing_rounds;
  curve_ = utilization_ < kMinBusyUtilization ? &PriceTable::idle_curve_ : &PriceTable::busy_curve_;
  for (size_t position = 0; position < backlogs.size(); ++position) {
    update_price(static_cast<Position>(position), backlogs[position]);
  }
  for (const Position position : down) exclude_position(position);
  refresh_min_price();
}

// Positive floats order as their bits do, and an integer minimum is vectorized.
void PriceTable::refresh_min_price() {
  auto min_bits = std::bit_cast<int32_t>(kLastResortPrice);
  for (const float price : prices_) min_bits = std::min(min_bits, std::bit_cast<int32_t>(price));
  min_price_ = std::bit_cast<float>(min_bits);
}

void PriceTable::exclude_position(Position position) { prices_[position] = kUnavailablePrice; }

}  // namespace batchstore
