// The catalog's records of the names that changes have removed. See docs/protocol.md.
#pragma once

#include "protocol/catalog.h"

namespace batchstore {

// Beyond these, the records are replaced by one with kAnyNameHash.
inline constexpr size_t kMaxReleasedNameCount = 4 * kMaxTableCount;
inline constexpr size_t kMaxReleaseCountPerPool = kMaxTableCount;

// Records the names that `previous` has and `catalog` lacks, in the generation of `catalog`.
void record_released_names(const Catalog& previous, Catalog& catalog);
// Likewise for the names of each pool's published tables.
void record_pool_releases(const Catalog& previous, Catalog& catalog);

// Returns whether `catalog` adds a name that `previous` has lost after `base_generation`.
bool reuses_released_name(const Catalog& previous, const Catalog& catalog, uint64_t base_generation);

}  // namespace batchstore
