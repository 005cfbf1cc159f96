// The index pages that a client has read or written. They are not validated: a data row refuses what an
// outdated page directs to it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "placement/key_layout.h"

namespace batchstore::client {

struct VersionedPage {
  IndexPage page;
  Version version = 0;
  uint64_t incarnation = 0;  // A restore lowers fences, so only a write of this incarnation may use the page.
};

class IndexCache {
 public:
  explicit IndexCache(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Identifies a table and its levels. After a cold copy has undone a resize, another may add other levels.
  static uint64_t get_index_id(const TableSpec& table);

  // `table` is a get_index_id(). The result is valid until the next store_page.
  const VersionedPage* find_page(uint64_t table, uint64_t page_row);
  // Keeps the cached page if that is a later version of the same incarnation.
  void store_page(uint64_t table, uint64_t page_row, VersionedPage page);
  void discard_pages();
  size_t get_used_bytes() const { return used_bytes_; }

 private:
  using PageId = std::pair<uint64_t, uint64_t>;
  struct Entry {
    VersionedPage page;
    bool is_referenced = false;
  };

  static size_t count_bytes(const VersionedPage& page);
  void evict_pages();

  const size_t max_bytes_;
  size_t used_bytes_ = 0;
  absl::flat_hash_map<PageId, Entry> entries_;
  std::deque<PageId> eviction_order_;  // A page that has been found since its last turn gets another.
};

}  // namespace batchstore::client
