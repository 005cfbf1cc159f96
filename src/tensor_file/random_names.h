// Hides the digits of hashes, UUIDs and host names in paths, so that they do not pass for shard numbers.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace batchstore {

// A directory's only file may have a larger number that is no shard number.
inline constexpr uint64_t kMinTimestamp = 100'000;

// Returns `paths` without the digits of each word that is a random name in all of them. If one number ascends
// through all `paths`, that is each word in which they differ by more than numbers. Different directories
// stay different. So do file names, unless a number remains in them.
std::vector<std::string> mask_random_names(std::vector<std::string> paths);

}  // namespace batchstore
