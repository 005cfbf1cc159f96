#include "client/keyed/keyed_call.h"

#include <fmt/core.h>

namespace batchstore::client {

size_t KeyedCall::get_slice_size(const TableContext& table) {
  constexpr size_t kMaxSliceBytes = size_t{32} << 20U;
  constexpr size_t kMaxSliceKeys = 65536;
  return std::min(kMaxSliceBytes / table.row_bytes, kMaxSliceKeys);
}

Status KeyedCall::make_table_full_status(const TableSpec& table, uint64_t key) {
  return {
      ErrorCode::kTableFull,
      fmt::format("table '{}' has no room for key {}, because it has outgrown its expected key count of {}; "
                  "resize it to above its key count, or delete rows",
                  table.name, key, table.expected_key_count)};
}

Status KeyedCall::make_missing_key_status(const TableSpec& table, uint64_t key) {
  return {ErrorCode::kUnwrittenRow, fmt::format("key {} of table '{}' does not exist", key, table.name)};
}

void KeyedCall::start_subcall(absl::FunctionRef<CallId(StatusCallback)> start, StatusCallback on_result) {
  const uint64_t number = next_subcall_number_++;
  const CallId subcall = start([this, number, on_result = std::move(on_result)](Status status) mutable {
    subcalls_.erase(number);
    on_result(std::move(status));
  });
  subcalls_.emplace(number, subcall);
}

void KeyedCall::stop() {
  while (has_subcalls()) context_.core.cancel_call(subcalls_.begin()->second);
}

}  // namespace batchstore::client
