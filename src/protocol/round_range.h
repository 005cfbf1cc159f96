// Consecutive rounds of one server, and the two lanes in which reads wait for their tokens.
#pragma once

#include "common/types.h"

namespace batchstore {

struct RoundRange {
  Round first{};
  uint64_t count = 0;
  bool operator==(const RoundRange&) const = default;

  Round get_end() const { return first + count; }
};

// The reads of small lookups overtake those of bulk and background lookups, whatever their rounds.
enum class Lane : uint8_t { kSmall, kBulk };
// While both lanes have reads, the bulk lane gets one token in this many.
inline constexpr uint32_t kBulkShareDivisor = 4;

}  // namespace batchstore
