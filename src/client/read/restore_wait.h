// Limits how long lookups wait for a restore that only some groups have switched to. See docs/snapshots.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/types.h"
#include "protocol/generation_range.h"

namespace batchstore::client {

class RestoreWait {
 public:
  // For an attempt from `start_time` whose plans have the empty intersection `conflict`. Returns whether an
  // attempt had the same conflict `timeout` before this one started, so that repeating it is futile.
  bool has_expired(const GenerationRange& conflict, Duration start_time, Duration now, Duration timeout) {
    if (conflicts_.size() > kMaxConflictCount) conflicts_.clear();
    const Duration first_time = conflicts_.try_emplace(conflict.first, now).first->second;
    return start_time >= first_time + timeout;
  }

 private:
  static constexpr size_t kMaxConflictCount = 4096;

  absl::flat_hash_map<uint64_t, Duration> conflicts_;  // When each restore's generation first caused one.
};

}  // namespace batchstore::client
