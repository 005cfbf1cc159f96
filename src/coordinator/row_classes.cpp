#include "coordinator/row_classes.h"

#include <algorithm>

namespace batchstore {
namespace {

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

uint32_t RowClasses::compute_skip_limit(const PositionSet& outdated) const {
  const LayoutParameters& parameters = get_parameters();
  // A code loses a row when any `distance` positions fail, whether or not they are its holders.
  size_t lost_count = parameters.is_replicated ? 0 : outdated.size();
  if (parameters.is_replicated && max_skip_limit_ != 0) {
    for (const PositionSet& holders : holders_)
      lost_count = std::max(lost_count, (holders & outdated).size());
  }
  return std::min(max_skip_limit_,
                  subtract_saturated(parameters.distance, lost_count + parameters.fault_limit + 1));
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
