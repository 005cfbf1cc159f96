#include "storage/bucket_map.h"

#include <algorithm>

#include "common/bytes.h"

namespace batchstore::storage {
namespace {

constexpr size_t kLeafGrowthBuckets = 8;

}  // namespace

size_t BucketMap::Leaf::find_lower_bound(uint64_t bucket) const {
  prefetch_bytes(std::as_bytes(std::span(buckets)));  // The search would wait for each cache line in turn.
  const std::span<const uint64_t> used = std::span(buckets).first(summaries.size());
  return static_cast<size_t>(std::ranges::lower_bound(used, bucket) - used.begin());
}

const BucketSummary* BucketMap::find_summary(uint64_t bucket) const {
  if (found_summary_ != nullptr && found_bucket_ == bucket) return found_summary_;
  if (leaves_.empty()) return nullptr;
  const Leaf& leaf = *std::prev(leaves_.upper_bound(bucket))->second;
  const size_t index = leaf.find_lower_bound(bucket);
  if (index == leaf.summaries.size() || leaf.buckets[index] != bucket) return nullptr;
  found_bucket_ = bucket;
  return found_summary_ = &leaf.summaries[index];
}

MappedSlot& BucketMap::edit_mapped_slot(BucketSummary& summary, size_t index) {
  if (summary.slot_map.is_shared())
    cloned_bytes_ += SlotMapSize{summary.slot_map.get_slots().size(), 1}.get_memory_bytes();
  return summary.slot_map.edit_slot(index);
}

BucketSummary& BucketMap::edit_summary(uint64_t bucket) {
  found_summary_ = nullptr;
  if (leaves_.empty()) leaves_.try_emplace(0);
  CopyOnWrite<Leaf>& owner = std::prev(leaves_.upper_bound(bucket))->second;
  if (owner.is_shared()) cloned_bytes_ += owner->summaries.size() * (sizeof bucket + sizeof(BucketSummary));
  Leaf& leaf = owner.edit_value();
  const size_t index = leaf.find_lower_bound(bucket);
  if (index < leaf.summaries.size() && leaf.buckets[index] == bucket) {
    found_bucket_ = bucket;
    found_summary_ = &leaf.summaries[index];
    return leaf.summaries[index];
  }
  if (leaf.summaries.size() == kMaxLeafBuckets) {
    split_leaf(leaf, bucket);
    return edit_summary(bucket);
  }
  std::shift_right(leaf.buckets.begin() + index, leaf.buckets.end(), 1);
  leaf.buckets[index] = bucket;
  if (leaf.summaries.size() == leaf.summaries.capacity())
    leaf.summaries.reserve(leaf.summaries.size() + kLeafGrowthBuckets);
  return *leaf.summaries.emplace(leaf.summaries.begin() + static_cast<ptrdiff_t>(index));
}

void BucketMap::split_leaf(Leaf& leaf, uint64_t bucket) {
  if (bucket > leaf.buckets.back()) {  // Buckets that are added in order leave full leaves behind.
    leaves_.try_emplace(leaf.buckets.back() + 1);
    return;
  }
  Leaf& next = leaves_[leaf.buckets[kMaxLeafBuckets / 2]].edit_value();
  std::ranges::copy(std::span(leaf.buckets).subspan(kMaxLeafBuckets / 2), next.buckets.begin());
  next.summaries.assign(std::make_move_iterator(leaf.summaries.begin() + kMaxLeafBuckets / 2),
                        std::make_move_iterator(leaf.summaries.end()));
  leaf.summaries.resize(kMaxLeafBuckets / 2);
  leaf.summaries.shrink_to_fit();
}

void BucketMap::visit_summaries(uint64_t first_bucket,
                                absl::FunctionRef<bool(uint64_t, const BucketSummary&)> visit) const {
  if (leaves_.empty()) return;
  for (auto entry = std::prev(leaves_.upper_bound(first_bucket)); entry != leaves_.end(); ++entry) {
    const Leaf& leaf = *entry->second;
    for (size_t index = leaf.find_lower_bound(first_bucket); index < leaf.summaries.size(); ++index) {
      if (!visit(leaf.buckets[index], leaf.summaries[index])) return;
    }
  }
}

}  // namespace batchstore::storage
