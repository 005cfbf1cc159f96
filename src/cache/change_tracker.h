// Decides which cached rows are current, from the changes that plan replies list. See docs/cache.md.
#pragma once

#include <array>

#include "cache/cache_types.h"
#include "common/bytes.h"

namespace batchstore::cache {

// A part of one leader's change log that contains no restore.
struct Generation {
  uint64_t change_log_id = 0;  // 0 if the cache follows no log.
  uint64_t first_cursor = 0;
  uint32_t oldest_valid_generation = 0;  // Below its own number if it continues earlier generations.
  uint32_t group_count = 0;              // Into how many parts it divides the slots.
};

// What the cache knew about one group at one moment. It stays true, however old it is.
struct ChangeView {
  uint64_t get_cursor() const { return generation.first_cursor + static_cast<uint32_t>(head); }

  GroupId group = 0;
  Stamp head = 0;  // Every change from gap_end up to it is recorded.
  Generation generation;
  CommitIndex read_index{};  // At most the leader's commit index at `head`.
  Stamp gap_end = 0;
};

// Each slot holds the highest stamp at which a row with its hash has changed. Slots, gaps and heads only
// increase, so any process may apply any reply at any time, partly or repeatedly. A change also raises a slot
// of its table, so that hash collisions do not affect a table that is not written.
class ChangeTracker {
 public:
  static size_t get_memory_bytes(size_t slot_count) {
    return kMaxGroupCount * sizeof(Group) + slot_count * sizeof(SharedWord);
  }

  // `memory` is aligned to a cache line, and was zero before its first use.
  explicit ChangeTracker(MutableBytes memory);

  ChangeView get_view(GroupId group) const;
  [[gnu::always_inline]] void prefetch_row(const ChangeView& view, const RowKey& key) const {
    __builtin_prefetch(&get_slots(view, key).row);
  }
  // Returns the stamps of the entries that lack no recorded change. Those from view.gap_end on are at least
  // as new as the row was at view.head.
  StampRange get_unchanged_stamps(const ChangeView& view, const RowKey& key) const;
  // `reply` is kOk or kBusy, and answers a request from `request_view`. Returns its stamp, or 0 if it belongs
  // to no generation.
  Stamp apply_reply(const ChangeView& request_view, const PlanReply& reply, uint32_t group_count);

 private:
  // Words that are written one by one. The last is a checksum, which includes the number of a generation.
  template <typename Value>
  using CheckedWords = std::array<SharedWord, sizeof(Value) / sizeof(SharedWord) + 1>;

  struct alignas(kCacheLineBytes) Group {
    SharedWord head;
    SharedWord gap_end;
    CheckedWords<CommitIndex> read_index;
    std::array<CheckedWords<Generation>, 7> generations;  // By number, modulo the size.
  };

  struct Slots {
    SharedWord& table;
    SharedWord& row;
  };

  Slots get_slots(const ChangeView& view, const RowKey& key) const;
  // Does nothing if the generation of `view` has been replaced.
  void start_generation(const ChangeView& view, const PlanReply& reply, uint32_t group_count);
  void record_changes(const ChangeView& view, const PlanReply& reply);

  std::span<Group> groups_;
  SharedWord& last_generation_;  // Of all groups.
  std::span<SharedWord> slots_;
};

}  // namespace batchstore::cache
