// The holders of each RowClass of a layout, and the limits that follow from them. Pure, but not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "code/layout.h"

namespace batchstore {

class RowClasses {
 public:
  // `layout` must outlive this object.
  RowClasses(const Layout& layout, uint32_t skipped_holder_percent);

  const Layout& get_layout() const { return layout_; }
  const LayoutParameters& get_parameters() const { return layout_.get_parameters(); }
  // Indexed by RowClass.
  const std::vector<PositionSet>& get_holders() const { return holders_; }
  // Like Layout's, but cached: a leader asks about the same sets at every heartbeat.
  uint32_t compute_residual_distance(const PositionSet& outdated) const;
  // Returns how many residual distances were not in the cache.
  uint64_t get_computation_count() const { return computation_count_; }
  // Returns whether the residual distance without `outdated` exceeds f + `skip_limit`.
  bool is_durable_without(const PositionSet& outdated, uint32_t skip_limit = 0) const;
  // Returns the highest w, up to the configured one, with which that holds; or 0 if there is none.
  uint32_t compute_skip_limit(const PositionSet& outdated) const;
  // Returns whether every symbol of `position` can be decoded from `sources`.
  bool is_decodable(Position position, const PositionSet& sources) const;

 private:
  const Layout& layout_;
  std::vector<PositionSet> holders_;
  uint32_t max_skip_limit_;
  mutable absl::flat_hash_map<decltype(PositionSet::words), uint32_t> residual_distances_;
  mutable uint64_t computation_count_ = 0;
};

}  // namespace batchstore
