#include "bench/row_content.h"

namespace batchstore {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

uint64_t compute_first_word(uint64_t id, uint64_t tag) { return derive_seed(~id, mix_bits(tag)); }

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
  uint64_t expected_word = compute_first_word(id, tag);
  const uint64_t step = mix_bits(expected_word) | 1U;
  uint64_t difference = 0;
  for (size_t index = 1; index < row.size() / kWordBytes; ++index, expected_word += step) {
    uint64_t word = 0;
    std::memcpy(&word, row.data() + index * kWordBytes, kWordBytes);
    difference |= word ^ expected_word;
  }
  return difference == 0 ? std::optional(tag) : std::nullopt;
}

}  // namespace batchstore
