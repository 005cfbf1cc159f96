// How full a server's disk is. See docs/storage.md.
#pragma once

#include <cstdint>

namespace batchstore {

enum class DiskState : uint8_t {
  kNormal,
  kLow,   // It will be full soon.
  kFull,  // It takes no further writes. It still serves reads and finishes the writes that it has received.
};

}  // namespace batchstore
