// Finds the unit that a block device writes without rewriting its neighbors.
#pragma once

#include <filesystem>

#include "storage/file_system.h"

namespace batchstore::storage {

inline constexpr size_t kMinSectorBytes = 512;

// A device with small logical sectors rewrites a whole physical sector for each, and a power loss may destroy
// all of it. Returns 512 only if `direct_io_alignment` and the physical sector are that small, and otherwise
// kBlockBytes. `device_directory` is the device's or partition's directory in sysfs, and need not exist.
size_t choose_sector_bytes(size_t direct_io_alignment, const std::filesystem::path& device_directory);

}  // namespace batchstore::storage
