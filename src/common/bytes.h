// XOR and hash kernels. Each selects its vector instructions at run time.
#pragma once

#include "common/types.h"

namespace batchstore {

// Computes target ^= source. The sizes must be equal.
void xor_bytes(MutableBytes target, Bytes source);

// Returns the 64-bit XXH3 hash of `data`.
uint64_t hash_bytes(Bytes data);

bool is_all_zero(Bytes data);

}  // namespace batchstore
