#include "coordinator/row_classes.h"

#include <algorithm>

namespace batchstore {
namespace {

// A choice of a view asks about at most four sets per position, and makes progress only while they stay
// cached.
constexpr size_t kMaxCachedDistances = 8 * kMaxPositions;

uint32_t subtract_saturated(size_t value, size_t amount) {
  return static_cast<uint32_t>(value - std::min(value, amount));
}

}  // namespace

RowClasses::RowClasses(const Layout& layout, uint32_t skipped_holder_percent)
    : layout_(layout),
      max_skip_limit_(compute_max_skip_limit(layout.get_parameters(), skipped_holder_percent)) {
  const LayoutParameters& parameters = get_parameters();
  for (Pattern pattern = 0; pattern < parameters.pattern_count; ++pattern) {
    for (uint32_t slot = 0; slot < parameters.slot_count; ++slot) {
      holders_.push_back(layout.get_holders(pattern, static_cast<Slot>(slot)));
    }
  }
}

uint32_t RowClasses::compute_residual_distance(const PositionSet& outdated) const {
  if (residual_distances_.size() == kMaxCachedDistances) residual_distances_.clear();
  const auto [entry, is_new] = residual_distances_.try_emplace(outdated.words);
  if (is_new) {
    entry->second = layout_.compute_residual_distance(outdated);
    ++computation_count_;
  }
  return entry->second;
}

bool RowClasses::is_durable_without(const PositionSet& outdated, uint32_t skip_limit) const {
  const uint32_t tolerated_count = get_parameters().fault_limit + skip_limit;
  return outdated.size() + tolerated_count < get_parameters().distance ||
         compute_residual_distance(outdated) > tolerated_count;
}

uint32_t RowClasses::compute_skip_limit(const PositionSet& outdated) const {
  if (max_skip_limit_ == 0 || is_durable_without(outdated, max_skip_limit_)) return max_skip_limit_;
  return subtract_saturated(compute_residual_distance(outdated), get_parameters().fault_limit + 1);
}

bool RowClasses::is_decodable(Position position, const PositionSet& sources) const {
  const LayoutParameters& parameters = get_parameters();
  PositionSet down;
  for (Position other = 0; other < parameters.position_count; ++other) {
    if (!sources.contains(other)) down.insert(other);
  }
  for (Pattern pattern = 0; pattern < (parameters.is_replicated ? parameters.pattern_count : 1); ++pattern) {
    if (!layout_.get_symbol_slots(pattern, position).empty() &&
        !layout_.find_recovery_set({pattern, position}, down)) {
      return false;
    }
  }
  return true;
}

}  // namespace batchstore
