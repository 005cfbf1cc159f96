#include "history_check.h"

#include <fmt/format.h>

#include <map>

#include "call_record.h"

namespace batchstore::history {
namespace {

// Follows the contract of Table: after a failed write, exactly the rows with a nonzero version were written,
// unless the code is kOutcomeUnknown.
Outcome get_outcome(const CallRecord& call, const RowRecord& row) {
  if (call.code == ErrorCode::kOk) return Outcome::kOk;
  if (call.kind == OperationKind::kRead) return Outcome::kRejected;
  if (row.version != 0) return Outcome::kOk;
  if (call.code == ErrorCode::kVersionMismatch) return Outcome::kVersionMismatch;
  return call.code == ErrorCode::kOutcomeUnknown ? Outcome::kUnknown : Outcome::kRejected;
}

RowOperation make_operation(const CallRecord& call, const RowRecord& row) {
  return {.kind = call.kind,
          .outcome = get_outcome(call, row),
          .start = Duration(call.start_ns),
          .end = Duration(call.end_ns),
          .version = row.version,
          .write_number = row.number,
          .value = {row.number, row.adds},
          .expected_version = call.expected_version,
          .client = call.client};
}

// Without such a read, the loss of the last write would go unnoticed.
bool has_final_read(std::span<const RowOperation> operations) {
  Duration last_write_end = Duration::min();
  Duration last_read_start = Duration::min();
  for (const RowOperation& operation : operations) {
    if (operation.kind != OperationKind::kRead) {
      last_write_end = std::max(last_write_end, operation.end);
    } else if (operation.outcome == Outcome::kOk) {
      last_read_start = std::max(last_read_start, operation.start);
    }
  }
  return last_read_start > last_write_end;
}

absl::Status make_row_error(bool is_imported, int64_t id, std::string_view cause) {
  return absl::DataLossError(
      fmt::format("row {} of the {} table: {}", id, is_imported ? "imported" : "created", cause));
}

}  // namespace

absl::StatusOr<size_t> check_history(std::istream& input) {
  std::map<std::pair<bool, int64_t>, std::vector<RowOperation>> row_operations;
  for (std::string line; std::getline(input, line);) {
    const auto call = nlohmann::json::parse(line).get<CallRecord>();
    for (const RowRecord& row : call.rows) {
      if (!row.is_valid) return make_row_error(call.is_imported, row.id, "a read returned wrong bytes");
      row_operations[{call.is_imported, row.id}].push_back(make_operation(call, row));
    }
  }
  if (row_operations.empty()) return absl::InvalidArgumentError("the history is empty");
  size_t operation_count = 0;
  for (const auto& [key, operations] : row_operations) {
    const auto [is_imported, id] = key;
    const absl::Status status = check_row_history(is_imported ? kImportedVersion : Version{}, operations);
    if (!status.ok()) return make_row_error(is_imported, id, std::string(status.message()));
    if (!has_final_read(operations)) return make_row_error(is_imported, id, "no read follows the last write");
    operation_count += operations.size();
  }
  return operation_count;
}

}  // namespace batchstore::history
