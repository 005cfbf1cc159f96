// Validation and deduplication of the ids of a call.
#pragma once

#include "client/client_context.h"

namespace batchstore::client {

inline constexpr size_t kMaxCallIds = size_t{1} << 31U;

Status validate_buffer_sizes(size_t row_bytes, size_t id_count, size_t buffer_bytes, size_t version_count);
// Checks the range of the ids from `first_index` on.
Status validate_ids(const TableSpec& table, std::span<const int64_t> ids, size_t first_index = 0);
// Checks the range of each id, and the sizes of the row and version buffers.
Status validate_row_arguments(const TableSpec& table, size_t row_bytes, std::span<const int64_t> ids,
                              size_t buffer_bytes, size_t version_count);
inline Status validate_row_arguments(const TableContext& table, std::span<const int64_t> ids,
                                     size_t buffer_bytes, size_t version_count) {
  return validate_row_arguments(table.spec, table.row_bytes, ids, buffer_bytes, version_count);
}

Status make_table_dropped_status(const TableContext& table);

// Maps `id` to [0, count) by the high bits of a hash. So a LookupShare uses one range of a RepeatIndex's
// buckets, and touches no other pages.
inline size_t scale_id_hash(int64_t id, size_t count) {
  return cache::scale_hash(mix_bits(static_cast<uint64_t>(id)), count);
}

// Of the indexes.size() indexes from `first_index` on, stores those whose ids are in `share` at the front of
// `indexes`, and returns their count.
size_t select_share(std::span<const int64_t> ids, size_t first_index, LookupShare share,
                    std::span<uint32_t> indexes);

// Links the indexes at which one id occurs: first the lowest, then the others in decreasing order.
class RepeatIndex {
 public:
  static constexpr uint32_t kEnd = 0;

  RepeatIndex() = default;  // Treats every id as distinct.
  explicit RepeatIndex(std::span<const int64_t> ids);

  // The same in steps. Each add_id requires the same `ids` and a higher `index`, and returns whether the id
  // is new.
  void start_indexing(size_t id_count);
  bool add_id(std::span<const int64_t> ids, uint32_t index) {
    uint32_t* const buckets = buckets_.get();
    size_t bucket = scale_id_hash(ids[index], bucket_count_);
    for (; buckets[bucket] != 0; bucket = bucket + 1 == bucket_count_ ? 0 : bucket + 1) {
      if (ids[buckets[bucket] - 1] != ids[index]) continue;
      link_repeat(ids.size(), buckets[bucket] - 1, index);
      return false;
    }
    buckets[bucket] = index + 1;
    return true;
  }
  void finish_indexing() { buckets_.reset(); }

  bool is_repeat(size_t index) const { return links_ && (links_.get()[index] & kRepeatFlag) != 0; }
  uint32_t get_next(size_t index) const { return links_ ? links_.get()[index] & ~kRepeatFlag : kEnd; }

 private:
  static constexpr uint32_t kRepeatFlag = 1U << 31U;
  static constexpr size_t kBucketsPerId = 3;  // Each collision is a mispredicted branch.

  struct ArrayDeleter {
    void operator()(uint32_t* values) const;
  };
  using Array = std::unique_ptr<uint32_t, ArrayDeleter>;

  // Unlike a vector, does not touch the pages of a large array.
  static Array allocate_zeros(size_t count);
  void link_repeat(size_t id_count, uint32_t first_index, uint32_t index);

  size_t bucket_count_ = 0;
  Array buckets_;  // Open addressing. A bucket holds 1 + the index of an id's first occurrence, or 0.
  Array links_;    // Null if no id repeats.
};

}  // namespace batchstore::client
