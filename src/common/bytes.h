// XOR, copy and hash kernels. Vector instructions beyond the baseline are selected at run time.
#pragma once

#include "common/types.h"

namespace batchstore {

// Computes target ^= source. The sizes must be equal.
void xor_bytes(MutableBytes target, Bytes source);

// Copies `source` to `target` without loading `target` into the CPU's caches. The sizes must be equal. Other
// threads may read `target` only after this one has called fence_non_temporal_stores.
void copy_non_temporal(MutableBytes target, Bytes source);
void fence_non_temporal_stores();

inline constexpr size_t kCacheLineBytes = 64;

// Starts to load `data` into the CPU's caches. Unless it is inlined first, GCC deletes the call.
[[gnu::always_inline]] inline void prefetch_bytes(Bytes data) {
  for (size_t offset = 0; offset < data.size(); offset += kCacheLineBytes) __builtin_prefetch(&data[offset]);
}

// Returns the 64-bit XXH3 hash of `data`.
uint64_t hash_bytes(Bytes data);

bool is_all_zero(Bytes data);

}  // namespace batchstore
