// Orders writes and restores. See docs/snapshots.md.
#pragma once

#include "common/types.h"

namespace batchstore::client {

// A write names the catalog of a view that was requested at most this long before the call's start, and a
// restore returns only after all views from before it have expired. A wrong clock can fail a write, but
// cannot apply one.
inline constexpr Duration kViewLifetime = std::chrono::seconds(1);

}  // namespace batchstore::client
