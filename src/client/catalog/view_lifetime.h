// Orders writes and restores. See docs/snapshots.md.
#pragma once

#include "common/types.h"

namespace batchstore::client {

// A write names the catalog of a view that was requested at most this long before the call's start, and a
// restore returns only after all views from before it have expired. A wrong clock can fail a write, but
// cannot apply one.
inline constexpr Duration kViewLifetime = std::chrono::seconds(1);

// A write names no catalog that its client learned of more than this long after the call, and a restore
// changes the catalog only this long after its own call. So a restore ends the writes that were called before
// it.
inline constexpr Duration kMaxViewDelay = std::chrono::milliseconds(500);

}  // namespace batchstore::client
