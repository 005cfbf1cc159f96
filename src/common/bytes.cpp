#include "common/bytes.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "common/vector_clones.h"

#if defined(__x86_64__)
#include <emmintrin.h>
#include <xxh_x86dispatch.h>
#endif

namespace batchstore {
namespace {

BATCHSTORE_VECTOR_CLONES void xor_blocks(std::byte* target, const std::byte* source, size_t size) {
  using Block = uint64_t __attribute__((vector_size(64)));
  size_t offset = 0;
  for (; offset + sizeof(Block) <= size; offset += sizeof(Block)) {
    Block left;
    Block right;
    std::memcpy(&left, target + offset, sizeof left);
    std::memcpy(&right, source + offset, sizeof right);
    left ^= right;
    std::memcpy(target + offset, &left, sizeof left);
  }
  for (; offset < size; ++offset) target[offset] ^= source[offset];
}

}  // namespace

void xor_bytes(MutableBytes target, Bytes source) {
  BATCHSTORE_CHECK(target.size() == source.size());
  xor_blocks(target.data(), source.data(), target.size());
}

void copy_non_temporal(MutableBytes target, Bytes source) {
  BATCHSTORE_CHECK(target.size() == source.size());
  size_t offset = 0;
#if defined(__x86_64__)
  // Partial cache lines get ordinary stores, because a partial non-temporal write is slow.
  offset = std::min(target.size(), -reinterpret_cast<uintptr_t>(target.data()) % kCacheLineBytes);
  std::ranges::copy(source.first(offset), target.begin());
  for (; offset + kCacheLineBytes <= target.size(); offset += kCacheLineBytes) {
#pragma GCC unroll 4
    for (size_t index = 0; index < kCacheLineBytes / sizeof(__m128i); ++index) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(&target[offset]) + index,
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(&source[offset]) + index));
    }
  }
#endif
  std::ranges::copy(source.subspan(offset), target.subspan(offset).begin());
}

void fence_non_temporal_stores() {
#if defined(__x86_64__)
  _mm_sfence();
#endif
}

uint64_t hash_bytes(Bytes data) { return XXH3_64bits(data.data(), data.size()); }

bool is_all_zero(Bytes data) {
  return data.empty() ||
         (data[0] == std::byte{0} && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0);
}

}  // namespace batchstore
