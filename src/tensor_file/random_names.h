// Hides the digits of hashes and UUIDs in paths, so that they do not pass for shard numbers.
#pragma once

#include <string>
#include <vector>

namespace batchstore {

// Returns `paths` without the digits of each word that is a hexadecimal name in all of them. Different
// directories stay different. So do file names, unless a number remains in them.
std::vector<std::string> mask_random_names(std::vector<std::string> paths);

}  // namespace batchstore
