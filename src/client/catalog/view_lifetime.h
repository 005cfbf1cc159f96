// Orders writes and restores. See docs/snapshots.md.
#pragma once

#include "common/types.h"

namespace batchstore::client {

// A write names the catalog of a view that was requested at most this long before the call's start, and a
// restore returns only after all views from before it have expired. A wrong clock can fail a write, but
// cannot apply one.
inline constexpr Duration kViewLifetime = std::chrono::seconds(1);

// A write names no catalog with a restore that may have begun more than this long after the write's call, and
// a restore begins only this long after its own call. So it ends the writes that were called before it.
inline constexpr Duration kMaxViewDelay = std::chrono::milliseconds(500);

}  // namespace batchstore::client
