// Finds the decimal numbers in a path.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace batchstore {

// The views refer to the path, which is prefix + digits + suffix.
struct PathNumber {
  std::string_view prefix;
  std::string_view digits;
  std::string_view suffix;
  uint64_t value = 0;  // At most 2^63 - 1.
};

// Returns each run of digits, from left to right.
std::vector<PathNumber> list_path_numbers(std::string_view path);

}  // namespace batchstore
