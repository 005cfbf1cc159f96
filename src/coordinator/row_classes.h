// The holders of each RowClass of a layout, and the limits that follow from them. Pure and immutable.
#pragma once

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
  // Returns the highest w, up to the configured one, that leaves each row more than w + f holders outside
  // `outdated`; or 0 if there is none.
  uint32_t compute_skip_limit(const PositionSet& outdated) const;
  // Returns whether every symbol of `position` can be decoded from `sources`.
  bool is_decodable(Position position, const PositionSet& sources) const;

 private:
  const Layout& layout_;
  std::vector<PositionSet> holders_;
  uint32_t max_skip_limit_;
};

}  // namespace batchstore
