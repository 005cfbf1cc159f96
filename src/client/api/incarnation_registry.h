// Decides which incarnation of its table each handle of one client names in its writes. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "placement/table_spec.h"

namespace batchstore::client {

// A handle shares its own with the handles of the optimizer states that were opened through it. Only the
// registry accesses it.
struct HandleIncarnation {
  uint64_t creation_id = 0;
  uint64_t incarnation = 0;
  uint64_t acceptance_count = 0;  // The registry's, before the catalog with `incarnation` was requested.
};

// A handle names the incarnation that its client has accepted, unless it has read its own from a later
// catalog. The greater one would be wrong after a cold copy has been put back.
class IncarnationRegistry {
 public:
  uint64_t get_incarnation(const HandleIncarnation& handle) const;
  void set_incarnation(HandleIncarnation& handle, const HandleIncarnation& value);

  uint64_t get_acceptance_count() const;
  // Applies to all handles of `tables`, also to those that are opened later with a given incarnation.
  void accept_incarnations(std::span<const TableSpec> tables);

 private:
  mutable std::mutex mutex_;
  uint64_t acceptance_count_ = 0;
  absl::flat_hash_map<uint64_t, HandleIncarnation> accepted_;  // By creation id.
};

}  // namespace batchstore::client
