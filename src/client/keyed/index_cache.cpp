#include "client/keyed/index_cache.h"

namespace batchstore::client {

// The hash map is between 7/16 and 7/8 full, and the allocator adds two words to the keys.
size_t IndexCache::count_bytes(const VersionedPage& page) {
  return (sizeof(PageId) + sizeof(Entry)) * 3 / 2 + 2 * sizeof(PageId) + page.page.get_keys().size_bytes();
}

uint64_t IndexCache::get_index_id(const TableSpec& table) {
  uint64_t id = table.get_origin_id();
  for (const uint64_t page_count : table.index_page_counts) id = mix_bits(id + page_count);
  return id;
}

const VersionedPage* IndexCache::find_page(uint64_t table, uint64_t page_row) {
  const auto entry = entries_.find(PageId{table, page_row});
  if (entry == entries_.end()) return nullptr;
  entry->second.is_referenced = true;
  return &entry->second.page;
}

void IndexCache::store_page(uint64_t table, uint64_t page_row, VersionedPage page) {
  const auto [entry, is_new] = entries_.try_emplace(PageId{table, page_row});
  VersionedPage& cached = entry->second.page;
  if (is_new) {
    eviction_order_.push_back(entry->first);
  } else if (cached.incarnation == page.incarnation && cached.version >= page.version) {
    return;
  } else {
    used_bytes_ -= count_bytes(cached);
  }
  used_bytes_ += count_bytes(page);
  cached = std::move(page);
  evict_pages();
}

void IndexCache::discard_pages() {
  entries_.clear();
  eviction_order_.clear();
  used_bytes_ = 0;
}

void IndexCache::evict_pages() {
  for (; used_bytes_ > max_bytes_; eviction_order_.pop_front()) {
    const auto entry = entries_.find(eviction_order_.front());
    if (std::exchange(entry->second.is_referenced, false)) {
      eviction_order_.push_back(entry->first);
      continue;
    }
    used_bytes_ -= count_bytes(entry->second.page);
    entries_.erase(entry);
  }
}

}  // namespace batchstore::client
