// Reads the files of one backup as one sequence of verified rows, in the order of their ids.
#pragma once

#include "tensor_file/backup_format.h"
#include "tensor_file/shard_set.h"

namespace batchstore {

bool is_backup_file(const std::filesystem::path& path);

class BackupReader {
 public:
  // Requires each part of the backup exactly once, in any order.
  absl::Status open_files(std::span<const std::filesystem::path> paths);

  const TableOptions& get_table_options() const { return options_; }
  uint64_t get_written_row_count() const { return end_indexes_.back(); }
  // Equal for copies of the same backup.
  uint64_t get_content_hash() const { return content_hash_; }

  // Fills `row` with the written row at `index`, and returns its id. Thread-safe.
  absl::StatusOr<uint64_t> read_row(uint64_t index, MutableBytes row);

 private:
  TableOptions options_;
  uint64_t table_hash_ = 0;
  uint64_t content_hash_ = 0;
  std::vector<std::filesystem::path> paths_;  // By part, like end_indexes_.
  std::vector<uint64_t> end_indexes_;
  ShardSet rows_;
  ShardSet keys_;
};

}  // namespace batchstore
