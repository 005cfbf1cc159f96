// A row id is a mixed-radix number with the digits (slot, depth, cell, lane), lane least significant. The
// lane selects the group and the cell the pattern, so consecutive ids visit every server before any repeats.
// Both digits are rotated by a hash of the digits above them, which spreads strided ids.
//
// Within an extent the digits are (depth, slot, cell, lane). Nothing then depends on the row count, so an
// extent can grow, and it fills its stripes before it starts new ones.
#include "placement/placement.h"

#include <algorithm>

#include "common/check.h"
#include "placement/key_layout.h"

namespace batchstore {
namespace {

constexpr uint32_t kShardsPerLane = 16;

}  // namespace

Placement::Placement(const TableSpec& table, const LayoutParameters& layout)
    : base_row_count_(table.get_base_row_count()),
      fills_stripes_in_order_(table.is_keyed()),
      rotation_{mix_bits(table.get_placement_id())},
      slot_count_(layout.slot_count),
      pattern_count_(layout.pattern_count),
      first_pattern_(rotation_.seed % layout.pattern_count),
      shard_groups_(table.shard_groups) {
  BATCHSTORE_CHECK(base_row_count_ >= 1 && base_row_count_ <= kMaxRowCount && !shard_groups_.empty());
  const uint64_t shard_count = shard_groups_.size();
  const uint64_t lane_count = shard_count % kShardsPerLane == 0 ? shard_count / kShardsPerLane : shard_count;
  const uint64_t cell_count =
      std::min<uint64_t>(layout.pattern_count, divide_rounding_up(base_row_count_, lane_count));
  const uint64_t min_cell_stripes =
      divide_rounding_up(base_row_count_, lane_count * cell_count * layout.slot_count);
  const uint64_t cell_buckets = divide_rounding_up(min_cell_stripes, kMaxBucketStripes);
  const uint64_t bucket_stripes = divide_rounding_up(min_cell_stripes, cell_buckets);
  lane_count_ = Divisor(lane_count);
  cell_count_ = Divisor(cell_count);
  cell_stripes_ = Divisor(cell_buckets * bucket_stripes);
  bucket_stripes_ = Divisor(bucket_stripes);
  lane_buckets_ = Divisor(cell_buckets * cell_count);
  base_bucket_count_ = Divisor(cell_buckets * cell_count * lane_count);
  bucket_count_ = base_bucket_count_.get_value();
  for (size_t index = 0; index < table.extents.size(); ++index) {
    const TableExtent& extent = table.extents[index];
    const uint64_t end_row =
        index + 1 < table.extents.size() ? table.extents[index + 1].first_row : table.options.row_count;
    BATCHSTORE_CHECK(extent.first_row < end_row && !extent.lane_groups.empty());
    extents_.push_back(
        {extent.first_row, end_row, bucket_count_, Divisor(extent.lane_groups.size()), extent.lane_groups});
    const uint64_t layer_buckets = extent.lane_groups.size() * layout.pattern_count;
    bucket_count_ += layer_buckets * divide_rounding_up(end_row - extent.first_row,
                                                        layer_buckets * bucket_stripes * layout.slot_count);
  }
}

RowLocation Placement::locate_row(uint64_t row) const {
  if (row >= base_row_count_) return locate_added_row(row);
  const auto [lane_row, lane_digit] = lane_count_.divide(row);
  const auto [cell_row, cell_digit] = cell_count_.divide(lane_row);
  auto [slot, depth] = (fills_stripes_in_order_ ? slot_count_ : cell_stripes_).divide(cell_row);
  if (fills_stripes_in_order_) std::swap(slot, depth);
  const auto [cell_bucket, offset] = bucket_stripes_.divide(depth);
  const uint64_t lane = rotation_.rotate_digit(lane_digit, ~lane_row, lane_count_);
  const uint64_t cell = rotation_.rotate_digit(cell_digit, cell_row, cell_count_);
  const uint64_t bucket = lane * lane_buckets_.get_value() + cell_bucket * cell_count_.get_value() + cell;
  return {.stripe = bucket * bucket_stripes_.get_value() + offset,
          .group = get_bucket_group(bucket),
          .pattern = get_cell_pattern(cell),
          .slot = static_cast<Slot>(slot)};
}

std::optional<uint64_t> Placement::find_row(StripeId stripe, Slot slot) const {
  if (stripe >= get_stripe_count() || slot >= slot_count_.get_value()) return std::nullopt;
  const auto [bucket, offset] = bucket_stripes_.divide(stripe);
  if (bucket >= base_bucket_count_.get_value()) return find_added_row(stripe, slot);
  const auto [lane, lane_bucket] = lane_buckets_.divide(bucket);
  const auto [cell_bucket, cell] = cell_count_.divide(lane_bucket);
  const uint64_t depth = cell_bucket * get_bucket_stripes() + offset;
  const uint64_t cell_row = fills_stripes_in_order_ ? depth * slot_count_.get_value() + slot
                                                    : slot * cell_stripes_.get_value() + depth;
  const uint64_t lane_row =
      cell_row * cell_count_.get_value() + rotation_.restore_digit(cell, cell_row, cell_count_);
  const uint64_t row =
      lane_row * lane_count_.get_value() + rotation_.restore_digit(lane, ~lane_row, lane_count_);
  if (row >= base_row_count_) return std::nullopt;
  return row;
}

uint64_t Placement::get_stripe_count() const { return get_bucket_count() * get_bucket_stripes(); }

uint32_t Placement::get_bucket_stripes() const { return bucket_stripes_.get_value(); }

uint64_t Placement::get_bucket_count() const { return bucket_count_; }

GroupId Placement::get_group(StripeId stripe) const {
  const uint64_t bucket = bucket_stripes_.divide(stripe).quotient;
  if (bucket < base_bucket_count_.get_value()) return get_bucket_group(bucket);
  const ExtentBucket added = locate_added_bucket(bucket);
  return added.extent.lane_groups[added.lane];
}

Pattern Placement::get_pattern(StripeId stripe) const {
  const uint64_t bucket = bucket_stripes_.divide(stripe).quotient;
  const bool is_added = bucket >= base_bucket_count_.get_value() && !extents_.empty();
  return get_cell_pattern(is_added ? locate_added_bucket(bucket).cell : cell_count_.divide(bucket).remainder);
}

RowLocation Placement::locate_added_row(uint64_t row) const {
  const auto extent = std::ranges::upper_bound(extents_, row, {}, &Extent::end_row);
  BATCHSTORE_CHECK(extent != extents_.end());
  const auto [lane_row, lane_digit] = extent->lane_count.divide(row - extent->first_row);
  const auto [cell_row, cell_digit] = pattern_count_.divide(lane_row);
  const auto [depth, slot] = slot_count_.divide(cell_row);
  const auto [layer, offset] = bucket_stripes_.divide(depth);
  const uint64_t lane = rotation_.rotate_digit(lane_digit, ~lane_row, extent->lane_count);
  const uint64_t cell = rotation_.rotate_digit(cell_digit, cell_row, pattern_count_);
  const uint64_t bucket = extent->first_bucket +
                          (layer * extent->lane_count.get_value() + lane) * pattern_count_.get_value() + cell;
  return {.stripe = bucket * bucket_stripes_.get_value() + offset,
          .group = extent->lane_groups[lane],
          .pattern = get_cell_pattern(cell),
          .slot = static_cast<Slot>(slot)};
}

std::optional<uint64_t> Placement::find_added_row(StripeId stripe, Slot slot) const {
  const auto [bucket, offset] = bucket_stripes_.divide(stripe);
  const auto [extent, layer, lane, cell] = locate_added_bucket(bucket);
  const uint64_t cell_row = (layer * get_bucket_stripes() + offset) * slot_count_.get_value() + slot;
  const uint64_t lane_row =
      cell_row * pattern_count_.get_value() + rotation_.restore_digit(cell, cell_row, pattern_count_);
  const uint64_t row = extent.first_row + lane_row * extent.lane_count.get_value() +
                       rotation_.restore_digit(lane, ~lane_row, extent.lane_count);
  if (row >= extent.end_row) return std::nullopt;
  return row;
}

Placement::ExtentBucket Placement::locate_added_bucket(uint64_t bucket) const {
  BATCHSTORE_CHECK(!extents_.empty());
  const Extent& extent = *std::prev(std::ranges::upper_bound(extents_, bucket, {}, &Extent::first_bucket));
  const auto [layer_lane, cell] = pattern_count_.divide(bucket - extent.first_bucket);
  const auto [layer, lane] = extent.lane_count.divide(layer_lane);
  return {extent, layer, lane, cell};
}

GroupId Placement::get_bucket_group(uint64_t bucket) const {
  return shard_groups_[base_bucket_count_.divide(bucket * shard_groups_.size()).quotient];
}

Pattern Placement::get_cell_pattern(uint64_t cell) const {
  return add_modulo(cell, first_pattern_, pattern_count_.get_value());
}

std::vector<GroupId> assign_shards(TableId table, uint32_t group_count) {
  std::vector<GroupId> shard_groups(size_t{group_count} * kShardsPerLane);
  for (size_t shard = 0; shard < shard_groups.size(); ++shard) {
    shard_groups[shard] = (shard / kShardsPerLane + table) % group_count;
  }
  return shard_groups;
}

void grow_table(TableSpec& table, uint64_t row_count, const std::vector<GroupId>& groups) {
  if (table.extents.empty() || table.extents.back().lane_groups != groups)
    table.extents.push_back({table.options.row_count, groups});
  table.options.row_count = row_count;
}

uint64_t hash_extents(const TableSpec& table, uint64_t row_count) {
  uint64_t hash = 0;
  for (const TableExtent& extent : table.extents) {
    if (extent.first_row >= row_count) break;
    hash = mix_bits(hash + extent.first_row) + hash_bytes(std::as_bytes(std::span(extent.lane_groups)));
  }
  if (table.index_page_counts.size() <= kInitialLevelCount / 2) return hash;
  const KeyLayout layout(table);
  for (const KeyLayout::Level& level : layout.get_levels().subspan(kInitialLevelCount)) {
    if (level.first_page_row < row_count) hash = mix_bits(hash + level.page_count);
  }
  return hash;
}

}  // namespace batchstore
