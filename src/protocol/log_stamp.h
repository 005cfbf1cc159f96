// How far a server's log has advanced. See docs/protocol.md.
#pragma once

#include "common/types.h"

namespace batchstore {

// make_stamp(the epoch of the logged view, the count of the PREPARE records since that view). It never
// decreases for one server within a history, so a store with a lower stamp than an earlier one is old.
using LogStamp = TaggedInteger<struct LogStampTag>;

inline constexpr const char* kAdoptionAdvice =
    "put the current data directories back, or run `batchstore cluster adopt-copy` to go back in time and "
    "discard all later changes";

}  // namespace batchstore
