#include "client/read/decode_call.h"

#include <fmt/core.h>

namespace batchstore::client {
namespace {

template <typename Value>
Value load_value(const std::byte* source) {
  Value value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

}  // namespace

void DecodeCall::start() {
  const Placement& placement = get_table().placement;
  const uint32_t position_count = get_table().layout->get_parameters().position_count;
  for (size_t index = 0; index < arguments_.stripes.size(); ++index) {
    const StripeId stripe = arguments_.stripes[index];
    if (stripe >= placement.get_stripe_count() || arguments_.position >= position_count) {
      return finish({ErrorCode::kInvalidArgument,
                     fmt::format("stripe {} and position {} must be below {} and {}", stripe,
                                 arguments_.position, placement.get_stripe_count(), position_count)});
    }
    add_target(placement.get_group(stripe),
               {stripe, static_cast<uint16_t>(placement.get_pattern(stripe)), arguments_.position}, index);
  }
  submit_targets();
}

size_t DecodeCall::get_version_offset(Slot slot) const {
  return get_symbol_bytes(get_table().row_bytes, slot);
}

SlotSet DecodeCall::get_slots(const ReadAttempt& attempt, Position position) const {
  return get_table().layout->get_symbol_slots(attempt.target->item.pattern, position);
}

Bytes DecodeCall::add_symbol(ReadAttempt& attempt, Position position, Bytes symbol) {
  const size_t record_bytes = get_record_bytes(get_table().row_bytes);
  if (attempt.received_count == 0) std::memset(attempt.buffer, 0, get_scratch_bytes(false));
  xor_bytes({attempt.buffer, record_bytes}, symbol.first(record_bytes));
  auto seen_slots = load_value<SlotSet>(attempt.buffer + get_max_reply_bytes());
  for (const Slot slot : get_slots(attempt, position)) {
    std::byte* const known = attempt.buffer + get_version_offset(slot);
    const std::byte* const received = symbol.data() + get_version_offset(slot);
    if (seen_slots.contains(slot) && load_value<Version>(known) != load_value<Version>(received)) {
      attempt.has_conflict = true;
    }
    std::memcpy(known, received, sizeof(Version));
    seen_slots.insert(slot);
  }
  std::memcpy(attempt.buffer + get_max_reply_bytes(), &seen_slots, sizeof seen_slots);
  return {attempt.buffer, get_max_reply_bytes()};
}

bool DecodeCall::verify_attempt(const ReadAttempt& attempt, Bytes content) const {
  const TableContext& table = get_table();
  const RowTrailer trailer = read_trailer(content.first(get_record_bytes(table.row_bytes)));
  const SlotSet slots = get_slots(attempt, arguments_.position);
  Version version_sum = 0;
  for (const Slot slot : slots) version_sum ^= load_value<Version>(attempt.buffer + get_version_offset(slot));
  if (attempt.has_conflict || version_sum != trailer.version) return false;
  if (slots.size() != 1) return true;  // Only a plain symbol carries a hash that can be checked.
  const std::optional<uint64_t> row = table.placement.find_row(attempt.target->item.stripe, *slots.begin());
  return verify_row(table.spec.get_hash_id(), row.value_or(0), content.first(table.row_bytes), trailer);
}

void DecodeCall::deliver_attempt(const ReadAttempt& attempt, Bytes content) {
  const auto seen_slots = load_value<SlotSet>(attempt.buffer + get_max_reply_bytes());
  for (const Slot cancelled_slot : seen_slots - get_slots(attempt, arguments_.position)) {
    std::memset(attempt.buffer + get_version_offset(cancelled_slot), 0, sizeof(Version));
  }
  arguments_.on_symbol(attempt.target->item.stripe, content);
}

}  // namespace batchstore::client
