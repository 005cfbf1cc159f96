// The order of an import's files. Shells sort part-10 before part-2, and directory listings are unsorted.
#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <vector>

namespace batchstore {

enum class ShardOrder : uint8_t {
  kChecked,  // As given, but an error if the numbers in the paths descend.
  kNumeric,  // Sorted by path, with each run of digits compared as a number.
  kGiven,    // Also accepts a gap or a repeat in those numbers; see check_shard_numbers.
};

absl::Status apply_shard_order(ShardOrder order, std::vector<std::filesystem::path>& paths);

}  // namespace batchstore
