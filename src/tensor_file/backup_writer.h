// Writes one backup file in bounded memory.
#pragma once

#include "batchstore/client.h"
#include "tensor_file/backup_format.h"
#include "tensor_file/output_file.h"

namespace batchstore {

class BackupWriter {
 public:
  // The writer fills in each section's row_count and checksum_sum.
  explicit BackupWriter(BackupHeader header) : header_(std::move(header)) {}

  absl::Status open_file(const std::filesystem::path& path);
  // Skips the rows of version 0. Overwrites `rows`. `section_index` must not decrease.
  absl::Status append_rows(size_t section_index, std::span<const int64_t> ids, MutableBytes rows,
                           std::span<const uint64_t> versions);
  // Appends to the first section of a keyed table. Overwrites batch.rows.
  absl::Status append_batch(ScanBatch& batch);
  absl::Status commit_file();

 private:
  BackupHeader header_;
  OutputFile output_;
  // These are never committed: they are appended to the output after the last row.
  OutputFile keys_;
  OutputFile write_times_;
  OutputFile deleted_keys_;
};

}  // namespace batchstore
