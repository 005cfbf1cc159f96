// Decides which incarnation of its table each handle of one client names in its writes. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "placement/table_spec.h"

namespace batchstore::client {

// The ticks of IncarnationRegistry::advance_clock before and after a read of the catalog.
struct ReadInterval {
  uint64_t start_tick = 0;
  uint64_t end_tick = 0;
};

// A handle shares its own with the handles of the optimizer states that were opened through it. Only the
// registry accesses it.
struct HandleIncarnation {
  uint64_t creation_id = 0;
  uint64_t incarnation = 0;
  ReadInterval interval;  // By default, before all reads.
};

// A handle names the incarnation of the later read: its own, or the one that its client has accepted. The
// greater one would be wrong after a cold copy has been put back, so it only orders reads that overlap.
class IncarnationRegistry {
 public:
  uint64_t get_incarnation(const HandleIncarnation& handle) const;
  void update_incarnation(HandleIncarnation& handle, const HandleIncarnation& value);

  uint64_t advance_clock() { return ++clock_; }
  // Applies to all handles of `tables`, also to those that are opened later with a given incarnation.
  // `start_tick` is from before `tables` were requested.
  void accept_incarnations(std::span<const TableSpec> tables, uint64_t start_tick);

 private:
  std::atomic<uint64_t> clock_ = 0;
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, HandleIncarnation> accepted_;  // By creation id.
};

}  // namespace batchstore::client
