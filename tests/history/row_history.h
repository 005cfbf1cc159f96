// What clients sent to one row and got back, and the check that it is linearizable.
#pragma once

#include <absl/status/status.h>

#include <span>
#include <string>
#include <vector>

#include "common/types.h"

namespace batchstore::history {

// Puts and compare-and-sets of a row are numbered from 1, and separately its adds from 0.
using WriteNumber = uint32_t;

// A row's content, expressed as the writes that produced it; see row_codec.h.
struct RowValue {
  WriteNumber put = 0;            // The last put or compare-and-set; 0 is the initial content.
  std::vector<WriteNumber> adds;  // Applied since then. Sorted, with one element per application.
  bool operator==(const RowValue&) const = default;
};

enum class OperationKind : uint8_t { kRead, kPut, kAdd, kCompareAndSet };

enum class Outcome : uint8_t {
  kOk,
  kRejected,         // Certainly had no effect.
  kVersionMismatch,  // A compare-and-set that found another version.
  kUnknown,          // A write that takes effect at most once, at any time after `start`.
};

struct RowOperation {
  OperationKind kind = OperationKind::kRead;
  Outcome outcome = Outcome::kOk;
  // On one clock for all clients. An operation precedes another if its end is less than the other's start.
  Duration start{};
  Duration end{};
  Version version = 0;           // With kOk: the version read or written.
  WriteNumber write_number = 0;  // Writes only.
  RowValue value;                // Reads only.
  // Compare-and-set only: a version that an operation of the history returned, or one that never exists.
  Version expected_version = 0;
  uint32_t client = 0;  // For error messages.
};

// Returns OK if the operations can be ordered consistently with real time and with their versions, such that
// each read returns the result of the writes before it. Otherwise the error names the operations at fault.
// The versions fix the order, so there is no search: the time is O(n log n) plus the size of the values.
// Each kVersionMismatch is checked against the other operations, but not against other mismatches.
absl::Status check_row_history(Version initial_version, std::span<const RowOperation> operations);

std::string format_operation(const RowOperation& operation);

}  // namespace batchstore::history
