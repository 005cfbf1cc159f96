// A backup file: a table's options and written rows, as .safetensors. See docs/formats/backup.md.
#pragma once

#include <absl/status/statusor.h>

#include "batchstore/table_options.h"
#include "common/types.h"

namespace batchstore {

inline constexpr const char* kBackupRowsTensor = "rows";
inline constexpr const char* kBackupKeysTensor = "ids_and_checksums";
inline constexpr const char* kBackupMetadataKey = "batchstore_backup";

struct BackupHeader {
  TableOptions options;
  uint64_t creation_id = 0;  // Of the exported table.
  ImportPart part;
  uint64_t written_row_count = 0;  // In this file.
  uint64_t checksum_sum = 0;       // Identifies the file's content.
};

// One row of kBackupKeysTensor.
struct BackupKey {
  uint64_t id = 0;
  uint64_t checksum = 0;
};

// The result's size does not depend on `header`, so it can be rewritten in place.
std::string format_backup_header(const BackupHeader& header);
// Parses the value of kBackupMetadataKey.
absl::StatusOr<BackupHeader> parse_backup_metadata(std::string_view text);

// Equal for all parts of one table's backup.
uint64_t hash_backup_table(const BackupHeader& header);
uint64_t compute_row_checksum(uint64_t table_hash, uint64_t id, Bytes row);

// Returns the first of `total_count` items that belongs to part `index` of `part_count`.
constexpr uint64_t get_part_start(uint64_t total_count, uint32_t index, uint32_t part_count) {
  return total_count * index / part_count;
}

}  // namespace batchstore
