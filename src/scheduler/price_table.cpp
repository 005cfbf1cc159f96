#include "scheduler/price_table.h"

#include <bit>

#include "scheduler/admission_control.h"
#include "scheduler/bulk_admission.h"
#include "scheduler/set_selector.h"

namespace batchstore {
namespace {

// An idle group's tokens would expire unused, so it spends them on coded reads rather than wait. See
// journal/adaptive-price.md.
constexpr float kIdleGrowthPerStep = 1.5F;

// A slow position costs more than an idle pair, but is read when tokens are scarce.
constexpr uint32_t kSlowPenaltySteps = 14;

// A step is one quantum in the small lane. Bulk reads wait longer to save a token, since the backlogs differ
// by more and their lookups are less urgent.
constexpr uint32_t kBulkStepQuanta = 4;

}  // namespace

PriceTable::PriceTable(uint32_t position_count, uint32_t quantum_rounds)
    : quantum_rounds_(quantum_rounds), prices_(position_count), slow_flags_(position_count) {
  busy_curve_[0] = idle_curve_[0] = 1;
  for (uint32_t step = 0; step < kLastStep; ++step) {
    busy_curve_[step + 1] = busy_curve_[step] * kGrowthPerStep;
    idle_curve_[step + 1] =
        idle_curve_[step] * (step <= kMaxLookupQuanta ? kIdleGrowthPerStep : kGrowthPerStep);
  }
}

void PriceTable::set_slow_positions(const PositionSet& slow) {
  std::ranges::fill(slow_flags_, 0);
  for (const Position position : slow) slow_flags_[position] = 1;
}

void PriceTable::reprice_positions(std::span<const uint32_t> waits, Lane lane, const PositionSet& down,
                                   uint32_t deadline, bool is_idle) {
  waits_ = waits;
  lane_ = lane;
  deadline_ = deadline;
  step_rounds_ = quantum_rounds_ * (lane == Lane::kSmall ? 1 : kBulkStepQuanta);
  // A bulk lookup would nearly always include a slow position and wait for it, and an ordinary backlog of its
  // lane is no scarcity.
  penalty_rounds_ =
      kSlowPenaltySteps * step_rounds_ + (lane == Lane::kBulk ? kBulkHorizonQuanta * quantum_rounds_ : 0);
  curve_ = is_idle && lane == Lane::kSmall ? &PriceTable::idle_curve_ : &PriceTable::busy_curve_;
  for (Position position = 0; position < prices_.size(); ++position) update_price(position);
  for (const Position position : down) exclude_position(position);
  refresh_min_price();
}

// Positive floats order as their bits do, and an integer minimum is vectorized.
void PriceTable::refresh_min_price() {
  auto min_bits = std::bit_cast<int32_t>(kLastResortPrice);
  for (const float price : prices_) min_bits = std::min(min_bits, std::bit_cast<int32_t>(price));
  min_price_ = std::bit_cast<float>(min_bits);
}

void PriceTable::count_affordable_reads(float price_limit, std::span<uint32_t> counts) const {
  const PriceCurve& curve = this->*curve_;
  const auto step_count = static_cast<uint64_t>(std::ranges::upper_bound(curve, price_limit) - curve.begin());
  const uint64_t end = std::min(step_count * step_rounds_, uint64_t{deadline_} + 1);
  for (Position position = 0; position < prices_.size(); ++position) {
    const uint64_t wait = waits_[position] + uint64_t{slow_flags_[position]} * penalty_rounds_;
    counts[position] =
        prices_[position] <= price_limit ? static_cast<uint32_t>(end - std::min(wait, end)) : 0;
  }
}

void PriceTable::exclude_position(Position position) { prices_[position] = kUnavailablePrice; }

}  // namespace batchstore
