#pragma once

#include <cstdint>

namespace batchstore {

struct WireVersionRange {
  uint16_t oldest = 0;
  uint16_t newest = 0;
};

// A connection uses the newest version that both ends have. A field appended to a message needs no new
// version; any other change to the framing or to src/protocol does. See docs/formats/wire.md.
inline constexpr WireVersionRange kWireVersions{.oldest = 6, .newest = 6};

}  // namespace batchstore
