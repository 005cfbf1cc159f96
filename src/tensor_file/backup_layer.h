// Reads one section of all parts of one backup as a sequence of verified rows.
#pragma once

#include "tensor_file/backup_format.h"
#include "tensor_file/shard_set.h"

namespace batchstore {

struct BackupFile {
  std::filesystem::path path;
  BackupHeader header;
};

// Thread-safe after open_files.
class BackupLayer {
 public:
  // `parts` are complete and in order.
  absl::Status open_files(std::span<const BackupFile> parts, size_t section_index);
  void limit_open_files(size_t file_count) {
    rows_.limit_open_files(file_count / 2);
    keys_.limit_open_files(file_count / 2);
  }

  uint64_t get_row_count() const { return end_indexes_.back(); }
  // Fills `row` with the row at `index`, and returns its id.
  absl::StatusOr<uint64_t> read_row(uint64_t index, MutableBytes row);
  // Fills `row` with the row `id`. Returns false, and leaves `row` unspecified, if the layer has none.
  absl::StatusOr<bool> find_row(uint64_t id, MutableBytes row);

 private:
  absl::StatusOr<BackupKey> read_key(uint64_t index);
  absl::Status sort_keys();
  absl::StatusOr<bool> find_keyed_row(uint64_t key, MutableBytes row);
  absl::Status describe_corruption(uint64_t index, uint64_t id) const;

  uint64_t table_row_count_ = 0;
  uint64_t section_hash_ = 0;
  bool is_keyed_ = false;
  // A keyed table's rows are in no order, so this has each key with its index, ascending.
  std::vector<std::pair<uint64_t, uint64_t>> sorted_keys_;
  std::vector<std::filesystem::path> paths_;  // By part, like end_indexes_.
  std::vector<uint64_t> end_indexes_;
  ShardSet rows_;
  ShardSet keys_;
};

}  // namespace batchstore
