// The wire form of a list of PlanItems. They are most of a leader's input.
#pragma once

#include "protocol/read_messages.h"

namespace batchstore {

// Appends the count, the bit widths of the five fields as one byte each, and the items. If the widths total
// at most 63, an item is one 64-bit word with its fields from the lowest bit on. Otherwise it is a PlanItem.
void append_plan_items(std::span<const PlanItem> items, Buffer& output);

// Decodes from the start of `input`, and advances it. Returns false if it is malformed, or if an item's
// table_index is not below `table_count`.
[[nodiscard]] bool consume_plan_items(Bytes& input, size_t table_count, std::vector<PlanItem>& items);

}  // namespace batchstore
