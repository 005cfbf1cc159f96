#include "client/row_ids.h"

#include <fmt/core.h>

#include <bit>

namespace batchstore::client {

Status validate_row_arguments(const TableSpec& table, size_t row_bytes, std::span<const int64_t> ids,
                              size_t buffer_bytes, size_t version_count) {
  if (ids.size() > kMaxCallIds) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("ids has {} elements; the limit per call is {}", ids.size(), kMaxCallIds)};
  }
  if (buffer_bytes != ids.size() * row_bytes) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("the row buffer has {} bytes; expected {} for {} ids and rows of {} bytes",
                        buffer_bytes, ids.size() * row_bytes, ids.size(), row_bytes)};
  }
  if (version_count != 0 && version_count != ids.size()) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("versions has {} elements; expected 0 or {}", version_count, ids.size())};
  }
  const uint64_t row_count = table.options.row_count;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (static_cast<uint64_t>(ids[index]) < row_count) continue;
    return {ErrorCode::kInvalidArgument,
            fmt::format("id {} at index {} is out of range [0, {}) of table '{}'", ids[index], index,
                        row_count, table.name)};
  }
  return {};
}

Status make_table_dropped_status(const TableContext& table) {
  return {ErrorCode::kNotFound, fmt::format("table '{}' was dropped", table.spec.name)};
}

RepeatIndex::RepeatIndex(std::span<const int64_t> ids) {
  // Open addressing. A bucket holds 1 + the index of an id's first occurrence, or 0.
  std::vector<uint32_t> buckets(std::bit_ceil(ids.size() * 2));
  const size_t mask = buckets.size() - 1;
  for (uint32_t index = 0; index < ids.size(); ++index) {
    size_t bucket = mix_bits(static_cast<uint64_t>(ids[index])) & mask;
    while (buckets[bucket] != 0 && ids[buckets[bucket] - 1] != ids[index]) bucket = (bucket + 1) & mask;
    if (buckets[bucket] == 0) {
      buckets[bucket] = index + 1;
      continue;
    }
    links_.resize(ids.size());
    uint32_t& first_link = links_[buckets[bucket] - 1];
    links_[index] = first_link | kRepeatFlag;
    first_link = index;
  }
}

}  // namespace batchstore::client
