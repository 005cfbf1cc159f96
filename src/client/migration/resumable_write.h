// Tracks which rows of a write call have been written, so that the others can follow a table that has moved.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/client_core.h"

namespace batchstore::client {

class ResumableWrite {
 public:
  struct Rows {
    std::span<const int64_t> ids;
    Bytes inputs;
    std::span<uint64_t> versions;  // Only the constructor's may be empty. Its elements must be 0.
  };

  // The spans must outlive the object.
  explicit ResumableWrite(const Rows& rows) : rows_(rows) {}

  // Calls `start_write` for the rows that no earlier attempt has written. That one must have ended without
  // kOutcomeUnknown. The object must outlive the attempt.
  CallId start_attempt(absl::FunctionRef<CallId(const Rows&, StatusCallback)> start_write,
                       StatusCallback on_complete);

 private:
  Rows rows_;
  std::vector<uint64_t> own_versions_;
};

}  // namespace batchstore::client
