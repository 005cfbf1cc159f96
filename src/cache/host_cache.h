// One client's handle of the cache that it shares with the other clients of its host. See docs/cache.md.
#pragma once

#include "cache/change_tracker.h"
#include "cache/claim_table.h"
#include "cache/row_store.h"

namespace batchstore::cache {

// Part of the shared memory's name. It must change with the layout, or the meaning, of anything in that
// memory.
inline constexpr uint32_t kCacheFormatVersion = 3;

class HostCache {
 public:
  // Returns the size of the memory for a cache of `cache_bytes`. The excess is address space for the state of
  // kMaxGroupCount groups, of which only that of existing groups is touched.
  static size_t get_memory_bytes(size_t cache_bytes);

  // `memory` is aligned to a cache line, and was zero before its first use. The first client's `random_id`
  // becomes the id of the cache.
  HostCache(MutableBytes memory, uint64_t random_id);

  const uint64_t id;  // Never 0.
  ClaimTable claims;
  ChangeTracker changes;
  RowStore rows;
};

}  // namespace batchstore::cache
