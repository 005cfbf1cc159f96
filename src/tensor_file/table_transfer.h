// Streams tables from and to tensor files in bounded memory. See docs/data.md.
// A file that is malformed, unreadable or unwritable gives ErrorCode::kInvalidArgument.
#pragma once

#include "batchstore/client.h"
#include "tensor_file/shard_order.h"
#include "tensor_file/tensor_reader.h"

namespace batchstore {

// Receives the rows transferred so far and their total. Returning false cancels the transfer, which then
// fails with ErrorCode::kCancelled. An import may call it on the client's I/O thread.
using ProgressCallback = std::function<bool(uint64_t row_count, uint64_t total_row_count)>;

struct ImportOptions {
  TensorSelection selection;
  std::optional<uint64_t> expected_row_count;  // Of all files together. Requires selection.dimension.
  ProgressCallback on_progress;                // Optional.
  ImportPart part;                             // Every part is given all files.
  ShardOrder order = ShardOrder::kChecked;
  IfExists if_exists = IfExists::kFail;
  std::string pool;  // As in Client::create_table.
  // A .npy file with one integer per row. If it is given, the table is keyed by those.
  std::filesystem::path keys_path;
  // The new table has its setting for unwritten rows, and if it is keyed at least its row_count.
  TableOptions table_options;
};

// Creates the table `name` from the matrix in `paths`, which may be templates; see open_shard_list. Every
// file is checked before anything is sent, and the table appears only when it is complete. The files of a
// full backup and the incremental ones after it, in any order, give the table that was exported.
Result<Table> import_files(const Client& client, const std::string& name,
                           std::span<const std::filesystem::path> paths, const ImportOptions& options = {});

struct ExportOptions {
  std::optional<FileFormat> format;  // Default: by the path's extension; .npy if it has none.
  std::string tensor_name;           // For .safetensors. Default: the table's name.
  std::filesystem::path ids_path;    // A .npy file of the ids to export, in order. Empty: all rows.
  ProgressCallback on_progress;      // Optional.
  bool is_written_only = false;  // Writes a backup: the table's options, and its written rows with their ids.
  ImportPart part;               // For a backup: the share of the ids that this file covers.
  std::string
      base_snapshot;  // For a backup: it has only the rows that changed since the snapshot of this name.
  // Whether a table that is no snapshot is read through a temporary one, which needs the administrator's
  // secret. The export fails if the cluster cannot take one.
  bool uses_snapshot = true;
};

// Replaces `path` atomically and durably. After a failure, `path` is unchanged.
Status export_table(const Table& table, const std::filesystem::path& path, const ExportOptions& options = {});

// Returns all integers of a .npy file as keys.
absl::StatusOr<std::vector<int64_t>> read_keys_file(const std::filesystem::path& path);

Status convert_file_status(const absl::Status& status);
// Keeps only the message of an error.
absl::Status convert_client_status(const Status& status);

}  // namespace batchstore
