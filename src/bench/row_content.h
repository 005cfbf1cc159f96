// Self-verifying rows. The first word is a tag that identifies the write; the others are an arithmetic
// sequence whose start and step are non-linear in (id, tag). So another row's content, a mix of two writes,
// an XOR of valid rows and shifted data all fail the check, which costs one pass over the row.
#pragma once

#include <cstring>
#include <optional>

#include "bench/random.h"

namespace batchstore {

inline constexpr uint32_t kMinBenchRowBytes = 16;  // Row sizes are multiples of 8.
inline constexpr uint64_t kImportedTag = 1;

void fill_row(uint64_t id, uint64_t tag, MutableBytes row);

// Returns the tag if `row` is exactly what fill_row wrote for `id`.
std::optional<uint64_t> decode_row_tag(uint64_t id, Bytes row);

// Makes `row` fail every check, so that a reused buffer cannot pass for a row that was never delivered.
inline void invalidate_row(MutableBytes row) { std::memset(row.data(), 0xff, kMinBenchRowBytes); }

}  // namespace batchstore
