// Validation and deduplication of the ids of a call.
#pragma once

#include "client/client_context.h"

namespace batchstore::client {

inline constexpr size_t kMaxCallIds = size_t{1} << 31U;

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
  explicit RepeatIndex(std::span<const int64_t> ids);

  bool is_repeat(size_t index) const { return !links_.empty() && (links_[index] & kRepeatFlag) != 0; }
  uint32_t get_next(size_t index) const { return links_.empty() ? kEnd : links_[index] & ~kRepeatFlag; }

 private:
  static constexpr uint32_t kRepeatFlag = 1U << 31U;

  std::vector<uint32_t> links_;  // Empty if no id repeats.
};

}  // namespace batchstore::client
