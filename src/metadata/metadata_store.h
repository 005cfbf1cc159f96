// A linearizable key-value store with compare-and-swap. etcd and the simulator implement it.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include <string>

#include "common/types.h"

namespace batchstore {

struct MetadataEntry {
  Buffer value;
  int64_t revision = 0;  // 0 if the key does not exist.
};

// Keys are relative to the cluster's prefix. Each callback runs once, on the runtime's thread, within a
// bounded time, and never inside the call or after the store is destroyed.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  virtual void read_key(const std::string& key,
                        absl::AnyInvocable<void(absl::StatusOr<MetadataEntry>)> on_result) = 0;

  // Stores `value` if the key's revision is `expected_revision`, and yields the new revision. Aborted
  // means that the revision differed. After any other error the swap may have happened, or may still.
  virtual void compare_and_swap(const std::string& key, int64_t expected_revision, Buffer value,
                                absl::AnyInvocable<void(absl::StatusOr<int64_t>)> on_result) = 0;
};

}  // namespace batchstore
