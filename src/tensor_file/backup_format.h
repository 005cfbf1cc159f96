// A backup file: a table's options, rows and optimizer states, as .safetensors. See docs/formats/backup.md.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <vector>

#include "batchstore/optimizer.h"
#include "common/types.h"

namespace batchstore {

inline constexpr const char* kBackupMetadataKey = "batchstore_backup";
inline constexpr const char* kWriteTimesTensorName = "write_times";
inline constexpr const char* kDeletedKeysTensorName = "deleted_keys";

// The rows of the table, or of one optimizer state.
struct BackupSection {
  OptimizerKind optimizer = OptimizerKind::kSgd;  // kSgd, which has no state, stands for the table's rows.
  bool is_incremental = false;  // A row that it lacks is as in the base, instead of unwritten.
  uint64_t row_count = 0;       // In this file.
  uint64_t checksum_sum = 0;    // Identifies the content.
};

struct BackupHeader {
  TableOptions options;
  uint64_t creation_id = 0;       // Of the exported snapshot or table.
  uint64_t base_creation_id = 0;  // Of the snapshot that an incremental backup follows; 0 in a full one.
  ImportPart part;
  std::vector<BackupSection> sections;  // In ascending order of `optimizer`.
  uint64_t deleted_key_count = 0;       // Of a keyed table, since the base.
  uint64_t key_checksum_sum = 0;        // Of compute_key_checksum, over the rows and the deleted keys.

  bool is_keyed() const { return options.key_type == KeyType::kUint64; }
};

// One row of a section's keys tensor.
struct BackupKey {
  uint64_t id = 0;
  uint64_t checksum = 0;
};

std::string get_rows_tensor_name(OptimizerKind optimizer);
std::string get_keys_tensor_name(OptimizerKind optimizer);
TableOptions get_section_options(const TableOptions& table, OptimizerKind optimizer);

// The result's size depends only on the number of sections, so it can be rewritten in place.
std::string format_backup_header(const BackupHeader& header);
// Parses the value of kBackupMetadataKey.
absl::StatusOr<BackupHeader> parse_backup_metadata(std::string_view text);

// Equal for all parts of one table's backup.
uint64_t hash_backup_table(const BackupHeader& header);
// `section_hash` is hash_backup_table() plus the section's index.
uint64_t compute_row_checksum(uint64_t section_hash, uint64_t id, Bytes row);
// A deleted key has no `write_time`.
uint64_t compute_key_checksum(uint64_t table_hash, int64_t key, std::optional<int64_t> write_time);

// Returns the first of `total_count` items that belongs to part `index` of `part_count`.
constexpr uint64_t get_part_start(uint64_t total_count, uint32_t index, uint32_t part_count) {
  return total_count * index / part_count;
}

}  // namespace batchstore
