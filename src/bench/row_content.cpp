#include "bench/row_content.h"

#include "common/vector_clones.h"

namespace batchstore {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

uint64_t compute_first_word(uint64_t id, uint64_t tag) { return derive_seed(~id, mix_bits(tag)); }

// Returns whether `words` is the arithmetic sequence from `first_word`. Rows that have left the CPU's caches
// arrive at the rate of the outstanding loads, so it prefetches across page boundaries, and past the row's
// end.
BATCHSTORE_VECTOR_CLONES bool is_sequence(Bytes words, uint64_t first_word, uint64_t step) {
  using Block = uint64_t __attribute__((vector_size(64)));
  constexpr size_t kBlockWords = sizeof(Block) / kWordBytes;
  constexpr size_t kPrefetchDistance = 4096;
  Block expected_block = Block{0, 1, 2, 3, 4, 5, 6, 7} * step + first_word;
  Block block_difference{};
  size_t offset = 0;
  for (; offset + sizeof(Block) <= words.size(); offset += sizeof(Block)) {
    __builtin_prefetch(words.data() + offset + kPrefetchDistance, 0, 2);
    Block block;
    std::memcpy(&block, words.data() + offset, sizeof block);
    block_difference |= block ^ expected_block;
    expected_block += kBlockWords * step;
  }
  uint64_t difference = 0;
  for (size_t index = 0; index < kBlockWords; ++index) difference |= block_difference[index];
  for (; offset < words.size(); offset += kWordBytes) {
    uint64_t word = 0;
    std::memcpy(&word, words.data() + offset, kWordBytes);
    difference |= word ^ (first_word + offset / kWordBytes * step);
  }
  return difference == 0;
}

}  // namespace

void fill_row(uint64_t id, uint64_t tag, MutableBytes row) {
  std::memcpy(row.data(), &tag, kWordBytes);
  uint64_t word = compute_first_word(id, tag);
  const uint64_t step = mix_bits(word) | 1U;
  for (size_t index = 1; index < row.size() / kWordBytes; ++index, word += step) {
    std::memcpy(row.data() + index * kWordBytes, &word, kWordBytes);
  }
}

std::optional<uint64_t> decode_row_tag(uint64_t id, Bytes row) {
  uint64_t tag = 0;
  std::memcpy(&tag, row.data(), kWordBytes);
  const uint64_t first_word = compute_first_word(id, tag);
  const bool is_valid = is_sequence(row.subspan(kWordBytes), first_word, mix_bits(first_word) | 1U);
  return is_valid ? std::optional(tag) : std::nullopt;
}

}  // namespace batchstore
