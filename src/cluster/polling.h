// Bounded waits that SIGINT and SIGTERM can cancel.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "common/types.h"

namespace batchstore {

// From now on, SIGINT and SIGTERM cancel wait_until instead of ending the process, so that it can clean up.
void cancel_waits_on_signal();
bool is_wait_cancelled();

// Calls `check` at growing intervals until it returns anything but Unavailable, and returns that result.
// After `timeout` it returns DeadlineExceeded with the last message of `check`.
absl::Status wait_until(Duration timeout, absl::FunctionRef<absl::Status()> check);

}  // namespace batchstore
