// Computes where a table's rows are stored. Pure, immutable, and part of the disk format.
#pragma once

#include <optional>
#include <vector>

#include "code/layout.h"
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
// stripes (the last may be shorter) with one group and one pattern. A shard is a run of buckets.
class Placement {
 public:
  Placement(const TableSpec& table, const LayoutParameters& layout);

  RowLocation locate_row(uint64_t row) const;
  // The inverse of locate_row. Returns nullopt for a slot that no row uses.
  std::optional<uint64_t> find_row(StripeId stripe, Slot slot) const;

  uint64_t get_stripe_count() const;
  uint32_t get_bucket_stripes() const;  // At most kMaxBucketStripes.
  uint64_t get_bucket_count() const;
  GroupId get_group(StripeId stripe) const;
  Pattern get_pattern(StripeId stripe) const;
};

// Returns TableSpec::shard_groups for a new table.
std::vector<GroupId> assign_shards(TableId table, uint32_t group_count);

}  // namespace batchstore
