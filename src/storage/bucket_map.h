// The summaries of a table's buckets, in leaves that copies of the map share. So a checkpoint copies one
// pointer per leaf, and reads its copy on another thread.
#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "common/copy_on_write.h"
#include "storage/bucket_summary.h"

namespace batchstore::storage {

// A reference to a summary is valid until the next edit_summary.
class BucketMap {
 public:
  // Returns nullptr if `bucket` has no summary.
  const BucketSummary* find_summary(uint64_t bucket) const;
  // Inserts the summary of an empty dense bucket if `bucket` has none.
  BucketSummary& edit_summary(uint64_t bucket);
  // `summary` is from edit_summary. Calls SlotMap::edit_slot.
  MappedSlot& edit_mapped_slot(BucketSummary& summary, size_t index);
  // Visits the buckets from `first_bucket` on in increasing order, while `visit` returns true.
  void visit_summaries(uint64_t first_bucket,
                       absl::FunctionRef<bool(uint64_t, const BucketSummary&)> visit) const;
  // Returns the size of all leaves and slot maps that edits have cloned.
  uint64_t get_cloned_bytes() const { return cloned_bytes_; }

 private:
  // With hashed ids nearly every first write inserts a bucket, which moves half of a leaf's summaries.
  static constexpr size_t kMaxLeafBuckets = 64;

  struct Leaf {
    size_t find_lower_bound(uint64_t bucket) const;

    std::vector<BucketSummary> summaries;
    std::array<uint64_t, kMaxLeafBuckets> buckets{};  // Of the summaries. Sorted.
  };

  // Makes room for `bucket` in the full `leaf`, by adding a leaf after it.
  void split_leaf(Leaf& leaf, uint64_t bucket);

  // By the lowest bucket that a leaf may hold, which is 0 for the first.
  absl::btree_map<uint64_t, CopyOnWrite<Leaf>> leaves_;
  uint64_t cloned_bytes_ = 0;
  // The last result of find_summary, which one read or write of a symbol needs about ten times.
  mutable uint64_t found_bucket_ = 0;
  mutable const BucketSummary* found_summary_ = nullptr;
};

}  // namespace batchstore::storage
