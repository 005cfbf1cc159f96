// Computes where a table's rows are stored. Pure, immutable, and part of the disk format.
#pragma once

#include <optional>
#include <vector>

#include "code/layout.h"
#include "placement/rotation.h"
#include "placement/table_spec.h"

namespace batchstore {

inline constexpr uint32_t kMaxBucketStripes = 256;

struct RowLocation {
  StripeId stripe = 0;
  GroupId group = 0;
  Pattern pattern = 0;
  Slot slot = 0;
};

// Stripes are numbered from 0 over the whole table. A bucket is a run of get_bucket_stripes() consecutive
// stripes with one group and one pattern. A shard is a run of buckets. The stripe count is rounded up to
// give every pattern of every group equally many, so a stripe may hold fewer than k rows, or none.
// Growing the table appends buckets, and moves no row.
// docs/formats/placement.md defines the mapping.
class Placement {
 public:
  // Requires 1 <= table.options.row_count <= kMaxRowCount and a non-empty table.shard_groups.
  Placement(const TableSpec& table, const LayoutParameters& layout);

  // Requires row < the table's row count.
  RowLocation locate_row(uint64_t row) const;
  // The inverse of locate_row. Returns nullopt for a slot that no row uses.
  std::optional<uint64_t> find_row(StripeId stripe, Slot slot) const;

  uint64_t get_stripe_count() const;
  // Returns the stripe count at the table's creation.
  uint64_t get_base_stripe_count() const { return base_bucket_count_.get_value() * get_bucket_stripes(); }
  uint32_t get_bucket_stripes() const;  // At most kMaxBucketStripes.
  uint64_t get_bucket_count() const;
  GroupId get_group(StripeId stripe) const;
  Pattern get_pattern(StripeId stripe) const;

 private:
  struct Extent {
    uint64_t first_row = 0;
    uint64_t end_row = 0;
    uint64_t first_bucket = 0;
    Divisor lane_count;
    std::vector<GroupId> lane_groups;
  };
  struct ExtentBucket {
    const Extent& extent;
    uint64_t layer = 0;
    uint64_t lane = 0;
    uint64_t cell = 0;
  };

  RowLocation locate_added_row(uint64_t row) const;
  std::optional<uint64_t> find_added_row(StripeId stripe, Slot slot) const;
  ExtentBucket locate_added_bucket(uint64_t bucket) const;
  GroupId get_bucket_group(uint64_t bucket) const;
  Pattern get_cell_pattern(uint64_t cell) const;

  uint64_t base_row_count_;
  bool fills_stripes_in_order_;  // Slot and depth trade places, as in an extent.
  DigitRotation rotation_;
  Divisor slot_count_;
  Divisor pattern_count_;
  uint32_t first_pattern_;
  Divisor lane_count_;  // The group count when the table was created.
  Divisor cell_count_;  // The patterns that the table uses: all, unless it has too few rows.
  Divisor cell_stripes_;
  Divisor bucket_stripes_;
  Divisor lane_buckets_;
  Divisor base_bucket_count_;
  uint64_t bucket_count_ = 0;
  std::vector<GroupId> shard_groups_;
  std::vector<Extent> extents_;
};

// Returns TableSpec::shard_groups for a new table.
std::vector<GroupId> assign_shards(TableId table, uint32_t group_count);

// Raises the row count. The added rows are spread over `groups`.
void grow_table(TableSpec& table, uint64_t row_count, const std::vector<GroupId>& groups);

// Two entries of one table that both have `row_count` rows store them alike, and in the same levels of a
// keyed table's index, if this hash is equal.
uint64_t hash_extents(const TableSpec& table, uint64_t row_count);

}  // namespace batchstore
