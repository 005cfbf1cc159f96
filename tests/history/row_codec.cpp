#include "history/row_codec.h"

#include <algorithm>
#include <cstring>

#include "common/check.h"

namespace batchstore::history {
namespace {

constexpr uint32_t kCounterBits = 2;
constexpr uint32_t kCountersPerElement = 10;
constexpr uint32_t kAddRange = 1U << (kCounterBits * kCountersPerElement);
constexpr uint32_t kElementRange = 1U << 24U;

void store_element(MutableBytes content, uint32_t index, uint32_t value) {
  const auto element = static_cast<float>(value);
  std::memcpy(&content[index * sizeof element], &element, sizeof element);
}

std::optional<uint32_t> load_element(Bytes content, uint32_t index) {
  float element = 0;
  std::memcpy(&element, &content[index * sizeof element], sizeof element);
  const bool is_in_range = element >= 0 && element < kElementRange;  // False for NaN.
  if (!is_in_range || static_cast<float>(static_cast<uint32_t>(element)) != element) return std::nullopt;
  return static_cast<uint32_t>(element);
}

}  // namespace

WriteNumber RowCodec::get_add_limit() const { return (dimension_ - 1) * kCountersPerElement; }

void RowCodec::encode_put(WriteNumber number, MutableBytes content) const {
  BATCHSTORE_CHECK(number < kElementRange && content.size() == dimension_ * sizeof(float));
  store_element(content, 0, number);
  for (uint32_t index = 1; index < dimension_; ++index) {
    store_element(content, index, get_put_element(number, index));
  }
}

void RowCodec::encode_add(WriteNumber number, MutableBytes delta) const {
  BATCHSTORE_CHECK(number < get_add_limit() && delta.size() == dimension_ * sizeof(float));
  std::ranges::fill(delta, std::byte{});
  store_element(delta, 1 + number / kCountersPerElement, 1U << (number % kCountersPerElement * kCounterBits));
}

std::optional<RowValue> RowCodec::decode_content(Bytes content) const {
  BATCHSTORE_CHECK(content.size() == dimension_ * sizeof(float));
  const std::optional<uint32_t> put = load_element(content, 0);
  if (!put) return std::nullopt;
  RowValue value{*put};
  for (uint32_t index = 1; index < dimension_; ++index) {
    const std::optional<uint32_t> element = load_element(content, index);
    if (!element || *element - *element % kAddRange != get_put_element(*put, index)) return std::nullopt;
    WriteNumber number = (index - 1) * kCountersPerElement;
    for (uint32_t counters = *element % kAddRange; counters != 0; counters >>= kCounterBits) {
      value.adds.insert(value.adds.end(), counters % (1U << kCounterBits), number++);
    }
  }
  return value;
}

uint32_t RowCodec::get_put_element(WriteNumber number, uint32_t index) const {
  if (number == 0 && is_initially_zero_) return 0;
  const uint64_t hash = mix_bits(mix_bits(row_seed_) + (uint64_t{number} << 32U | index));
  return static_cast<uint32_t>(hash % (kElementRange / kAddRange)) * kAddRange;
}

}  // namespace batchstore::history
