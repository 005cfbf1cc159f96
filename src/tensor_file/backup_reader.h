// Reads a full backup and the incremental ones after it as one table with its optimizer states.
#pragma once

#include <map>

#include "tensor_file/backup_keys.h"

namespace batchstore {

bool is_backup_file(const std::filesystem::path& path);

// The written rows of a table or an optimizer state. Its methods for reading are thread-safe.
class BackupRows {
 public:
  // Adds one section of a backup, which must be newer than those added before.
  absl::Status add_layer(std::span<const BackupFile> parts, size_t section_index);
  // Divides `file_count` among the layers.
  void limit_open_files(size_t file_count);

  // An id has one entry in each layer that has its row.
  uint64_t count_entries() const;
  // Whether the oldest layer has every id below `row_count`.
  bool is_dense(uint64_t row_count) const { return layers_.back().get_row_count() == row_count; }
  // Verifies the entry at `index`, and returns its id.
  absl::StatusOr<uint64_t> read_id(uint64_t index);
  // Fills `row` with the newest content of `id`. Returns false if the row is unwritten.
  absl::StatusOr<bool> find_row(uint64_t id, MutableBytes row);

 private:
  std::deque<BackupLayer> layers_;  // Newest first.
  size_t row_bytes_ = 0;
};

struct Backup {
  BackupRows& get_rows() { return sections.at(OptimizerKind::kSgd); }
  bool is_keyed() const { return options.key_type == KeyType::kUint64; }
  // Whether Client::import_table can create exactly the written rows.
  bool is_importable() { return is_keyed() || get_rows().is_dense(options.row_count); }

  TableOptions options;
  uint64_t content_hash = 0;                     // Equal for copies of the same files.
  std::map<OptimizerKind, BackupRows> sections;  // By BackupSection::optimizer.
  BackupKeys keys;                               // Of a keyed table.
};

// Requires each part of each backup of one chain exactly once, in any order.
absl::Status open_backup_files(std::span<const std::filesystem::path> paths, Backup& backup);

}  // namespace batchstore
