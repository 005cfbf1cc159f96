#include "client/row_ids.h"

#include <fmt/core.h>

#include <cstdlib>
#include <numeric>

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

RepeatIndex::RepeatIndex(std::span<const int64_t> ids) {
  start_indexing(ids.size());
  for (uint32_t index = 0; index < ids.size(); ++index) add_id(ids, index);
  finish_indexing();
}

void RepeatIndex::start_indexing(size_t id_count) {
  bucket_count_ = id_count * kBucketsPerId + 1;
  buckets_ = allocate_zeros(bucket_count_);
}

void RepeatIndex::link_repeat(size_t id_count, uint32_t first_index, uint32_t index) {
  if (!links_) links_ = allocate_zeros(id_count);
  uint32_t& first_link = links_.get()[first_index];
  links_.get()[index] = first_link | kRepeatFlag;
  first_link = index;
}

size_t select_share(std::span<const int64_t> ids, size_t first_index, LookupShare share,
                    std::span<uint32_t> indexes) {
  if (share.count == 1) {
    std::iota(indexes.begin(), indexes.end(), static_cast<uint32_t>(first_index));
    return indexes.size();
  }
  size_t count = 0;
  for (size_t index = first_index; index < first_index + indexes.size(); ++index) {
    indexes[count] = static_cast<uint32_t>(index);
    count +=
        scale_id_hash(ids[index], share.count) == share.index ? 1 : 0;  // A branch would be unpredictable.
  }
  return count;
}

}  // namespace batchstore::client
