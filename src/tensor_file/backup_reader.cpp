#include "tensor_file/backup_reader.h"

#include <algorithm>

namespace batchstore {
namespace {

absl::StatusOr<BackupHeader> read_backup_header(const std::filesystem::path& path) {
  BATCHSTORE_ASSIGN_OR_RETURN(const TensorReader rows, TensorReader::open_matrix(path, {kBackupRowsTensor}));
  BATCHSTORE_ASSIGN_OR_RETURN(const TensorReader keys,
                              TensorReader::open_matrix(path, {kBackupKeysTensor, DataType::kInt64}));
  absl::StatusOr<BackupHeader> header = parse_backup_metadata(rows.get_layout().backup_metadata);
  if (!header.ok()) return add_error_context(path.string(), header.status());
  using Shape = std::vector<uint64_t>;
  if (rows.get_layout().shape == Shape{header->written_row_count, header->options.dimension} &&
      rows.get_layout().element.data_type == header->options.data_type &&
      keys.get_layout().shape == Shape{header->written_row_count, 2}) {
    return header;
  }
  return make_invalid_argument("{}: the backup's tensors do not match its metadata", path.string());
}

}  // namespace

bool is_backup_file(const std::filesystem::path& path) {
  const absl::StatusOr<TensorReader> rows = TensorReader::open_matrix(path, {kBackupRowsTensor});
  return rows.ok() && !rows->get_layout().backup_metadata.empty();
}

absl::Status BackupReader::open_files(std::span<const std::filesystem::path> paths) {
  BATCHSTORE_ASSIGN_OR_RETURN(const BackupHeader first, read_backup_header(paths.front()));
  options_ = first.options;
  content_hash_ = table_hash_ = hash_backup_table(first);
  paths_.resize(first.part.count);
  end_indexes_.resize(first.part.count);
  for (const std::filesystem::path& path : paths) {
    BATCHSTORE_ASSIGN_OR_RETURN(const BackupHeader header, read_backup_header(path));
    if (header.part.count != first.part.count || hash_backup_table(header) != table_hash_) {
      return make_invalid_argument(
          "{} and {} belong to different backups: their tables, options or part counts differ",
          paths.front().string(), path.string());
    }
    if (const auto other = std::exchange(paths_[header.part.index], path); !other.empty()) {
      return make_invalid_argument("{} and {} are both part {}/{}", other.string(), path.string(),
                                   header.part.index, header.part.count);
    }
    for (uint64_t& end_index : std::span(end_indexes_).subspan(header.part.index)) {
      end_index += header.written_row_count;
    }
    content_hash_ += header.checksum_sum;
  }
  if (const auto missing = std::ranges::find(paths_, std::filesystem::path()); missing != paths_.end()) {
    return make_invalid_argument("the file of the backup's part {}/{} is missing; pass all its files",
                                 missing - paths_.begin(), paths_.size());
  }
  if (get_written_row_count() == 0) return absl::OkStatus();
  BATCHSTORE_RETURN_IF_ERROR(rows_.open_shards(paths_, {kBackupRowsTensor}, ShardOrder::kGiven));
  return keys_.open_shards(paths_, {kBackupKeysTensor}, ShardOrder::kGiven);
}

absl::StatusOr<uint64_t> BackupReader::read_row(uint64_t index, MutableBytes row) {
  BackupKey key;
  BATCHSTORE_RETURN_IF_ERROR(keys_.read_row(index, std::as_writable_bytes(std::span(&key, 1))));
  BATCHSTORE_RETURN_IF_ERROR(rows_.read_row(index, row));
  const bool has_valid_id =
      get_written_row_count() == options_.row_count ? key.id == index : key.id < options_.row_count;
  if (has_valid_id && key.checksum == compute_row_checksum(table_hash_, key.id, row)) return key.id;
  const auto part = static_cast<size_t>(std::ranges::upper_bound(end_indexes_, index) - end_indexes_.begin());
  return make_invalid_argument("{}: the file is corrupt: row {} has a wrong id or checksum",
                               paths_[part].string(), key.id);
}

}  // namespace batchstore
