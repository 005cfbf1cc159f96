#include "cache/change_tracker.h"

#include <algorithm>
#include <bit>

#include "common/check.h"

namespace batchstore::cache {
namespace {

constexpr size_t kMaxTableSlots = 4096;

template <typename Value>
using PlainWords = std::array<uint64_t, sizeof(Value) / sizeof(uint64_t)>;

uint64_t compute_checksum(std::span<const uint64_t> words, uint32_t generation) {
  return hash_bytes(std::as_bytes(words)) + generation;
}

template <typename Value>
void store_checked(std::span<SharedWord> target, const Value& value, uint32_t generation) {
  const auto words = std::bit_cast<PlainWords<Value>>(value);
  std::copy(words.begin(), words.end(), target.begin());
  target.back() = compute_checksum(words, generation);
}

// Returns Value{} if `source` is torn, or belongs to another generation.
template <typename Value>
Value load_checked(std::span<const SharedWord> source, uint32_t generation) {
  PlainWords<Value> words{};
  std::copy_n(source.begin(), words.size(), words.begin());
  return source.back() == compute_checksum(words, generation) ? std::bit_cast<Value>(words) : Value{};
}

// Each failed exchange means that another process has raised the word.
void raise_word(SharedWord& word, uint64_t value) {
  for (uint64_t current = word.load(); current < value && !word.compare_exchange_weak(current, value);) {
  }
}

// Returns 0 if `reply` is outside the generation of `view`.
Stamp get_reply_stamp(const ChangeView& view, const PlanReply& reply) {
  const uint64_t offset = reply.cache_cursor - view.generation.first_cursor;
  if (view.generation.change_log_id != reply.change_log_id || offset > UINT32_MAX ||
      reply.discard_cursor > view.generation.first_cursor)
    return 0;
  return get_first_stamp(get_generation(view.head)) + offset;
}

}  // namespace

ChangeTracker::ChangeTracker(MutableBytes memory)
    : groups_(take_values<Group>(memory, kMaxGroupCount)),
      last_generation_(take_values<SharedWord>(memory, 1).front()),
      slots_(take_values<SharedWord>(memory, memory.size() / sizeof(SharedWord))) {}

ChangeView ChangeTracker::get_view(GroupId group) const {
  const Group& state = groups_[group];
  // The read index is stored after the head and loaded before it, so it is never ahead. For the same reason,
  // the gap's end is never behind.
  const uint32_t number = get_generation(state.head);
  const auto read_index = load_checked<CommitIndex>(state.read_index, number);
  const Stamp head = state.head;
  if (number == 0 || get_generation(head) != number) return {.group = group, .head = get_first_stamp(number)};
  return {group, head, load_checked<Generation>(state.generations[number % state.generations.size()], number),
          read_index, state.gap_end};
}

// Stamps of different groups are unrelated, so each group has its own range of slots.
ChangeTracker::Slots ChangeTracker::get_slots(const ChangeView& view, const RowKey& key) const {
  const size_t slot_count = slots_.size() / std::max(view.generation.group_count, view.group + 1);
  const std::span<SharedWord> slots = slots_.subspan(view.group * slot_count);
  const size_t table_mask = std::bit_floor(std::clamp<size_t>(slot_count / 16, 1, kMaxTableSlots)) - 1;
  const size_t first_row_slot = slot_count > 1 ? table_mask + 1 : 0;
  return {slots[key.table & table_mask],
          slots[first_row_slot + scale_hash(hash_row_key(key), slot_count - first_row_slot)]};
}

StampRange ChangeTracker::get_unchanged_stamps(const ChangeView& view, const RowKey& key) const {
  if (view.generation.change_log_id == 0) return {};
  const Slots slots = get_slots(view, key);
  return {std::max(std::min(slots.table.load(), slots.row.load()),
                   get_first_stamp(view.generation.oldest_valid_generation)),
          get_last_stamp(get_generation(view.head))};
}

Stamp ChangeTracker::apply_reply(const ChangeView& request_view, const PlanReply& reply,
                                 uint32_t group_count) {
  ChangeView view = get_view(request_view.group);
  // A reply to a request from an earlier generation may be older than the present one, and must not end it.
  if (get_generation(view.head) == get_generation(request_view.head) &&
      (get_reply_stamp(view, reply) == 0 || view.generation.group_count < group_count)) {
    start_generation(view, reply, group_count);
    view = get_view(view.group);
  }
  const Stamp stamp = get_reply_stamp(view, reply);
  if (stamp != 0) record_changes(view, reply);
  return stamp;
}

void ChangeTracker::start_generation(const ChangeView& view, const PlanReply& reply, uint32_t group_count) {
  Group& state = groups_[view.group];
  const size_t ring_size = state.generations.size();
  uint64_t number = last_generation_ += 2;
  if (number % ring_size == get_generation(view.head) % ring_size) --number;
  if (number > UINT32_MAX) return;
  Generation generation{reply.change_log_id, reply.cache_cursor, static_cast<uint32_t>(number),
                        std::max(group_count, view.generation.group_count)};
  if (reply.continues_change_log && reply.changes.size() == reply.cache_cursor &&
      generation.group_count == view.generation.group_count) {
    BATCHSTORE_PROBE("client.cache_survived_takeover");
    generation.first_cursor = 0;
    generation.oldest_valid_generation = view.generation.oldest_valid_generation;
  } else {
    BATCHSTORE_PROBE("client.cache_reset");
  }
  store_checked(state.generations[number % ring_size], generation, static_cast<uint32_t>(number));
  for (Stamp head = state.head; get_generation(head) == get_generation(view.head) &&
                                !state.head.compare_exchange_weak(head, get_first_stamp(number));) {
  }
}

void ChangeTracker::record_changes(const ChangeView& view, const PlanReply& reply) {
  if (reply.cache_cursor < view.get_cursor()) return;
  Group& state = groups_[view.group];
  const size_t listed_count = std::min<size_t>(reply.cache_cursor - view.get_cursor(), reply.changes.size());
  Stamp stamp = get_reply_stamp(view, reply) - listed_count;
  if (stamp > view.head) raise_word(state.gap_end, stamp);
  for (const RowKey& key : std::span(reply.changes).last(listed_count)) {
    const Slots slots = get_slots(view, key);
    raise_word(slots.table, ++stamp);
    raise_word(slots.row, stamp);
  }
  raise_word(state.head, stamp);
  if (reply.read_index > view.read_index)
    store_checked(state.read_index, reply.read_index, get_generation(stamp));
}

}  // namespace batchstore::cache
