#include "tensor_file/backup_reader.h"

#include <algorithm>

#include "io/open_file_limit.h"

namespace batchstore {
namespace {

// The parts of each backup, by BackupHeader::base_creation_id.
using BackupsByBase = std::map<uint64_t, std::vector<BackupFile>>;

absl::StatusOr<TensorReader> open_rows_tensor(const std::filesystem::path& path, OptimizerKind optimizer) {
  return TensorReader::open_matrix(path, {get_rows_tensor_name(optimizer)});
}

absl::StatusOr<BackupHeader> read_backup_header(const std::filesystem::path& path) {
  BATCHSTORE_ASSIGN_OR_RETURN(const TensorReader file, open_rows_tensor(path, OptimizerKind::kSgd));
  absl::StatusOr<BackupHeader> header = parse_backup_metadata(file.get_layout().backup_metadata);
  if (!header.ok()) return add_error_context(path.string(), header.status());
  for (const BackupSection& section : header->sections) {
    BATCHSTORE_ASSIGN_OR_RETURN(const TensorReader rows, open_rows_tensor(path, section.optimizer));
    BATCHSTORE_ASSIGN_OR_RETURN(
        const TensorReader keys,
        TensorReader::open_matrix(path, {get_keys_tensor_name(section.optimizer), DataType::kInt64}));
    const TableOptions options = get_section_options(header->options, section.optimizer);
    using Shape = std::vector<uint64_t>;
    if (rows.get_layout().shape != Shape{section.row_count, options.dimension} ||
        rows.get_layout().element.data_type != options.data_type ||
        keys.get_layout().shape != Shape{section.row_count, 2}) {
      return make_invalid_argument("{}: the backup's tensors do not match its metadata", path.string());
    }
  }
  return header;
}

absl::StatusOr<BackupsByBase> group_backup_files(std::span<const std::filesystem::path> paths) {
  BackupsByBase backups;
  for (const std::filesystem::path& path : paths) {
    BATCHSTORE_ASSIGN_OR_RETURN(const BackupHeader header, read_backup_header(path));
    std::vector<BackupFile>& parts = backups[header.base_creation_id];
    for (const BackupFile& other : parts) {
      if (hash_backup_table(header) != hash_backup_table(other.header)) {
        return make_invalid_argument(
            "{} and {} belong to different backups: their tables, snapshots or part counts differ",
            other.path.string(), path.string());
      }
      if (header.part.index == other.header.part.index) {
        return make_invalid_argument("{} and {} are both part {}/{}", other.path.string(), path.string(),
                                     header.part.index, header.part.count);
      }
    }
    parts.push_back({path, header});
  }
  return backups;
}

absl::Status sort_parts(std::vector<BackupFile>& parts) {
  std::ranges::sort(parts, {}, [](const BackupFile& file) { return file.header.part.index; });
  const uint32_t part_count = parts.front().header.part.count;
  for (uint32_t index = 0; index < part_count; ++index) {
    if (index < parts.size() && parts[index].header.part.index == index) continue;
    return make_invalid_argument("{}: the file of the backup's part {}/{} is missing; pass all its files",
                                 parts.front().path.string(), index, part_count);
  }
  return absl::OkStatus();
}

absl::Status add_backup(std::span<const BackupFile> parts, Backup& backup) {
  const BackupHeader& header = parts.front().header;
  backup.options = header.options;
  backup.content_hash += hash_backup_table(header) + header.key_checksum_sum;
  if (header.is_keyed()) BATCHSTORE_RETURN_IF_ERROR(backup.keys.apply_file(parts.front()));
  auto earlier_sections = std::exchange(backup.sections, {});
  for (size_t index = 0; index < header.sections.size(); ++index) {
    const BackupSection& section = header.sections[index];
    if (section.is_incremental &&
        !backup.sections.insert(earlier_sections.extract(section.optimizer)).inserted) {
      return make_invalid_argument("{}: the preceding backup has no tensor {}", parts.front().path.string(),
                                   get_rows_tensor_name(section.optimizer));
    }
    BATCHSTORE_RETURN_IF_ERROR(backup.sections[section.optimizer].add_layer(parts, index));
    for (const BackupFile& part : parts) backup.content_hash += part.header.sections[index].checksum_sum;
  }
  return absl::OkStatus();
}

}  // namespace

bool is_backup_file(const std::filesystem::path& path) {
  const absl::StatusOr<TensorReader> rows = open_rows_tensor(path, OptimizerKind::kSgd);
  return rows.ok() && !rows->get_layout().backup_metadata.empty();
}

absl::Status open_backup_files(std::span<const std::filesystem::path> paths, Backup& backup) {
  BATCHSTORE_ASSIGN_OR_RETURN(BackupsByBase backups, group_backup_files(paths));
  uint64_t creation_id = 0;
  while (auto parts = backups.extract(creation_id)) {
    BATCHSTORE_RETURN_IF_ERROR(sort_parts(parts.mapped()));
    BATCHSTORE_RETURN_IF_ERROR(add_backup(parts.mapped(), backup));
    creation_id = parts.mapped().front().header.creation_id;
  }
  // The other half is for the connections and the caller.
  for (auto& [optimizer, rows] : backup.sections)
    rows.limit_open_files(raise_open_file_limit() / 2 / backup.sections.size());
  if (backups.empty()) return absl::OkStatus();
  return make_invalid_argument(
      "{} is an incremental backup whose base is missing; pass the full backup of a snapshot and every "
      "incremental one since that snapshot",
      backups.begin()->second.front().path.string());
}

absl::Status BackupRows::add_layer(std::span<const BackupFile> parts, size_t section_index) {
  const BackupHeader& header = parts.front().header;
  row_bytes_ = get_row_bytes(get_section_options(header.options, header.sections[section_index].optimizer));
  return layers_.emplace_front().open_files(parts, section_index);
}

void BackupRows::limit_open_files(size_t file_count) {
  for (BackupLayer& layer : layers_) layer.limit_open_files(file_count / layers_.size());
}

uint64_t BackupRows::count_entries() const {
  uint64_t entry_count = 0;
  for (const BackupLayer& layer : layers_) entry_count += layer.get_row_count();
  return entry_count;
}

absl::StatusOr<uint64_t> BackupRows::read_id(uint64_t index) {
  auto layer = layers_.begin();
  for (; index >= layer->get_row_count(); ++layer) index -= layer->get_row_count();
  Buffer row(row_bytes_);
  return layer->read_row(index, row);
}

absl::StatusOr<bool> BackupRows::find_row(uint64_t id, MutableBytes row) {
  for (BackupLayer& layer : layers_) {
    BATCHSTORE_ASSIGN_OR_RETURN(const bool is_found, layer.find_row(id, row));
    if (is_found) return true;
  }
  return false;
}

}  // namespace batchstore
