// The history file: one JSON line per client call, with what was sent and what came back.
#pragma once

#include <nlohmann/json.hpp>

#include "batchstore/error.h"
#include "history/row_history.h"

namespace batchstore {

NLOHMANN_JSON_SERIALIZE_ENUM(ErrorCode, {{ErrorCode::kInvalidArgument, "invalid_argument"},
                                         {ErrorCode::kOk, "ok"},
                                         {ErrorCode::kNotFound, "not_found"},
                                         {ErrorCode::kAlreadyExists, "already_exists"},
                                         {ErrorCode::kPermissionDenied, "permission_denied"},
                                         {ErrorCode::kBusy, "busy"},
                                         {ErrorCode::kTimeout, "timeout"},
                                         {ErrorCode::kUnavailable, "unavailable"},
                                         {ErrorCode::kOutcomeUnknown, "outcome_unknown"},
                                         {ErrorCode::kVersionMismatch, "version_mismatch"},
                                         {ErrorCode::kUnwrittenRow, "unwritten_row"},
                                         {ErrorCode::kCancelled, "cancelled"},
                                         {ErrorCode::kNonFinite, "non_finite"},
                                         {ErrorCode::kStaleHandle, "stale_handle"},
                                         {ErrorCode::kDiskFull, "disk_full"}})

namespace history {

NLOHMANN_JSON_SERIALIZE_ENUM(OperationKind, {{OperationKind::kRead, "get"},
                                             {OperationKind::kPut, "put"},
                                             {OperationKind::kAdd, "add"},
                                             {OperationKind::kCompareAndSet, "compare_and_set"}})

struct RowRecord {
  int64_t id = 0;
  uint64_t version = 0;
  // The number of this write, or for a read the put that the content came from.
  WriteNumber number = 0;
  std::vector<WriteNumber> adds;  // Reads only.
  bool is_valid = true;           // False if no sequence of writes produces the bytes that were read.
  bool operator==(const RowRecord&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RowRecord, id, version, number, adds, is_valid)

struct CallRecord {
  uint32_t client = 0;
  OperationKind kind = OperationKind::kRead;
  bool is_imported = false;  // Selects one of the two tables.
  int64_t start_ns = 0;      // CLOCK_MONOTONIC.
  int64_t end_ns = 0;
  bool has_short_timeout = false;  // The call was meant to fail with some probability.
  uint64_t expected_version = 0;
  ErrorCode code = ErrorCode::kOk;
  std::string message;
  std::vector<RowRecord> rows;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CallRecord, client, kind, is_imported, start_ns, end_ns, has_short_timeout,
                                   expected_version, code, message, rows)

}  // namespace history
}  // namespace batchstore
