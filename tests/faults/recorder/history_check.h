// Checks a history file against the promises about rows.
#pragma once

#include <absl/status/statusor.h>

#include <istream>

namespace batchstore::history {

// Returns the number of row operations, if every read returned valid bytes, every row is linearizable, and
// every row was read after all writes to it had ended. Otherwise the error names the operations at fault.
absl::StatusOr<size_t> check_history(std::istream& input);

}  // namespace batchstore::history
