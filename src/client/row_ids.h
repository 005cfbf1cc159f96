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

// Links the indexes at which one id occurs: first the lowest, then the others in decreasing order.
class RepeatIndex {
 public:
  static constexpr uint32_t kEnd = 0;

  RepeatIndex() = default;  // Treats every id as distinct.
  explicit RepeatIndex(std::span<const int64_t> ids) { add_ids(ids, 0, ids.size()); }

  // Indexes ids[first_index, end_index). Requires the same `ids` in each call, and consecutive ranges from 0.
  void add_ids(std::span<const int64_t> ids, size_t first_index, size_t end_index);

  bool is_repeat(size_t index) const { return links_ && (links_.get()[index] & kRepeatFlag) != 0; }
  uint32_t get_next(size_t index) const { return links_ ? links_.get()[index] & ~kRepeatFlag : kEnd; }

 private:
  static constexpr uint32_t kRepeatFlag = 1U << 31U;

  struct ArrayDeleter {
    void operator()(uint32_t* values) const;
  };
  using Array = std::unique_ptr<uint32_t, ArrayDeleter>;

  // Unlike a vector, does not touch the pages of a large array.
  static Array allocate_zeros(size_t count);

  Array buckets_;  // Open addressing. A bucket holds 1 + the index of an id's first occurrence, or 0.
  Array links_;    // Null if no id repeats.
};

}  // namespace batchstore::client
