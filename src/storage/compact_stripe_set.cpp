#include "storage/compact_stripe_set.h"

namespace batchstore::storage {
namespace {

StripeSet compute_complement(StripeSet stripes) {
  for (uint64_t& word : stripes.words) word = ~word;
  return stripes;
}

}  // namespace

CompactStripeSet::CompactStripeSet(const StripeSet& stripes) {
  const bool is_complement = stripes.size() > kMaxBucketSymbols / 2;
  const StripeSet listed = is_complement ? compute_complement(stripes) : stripes;
  if (listed.size() > kMaxListedCount) {
    word_ = std::bit_cast<uint64_t>(new StripeSet(stripes));
    return;
  }
  uint64_t count = 0;
  listed.visit_members([&](uint64_t index) { word_ |= index << (8 * ++count); });
  word_ |= count << kCountShift | (is_complement ? kComplementFlag : 0);
}

StripeSet CompactStripeSet::expand_set() const {
  if (const StripeSet* bitmap = get_bitmap()) return *bitmap;
  StripeSet listed;
  for (size_t rank = 0; rank < get_listed_count(); ++rank) listed.insert(get_listed_index(rank));
  return (word_ & kComplementFlag) != 0 ? compute_complement(listed) : listed;
}

bool CompactStripeSet::contains(size_t index) const {
  if (const StripeSet* bitmap = get_bitmap()) return bitmap->contains(index);
  bool is_listed = false;
  for (size_t rank = 0; rank < get_listed_count(); ++rank) is_listed |= get_listed_index(rank) == index;
  return is_listed != ((word_ & kComplementFlag) != 0);
}

void CompactStripeSet::set_membership(size_t index, bool is_member) {
  if (contains(index) == is_member) return;
  StripeSet stripes = expand_set();
  is_member ? stripes.insert(index) : stripes.erase(index);
  *this = CompactStripeSet(stripes);
}

}  // namespace batchstore::storage
