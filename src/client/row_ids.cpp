#include "client/row_ids.h"

#include <fmt/core.h>

#include <bit>
#include <cstdlib>

namespace batchstore::client {

Status validate_buffer_sizes(size_t row_bytes, size_t id_count, size_t buffer_bytes, size_t version_count) {
  if (id_count > kMaxCallIds) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("ids has {} elements; the limit per call is {}", id_count, kMaxCallIds)};
  }
  if (buffer_bytes != id_count * row_bytes) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("the row buffer has {} bytes; expected {} for {} ids and rows of {} bytes",
                        buffer_bytes, id_count * row_bytes, id_count, row_bytes)};
  }
  if (version_count != 0 && version_count != id_count) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("versions has {} elements; expected 0 or {}", version_count, id_count)};
  }
  return {};
}

Status validate_ids(const TableSpec& table, std::span<const int64_t> ids, size_t first_index) {
  const uint64_t row_count = table.options.row_count;
  for (size_t index = first_index; index < ids.size(); ++index) {
    if (static_cast<uint64_t>(ids[index]) < row_count) continue;
    return {ErrorCode::kInvalidArgument,
            fmt::format("id {} at index {} is out of range [0, {}) of table '{}'", ids[index], index,
                        row_count, table.name)};
  }
  return {};
}

Status validate_row_arguments(const TableSpec& table, size_t row_bytes, std::span<const int64_t> ids,
                              size_t buffer_bytes, size_t version_count) {
  const Status status = validate_buffer_sizes(row_bytes, ids.size(), buffer_bytes, version_count);
  return status.ok() ? validate_ids(table, ids) : status;
}

Status make_table_dropped_status(const TableContext& table) {
  return {ErrorCode::kNotFound, fmt::format("table '{}' was dropped", table.spec.name)};
}

void RepeatIndex::ArrayDeleter::operator()(uint32_t* values) const { std::free(values); }

RepeatIndex::Array RepeatIndex::allocate_zeros(size_t count) {
  Array values(static_cast<uint32_t*>(std::calloc(count, sizeof(uint32_t))));
  if (!values) throw std::bad_alloc();
  return values;
}

void RepeatIndex::add_ids(std::span<const int64_t> ids, size_t first_index, size_t end_index) {
  const size_t mask = std::bit_ceil(ids.size() * 2) - 1;
  if (first_index == 0) buckets_ = allocate_zeros(mask + 1);
  uint32_t* const buckets = buckets_.get();
  for (auto index = static_cast<uint32_t>(first_index); index < end_index; ++index) {
    size_t bucket = mix_bits(static_cast<uint64_t>(ids[index])) & mask;
    while (buckets[bucket] != 0 && ids[buckets[bucket] - 1] != ids[index]) bucket = (bucket + 1) & mask;
    if (buckets[bucket] == 0) {
      buckets[bucket] = index + 1;
      continue;
    }
    if (!links_) links_ = allocate_zeros(ids.size());
    uint32_t& first_link = links_.get()[buckets[bucket] - 1];
    links_.get()[index] = first_link | kRepeatFlag;
    first_link = index;
  }
  if (end_index == ids.size()) buckets_.reset();
}

}  // namespace batchstore::client
