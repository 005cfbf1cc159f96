#pragma once

#include "cache/host_cache.h"
#include "cache/shared_segment.h"

namespace batchstore::cache {

inline std::unique_ptr<SharedSegment> create_private_memory(size_t size) {
  return SharedSegment::open("", size).value();
}

}  // namespace batchstore::cache
