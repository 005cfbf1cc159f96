// A row id is a mixed-radix number with the digits (slot, depth, cell, lane), lane least significant. The
// lane selects the group and the cell the pattern, so consecutive ids visit every server before any repeats.
// Both digits are rotated by a hash of the digits above them, which spreads strided ids.
#include "placement/placement.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr uint32_t kShardsPerLane = 16;

constexpr uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Requires left + right < 2 * modulus.
constexpr uint64_t add_modulo(uint64_t left, uint64_t right, uint64_t modulus) {
  return std::min(left + right, left + right - modulus);
}

}  // namespace

Placement::Placement(const TableSpec& table, const LayoutParameters& layout)
    : row_count_(table.options.row_count),
      seed_(mix_bits(table.get_placement_id())),
      slot_count_(layout.slot_count),
      pattern_count_(layout.pattern_count),
      first_pattern_(seed_ % layout.pattern_count),
      shard_groups_(table.shard_groups) {
  BATCHSTORE_CHECK(row_count_ >= 1 && row_count_ <= kMaxRowCount && !shard_groups_.empty());
  const uint64_t shard_count = shard_groups_.size();
  const uint64_t lane_count = shard_count % kShardsPerLane == 0 ? shard_count / kShardsPerLane : shard_count;
  const uint64_t cell_count = std::min<uint64_t>(pattern_count_, divide_rounding_up(row_count_, lane_count));
  const uint64_t min_cell_stripes = divide_rounding_up(row_count_, lane_count * cell_count * slot_count_);
  const uint64_t cell_buckets = divide_rounding_up(min_cell_stripes, kMaxBucketStripes);
  const uint64_t bucket_stripes = divide_rounding_up(min_cell_stripes, cell_buckets);
  lane_count_ = Divisor(lane_count);
  cell_count_ = Divisor(cell_count);
  cell_stripes_ = Divisor(cell_buckets * bucket_stripes);
  bucket_stripes_ = Divisor(bucket_stripes);
  lane_buckets_ = Divisor(cell_buckets * cell_count);
  bucket_count_ = Divisor(cell_buckets * cell_count * lane_count);
}

RowLocation Placement::locate_row(uint64_t row) const {
  const auto [lane_row, lane_digit] = lane_count_.divide(row);
  const auto [cell_row, cell_digit] = cell_count_.divide(lane_row);
  const auto [slot, depth] = cell_stripes_.divide(cell_row);
  const auto [cell_bucket, offset] = bucket_stripes_.divide(depth);
  const uint64_t lane = add_modulo(lane_digit, get_rotation(~lane_row, lane_count_), lane_count_.get_value());
  const uint64_t cell = add_modulo(cell_digit, get_rotation(cell_row, cell_count_), cell_count_.get_value());
  const uint64_t bucket = lane * lane_buckets_.get_value() + cell_bucket * cell_count_.get_value() + cell;
  return {.stripe = bucket * bucket_stripes_.get_value() + offset,
          .group = get_bucket_group(bucket),
          .pattern = get_cell_pattern(cell),
          .slot = static_cast<Slot>(slot)};
}

std::optional<uint64_t> Placement::find_row(StripeId stripe, Slot slot) const {
  if (stripe >= get_stripe_count() || slot >= slot_count_) return std::nullopt;
  const auto undo_rotation = [&](uint64_t digit, uint64_t key, const Divisor& modulus) {
    return add_modulo(digit, modulus.get_value() - get_rotation(key, modulus), modulus.get_value());
  };
  const auto [bucket, offset] = bucket_stripes_.divide(stripe);
  const auto [lane, lane_bucket] = lane_buckets_.divide(bucket);
  const auto [cell_bucket, cell] = cell_count_.divide(lane_bucket);
  const uint64_t cell_row = slot * cell_stripes_.get_value() + cell_bucket * get_bucket_stripes() + offset;
  const uint64_t lane_row = cell_row * cell_count_.get_value() + undo_rotation(cell, cell_row, cell_count_);
  const uint64_t row = lane_row * lane_count_.get_value() + undo_rotation(lane, ~lane_row, lane_count_);
  if (row >= row_count_) return std::nullopt;
  return row;
}

uint64_t Placement::get_stripe_count() const { return get_bucket_count() * get_bucket_stripes(); }

uint32_t Placement::get_bucket_stripes() const { return bucket_stripes_.get_value(); }

uint64_t Placement::get_bucket_count() const { return bucket_count_.get_value(); }

GroupId Placement::get_group(StripeId stripe) const {
  return get_bucket_group(bucket_stripes_.divide(stripe).quotient);
}

Pattern Placement::get_pattern(StripeId stripe) const {
  return get_cell_pattern(cell_count_.divide(bucket_stripes_.divide(stripe).quotient).remainder);
}

// Returns a pseudorandom number below `modulus`, which must be below 2^32.
uint64_t Placement::get_rotation(uint64_t key, const Divisor& modulus) const {
  return (mix_bits(seed_ + key) >> 32U) * modulus.get_value() >> 32U;
}

GroupId Placement::get_bucket_group(uint64_t bucket) const {
  return shard_groups_[bucket_count_.divide(bucket * shard_groups_.size()).quotient];
}

Pattern Placement::get_cell_pattern(uint64_t cell) const {
  return add_modulo(cell, first_pattern_, pattern_count_);
}

std::vector<GroupId> assign_shards(TableId table, uint32_t group_count) {
  std::vector<GroupId> shard_groups(size_t{group_count} * kShardsPerLane);
  for (size_t shard = 0; shard < shard_groups.size(); ++shard) {
    shard_groups[shard] = (shard / kShardsPerLane + table) % group_count;
  }
  return shard_groups;
}

}  // namespace batchstore
