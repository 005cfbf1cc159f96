// What clients sent to one key of a keyed table and got back, and the check that it is linearizable.
#pragma once

#include "history/row_history.h"

namespace batchstore::history {

// A missing key has the default value.
struct KeyValue {
  RowValue row;
  WriteNumber state = 0;  // The last put of its optimizer state. These are numbered from 1.
};

struct KeyOperation {
  // kRestore returns to the value that the only kSnapshot has saved.
  enum class Kind : uint8_t { kRead, kReadState, kPut, kAdd, kPutState, kDelete, kSnapshot, kRestore };

  Kind kind = Kind::kRead;
  Outcome outcome = Outcome::kUnknown;
  Duration start{};
  Duration end{};
  WriteNumber write_number = 0;
  KeyValue value;  // A read sets its part.
};

// Versions do not order the rows that a key has had, so this searches, in a time that is exponential in the
// number of overlapping operations. The error names the first operation that no order can explain.
absl::Status check_key_history(std::span<const KeyOperation> operations);

}  // namespace batchstore::history
