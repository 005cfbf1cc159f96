#include "client/keyed/keyed_call.h"

#include <fmt/core.h>

namespace batchstore::client {

size_t KeyedCall::get_slice_size(const TableSpec& table) {
  constexpr size_t kMaxSliceBytes = size_t{32} << 20U;
  constexpr size_t kMaxSliceKeys = 65536;
  return std::min(kMaxSliceBytes / get_stored_row_bytes(table), kMaxSliceKeys);
}

Status KeyedCall::make_table_full_status(const TableSpec& table, uint64_t key) {
  return {
      ErrorCode::kTableFull,
      fmt::format("table '{}' has no room for key {}, because it has or had more keys than the expected {}; "
                  "resize it to at least {}, and to above its key count",
                  table.name, key, table.expected_key_count, get_min_extending_key_count(table))};
}

Status KeyedCall::make_missing_key_status(const TableSpec& table, uint64_t key) {
  return {ErrorCode::kUnwrittenRow, fmt::format("key {} of table '{}' does not exist", key, table.name)};
}

}  // namespace batchstore::client
