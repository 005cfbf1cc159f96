#include "storage/bucket_map.h"

#include <algorithm>

namespace batchstore::storage {
namespace {

constexpr size_t kMaxLeafBuckets = 256;
constexpr size_t kLeafGrowthBuckets = 16;

template <typename Element>
std::vector<Element> remove_tail(std::vector<Element>& elements, size_t kept_count) {
  std::vector<Element> tail(std::make_move_iterator(elements.begin() + static_cast<ptrdiff_t>(kept_count)),
                            std::make_move_iterator(elements.end()));
  elements.resize(kept_count);
  elements.shrink_to_fit();
  return tail;
}

template <typename Element>
Element& insert_element(std::vector<Element>& elements, size_t index) {
  if (elements.size() == elements.capacity()) elements.reserve(elements.size() + kLeafGrowthBuckets);
  return *elements.emplace(elements.begin() + static_cast<ptrdiff_t>(index));
}

}  // namespace

size_t BucketMap::Leaf::find_lower_bound(uint64_t bucket) const {
  return static_cast<size_t>(std::ranges::lower_bound(buckets, bucket) - buckets.begin());
}

const BucketSummary* BucketMap::find_summary(uint64_t bucket) const {
  if (found_summary_ != nullptr && found_bucket_ == bucket) return found_summary_;
  if (leaves_.empty()) return nullptr;
  const Leaf& leaf = *std::prev(leaves_.upper_bound(bucket))->second;
  const size_t index = leaf.find_lower_bound(bucket);
  if (index == leaf.buckets.size() || leaf.buckets[index] != bucket) return nullptr;
  found_bucket_ = bucket;
  return found_summary_ = &leaf.summaries[index];
}

SlotMap& BucketMap::edit_slot_map(BucketSummary& summary) {
  if (!summary.slot_map) summary.slot_map.emplace();
  CopyOnWrite<SlotMap>& owner = *summary.slot_map;
  if (owner.is_shared()) cloned_bytes_ += SlotMapSize{owner->get_slots().size(), 1}.get_memory_bytes();
  return owner.edit_value();
}

BucketSummary& BucketMap::edit_summary(uint64_t bucket) {
  found_summary_ = nullptr;
  if (leaves_.empty()) leaves_.try_emplace(0);
  CopyOnWrite<Leaf>& owner = std::prev(leaves_.upper_bound(bucket))->second;
  if (owner.is_shared()) cloned_bytes_ += owner->buckets.size() * (sizeof bucket + sizeof(BucketSummary));
  Leaf& leaf = owner.edit_value();
  const size_t index = leaf.find_lower_bound(bucket);
  if (index < leaf.buckets.size() && leaf.buckets[index] == bucket) {
    found_bucket_ = bucket;
    found_summary_ = &leaf.summaries[index];
    return leaf.summaries[index];
  }
  if (leaf.buckets.size() == kMaxLeafBuckets) {
    split_leaf(leaf, bucket);
    return edit_summary(bucket);
  }
  insert_element(leaf.buckets, index) = bucket;
  return insert_element(leaf.summaries, index);
}

void BucketMap::split_leaf(Leaf& leaf, uint64_t bucket) {
  if (bucket > leaf.buckets.back()) {  // Buckets that are added in order leave full leaves behind.
    leaves_.try_emplace(leaf.buckets.back() + 1);
    return;
  }
  Leaf& next = leaves_[leaf.buckets[kMaxLeafBuckets / 2]].edit_value();
  next = {remove_tail(leaf.buckets, kMaxLeafBuckets / 2), remove_tail(leaf.summaries, kMaxLeafBuckets / 2)};
}

void BucketMap::visit_summaries(uint64_t first_bucket,
                                absl::FunctionRef<bool(uint64_t, const BucketSummary&)> visit) const {
  if (leaves_.empty()) return;
  for (auto entry = std::prev(leaves_.upper_bound(first_bucket)); entry != leaves_.end(); ++entry) {
    const Leaf& leaf = *entry->second;
    for (size_t index = leaf.find_lower_bound(first_bucket); index < leaf.buckets.size(); ++index) {
      if (!visit(leaf.buckets[index], leaf.summaries[index])) return;
    }
  }
}

}  // namespace batchstore::storage
