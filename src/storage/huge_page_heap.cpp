#include "storage/huge_page_heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>

namespace batchstore::storage {

void reserve_huge_page_heap() {
  constexpr int kHeapBytes = 64 << 20;
  constexpr int kMmapThresholdBytes = 4 << 20;  // Above the memory of a full log batch.
  ::mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
  ::mallopt(M_TOP_PAD, kHeapBytes);
  auto* start = static_cast<std::byte*>(::sbrk(0));
  ::operator delete(::operator new(kMmapThresholdBytes / 2));  // Extends the heap by M_TOP_PAD.
  ::madvise(start, static_cast<size_t>(static_cast<std::byte*>(::sbrk(0)) - start), MADV_HUGEPAGE);
}

}  // namespace batchstore::storage
