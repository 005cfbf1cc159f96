// The names of a store's files, without the suffix that StoreDirectory adds. A store ignores all other files.
#pragma once

#include <fmt/format.h>

#include <string>

namespace batchstore::storage {

inline constexpr const char* kCheckpointName = "checkpoint";
inline constexpr const char* kNextCheckpointName = "next-checkpoint";
// While this file exists, the store is being created or erased, and counts as empty.
inline constexpr const char* kIncompleteName = "incomplete";
inline constexpr const char* kReserveName = "reserve";
inline constexpr const char* kScrubPositionsName = "scrub-positions";
inline constexpr const char* kNextLogName = "next-log";
inline constexpr const char* kLogPrefix = "log-";
inline constexpr const char* kSymbolsPrefix = "symbols-";

// Set in the numbers of the segments that hold a table's packed space.
inline constexpr uint64_t kPackedSegmentFlag = uint64_t{1} << 63U;
// Likewise, for its extra space.
inline constexpr uint64_t kExtraSegmentFlag = uint64_t{1} << 62U;

inline std::string get_log_name(uint64_t generation) {
  return fmt::format("{}{}", kLogPrefix, generation % 2);
}

inline std::string get_table_prefix(uint64_t instance) {
  return fmt::format("{}{:016x}-", kSymbolsPrefix, instance);
}

inline std::string get_segment_name(uint64_t instance, uint64_t segment) {
  return fmt::format("{}{}{}{}", get_table_prefix(instance),
                     (segment & kPackedSegmentFlag) != 0 ? "packed" : "",
                     (segment & kExtraSegmentFlag) != 0 ? "extra" : "", segment % kExtraSegmentFlag);
}

}  // namespace batchstore::storage
