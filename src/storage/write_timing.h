// When a store writes the changes that nobody waits for.
#pragma once

#include "io/runtime.h"

namespace batchstore::storage {

// The longest time for which a change that nobody syncs waits for a write that it can share.
inline constexpr Duration kIdleWriteDelay = std::chrono::seconds(5);

// Returns a factor from 0.5 to 1.5. All servers get their first write together, and their logs grow at one
// rate. If they share a host, simultaneous flushes or checkpoints would delay its reads and syncs by seconds.
inline double draw_stagger_factor(Runtime& runtime) {
  return 0.5 + static_cast<double>(runtime.generate_random() % 1024 + 1) / 1024;
}

}  // namespace batchstore::storage
