#include "protocol/plan_items.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace batchstore {
namespace {

struct ItemsHeader {
  bool is_packed() const { return stripe_bits + pattern_bits + position_bits + slot_bits + table_bits < 64; }
  size_t count_item_bytes() const { return count * (is_packed() ? sizeof(uint64_t) : sizeof(PlanItem)); }

  uint32_t count = 0;
  uint8_t stripe_bits = 0;
  uint8_t pattern_bits = 0;
  uint8_t position_bits = 0;
  uint8_t slot_bits = 0;
  uint8_t table_bits = 0;
  BATCHSTORE_FIELDS(count, stripe_bits, pattern_bits, position_bits, slot_bits, table_bits)
};

ItemsHeader make_header(std::span<const PlanItem> items) {
  PlanItem all{.slot = 0};
  for (const PlanItem& item : items) {
    all.stripe |= item.stripe;
    all.pattern |= item.pattern;
    all.position |= item.position;
    all.slot |= item.slot;
    all.table_index |= item.table_index;
  }
  const auto count_bits = [](uint64_t value) { return static_cast<uint8_t>(std::bit_width(value)); };
  return {static_cast<uint32_t>(items.size()),
          count_bits(all.stripe),
          count_bits(all.pattern),
          count_bits(all.position),
          count_bits(all.slot),
          count_bits(all.table_index)};
}

uint64_t take_bits(uint64_t& word, uint8_t bit_count) {
  const uint64_t value = word & ((uint64_t{1} << bit_count) - 1);
  word >>= bit_count;
  return value;
}

}  // namespace

void append_plan_items(std::span<const PlanItem> items, Buffer& output) {
  const ItemsHeader header = make_header(items);
  const size_t start = output.size();
  output.resize(start + wire::get_encoded_size(header) + header.count_item_bytes());
  wire::encode_into(&output[start], header);
  std::byte* next = output.data() + output.size() - header.count_item_bytes();
  if (!header.is_packed()) return void(std::ranges::copy(std::as_bytes(items), next));
  for (const PlanItem& item : items) {
    uint64_t word = item.table_index;
    word = word << header.slot_bits | item.slot;
    word = word << header.position_bits | item.position;
    word = word << header.pattern_bits | item.pattern;
    word = word << header.stripe_bits | item.stripe;
    std::memcpy(next, &word, sizeof word);
    next += sizeof word;
  }
}

bool consume_plan_items(Bytes& input, size_t table_count, std::vector<PlanItem>& items) {
  ItemsHeader decoded;
  if (!wire::consume_value(input, decoded) || decoded.count_item_bytes() > input.size()) return false;
  const ItemsHeader header = decoded;  // Stays in registers.
  const std::byte* next = input.data();
  input = input.subspan(header.count_item_bytes());
  items.resize(header.count);
  const bool is_packed = header.is_packed();
  for (PlanItem& item : items) {
    if (is_packed) {
      uint64_t word = 0;
      std::memcpy(&word, next, sizeof word);
      next += sizeof word;
      item.stripe = take_bits(word, header.stripe_bits);
      item.pattern = static_cast<uint16_t>(take_bits(word, header.pattern_bits));
      item.position = static_cast<Position>(take_bits(word, header.position_bits));
      item.slot = static_cast<Slot>(take_bits(word, header.slot_bits));
      item.table_index = static_cast<uint16_t>(word);
    } else {
      std::memcpy(&item, next, sizeof item);
      next += sizeof item;
    }
    if (item.table_index >= table_count) return false;
  }
  return true;
}

}  // namespace batchstore
