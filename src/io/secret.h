// Symmetric keys of 256 bits.
#pragma once

#include <array>
#include <cstdint>

#include "common/types.h"

namespace batchstore {

struct Secret {
  std::array<uint8_t, 32> bytes{};
  bool operator==(const Secret& other) const;  // Takes constant time.
};

// Draws a secret from the operating system's random number generator.
Secret generate_secret();

// Returns the HMAC-SHA-256 of `message` under `key`.
Secret compute_hmac(const Secret& key, Bytes message);

}  // namespace batchstore
