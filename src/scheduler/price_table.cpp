#include "scheduler/price_table.h"

#include <numeric>
#include <utility>

#include "scheduler/set_selector.h"

namespace batchstore {
namespace {

// The price doubles every 12 rounds of backlog, so a direct read waits up to 12 rounds longer than a pair
// would. Prices are products, not calls to exp, so that plans are identical on every machine.
constexpr float kGrowthPerRound = 1.06F;

// An idle group's tokens would expire unused, so it spends them on coded reads rather than wait. It is idle
// while its recent requests need under half of its tokens. See journal/adaptive-price.md.
constexpr float kIdleGrowthPerRound = 1.5F;
constexpr uint32_t kIdleGrowthBacklog = 64;
constexpr double kMaxIdleUtilization = 0.5;
constexpr double kRateSmoothingRounds = 64;

// During a burst it doubles every 3 rounds near the horizon, which spends tokens so that the burst's grants
// end together. Under sustained overload that would cost 10% of the throughput. See journal/scheduler.md.
constexpr float kBurstGrowthPerRound = 1.28F;
constexpr uint32_t kBurstGrowthBacklog = 36;
// Load counts as a burst for kBurstRounds after the mean backlog was at most kMaxQuietBacklog.
constexpr Round kBurstRounds = 24;
constexpr uint32_t kMaxQuietBacklog = 8;

// A slow position costs more than an idle pair, but is read when tokens are scarce.
constexpr uint8_t kSlowPenaltyRounds = 14;

}  // namespace

PriceTable::PriceTable(uint32_t position_count) : prices_(position_count), penalties_(position_count) {
  sustained_curve_[0] = burst_curve_[0] = idle_curve_[0] = 1;
  for (uint32_t backlog = 0; backlog < kMaxPricedBacklog; ++backlog) {
    sustained_curve_[backlog + 1] = sustained_curve_[backlog] * kGrowthPerRound;
    burst_curve_[backlog + 1] =
        burst_curve_[backlog] * (backlog < kBurstGrowthBacklog ? kGrowthPerRound : kBurstGrowthPerRound);
    idle_curve_[backlog + 1] =
        idle_curve_[backlog] * (backlog < kIdleGrowthBacklog ? kIdleGrowthPerRound : kGrowthPerRound);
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
  const size_t total_backlog = std::accumulate(backlogs.begin(), backlogs.end(), 0U);
  const auto elapsed =
      static_cast<double>(calendar.get_round() - std::exchange(round_, calendar.get_round()));
  if (total_backlog <= kMaxQuietBacklog * backlogs.size()) burst_end_ = round_ + kBurstRounds;
  utilization_ *= kRateSmoothingRounds / (kRateSmoothingRounds + elapsed);
  if (utilization_ < kMaxIdleUtilization) {
    curve_ = &PriceTable::idle_curve_;
  } else {
    curve_ = round_ < burst_end_ ? &PriceTable::burst_curve_ : &PriceTable::sustained_curve_;
  }
  utilization_ +=
      static_cast<double>(request_count) / static_cast<double>(backlogs.size()) / kRateSmoothingRounds;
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
