// Switches of a benchmark, which all processes read from the file that BATCHSTORE_VARIANT_FILE names.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>

namespace batchstore {

enum Variant : uint32_t {
  kUsesSendmmsg = 1,
  kUsesIoUring = 2,
  kUsesSseForSmallBodies = 4,
  kUsesAvx2 = 8,
  kUsesOpenssl = 16,
  kEncryptsOutOfPlace = 32,
  kDisablesDatagrams = 64,
  kDoublesDeferral = 128,
  kPrefetchesBuffers = 256,
};

inline bool is_variant_enabled(uint32_t variant) {
  static const auto* variants = static_cast<volatile uint32_t*>(
      mmap(nullptr, 4, PROT_READ, MAP_SHARED, open(getenv("BATCHSTORE_VARIANT_FILE"), O_RDONLY), 0));
  return (*variants & variant) != 0;
}

}  // namespace batchstore
