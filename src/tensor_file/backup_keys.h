// The keys that exist at the end of a chain of backups of a keyed table.
#pragma once

#include "tensor_file/backup_layer.h"

namespace batchstore {

class BackupKeys {
 public:
  // `file` must be newer than those applied before.
  absl::Status apply_file(const BackupFile& file);

  bool contains(uint64_t key) const { return std::ranges::binary_search(keys_, static_cast<int64_t>(key)); }
  std::span<const int64_t> get_keys() const { return keys_; }
  std::span<const int64_t> get_write_times() const { return write_times_; }

 private:
  std::vector<int64_t> keys_;  // Ascending.
  std::vector<int64_t> write_times_;
};

}  // namespace batchstore
