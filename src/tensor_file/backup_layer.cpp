#include "tensor_file/backup_layer.h"

#include <algorithm>

namespace batchstore {

absl::Status BackupLayer::open_files(std::span<const BackupFile> parts, size_t section_index) {
  const BackupHeader& header = parts.front().header;
  const OptimizerKind optimizer = header.sections[section_index].optimizer;
  table_row_count_ = header.options.row_count;
  section_hash_ = hash_backup_table(header) + section_index;
  is_keyed_ = header.is_keyed();
  uint64_t row_count = 0;
  for (const BackupFile& part : parts) {
    row_count += part.header.sections[section_index].row_count;
    paths_.push_back(part.path);
    end_indexes_.push_back(row_count);
  }
  if (row_count == 0) return absl::OkStatus();
  BATCHSTORE_RETURN_IF_ERROR(
      rows_.open_shards({paths_}, {{get_rows_tensor_name(optimizer)}, ShardOrder::kGiven}));
  BATCHSTORE_RETURN_IF_ERROR(
      keys_.open_shards({paths_}, {{get_keys_tensor_name(optimizer)}, ShardOrder::kGiven}));
  return is_keyed_ ? sort_keys() : absl::OkStatus();
}

absl::Status BackupLayer::sort_keys() {
  sorted_keys_.reserve(get_row_count());
  for (uint64_t index = 0; index < get_row_count(); ++index) {
    BATCHSTORE_ASSIGN_OR_RETURN(const BackupKey key, read_key(index));
    sorted_keys_.emplace_back(key.id, index);
  }
  std::ranges::sort(sorted_keys_);
  return absl::OkStatus();
}

// A restore verifies every key of the layer, so a corrupt one cannot hide a row unnoticed.
absl::StatusOr<bool> BackupLayer::find_keyed_row(uint64_t key, MutableBytes row) {
  const auto entry = std::ranges::lower_bound(sorted_keys_, std::pair(key, uint64_t{0}));
  if (entry == sorted_keys_.end() || entry->first != key) return false;
  BATCHSTORE_RETURN_IF_ERROR(read_row(entry->second, row).status());
  return true;
}

absl::StatusOr<BackupKey> BackupLayer::read_key(uint64_t index) {
  BackupKey key;
  BATCHSTORE_RETURN_IF_ERROR(keys_.read_row(index, std::as_writable_bytes(std::span(&key, 1))));
  return key;
}

absl::StatusOr<uint64_t> BackupLayer::read_row(uint64_t index, MutableBytes row) {
  BATCHSTORE_ASSIGN_OR_RETURN(const BackupKey key, read_key(index));
  BATCHSTORE_RETURN_IF_ERROR(rows_.read_row(index, row));
  const bool has_valid_id = get_row_count() == table_row_count_ ? key.id == index : key.id < table_row_count_;
  if ((is_keyed_ || has_valid_id) && key.checksum == compute_row_checksum(section_hash_, key.id, row))
    return key.id;
  return describe_corruption(index, key.id);
}

absl::StatusOr<bool> BackupLayer::find_row(uint64_t id, MutableBytes row) {
  if (is_keyed_) return find_keyed_row(id, row);
  const uint64_t row_count = get_row_count();
  uint64_t end_index = std::min(id, row_count);
  uint64_t index = row_count == table_row_count_ ? end_index : 0;
  while (index < end_index) {
    const uint64_t middle_index = (index + end_index) / 2;
    BATCHSTORE_ASSIGN_OR_RETURN(const BackupKey key, read_key(middle_index));
    if (key.id < id) {
      index = middle_index + 1;
    } else {
      end_index = middle_index;
    }
  }
  // The search used unverified ids. Only the verified rows on both sides prove that `id` is absent.
  if (index < row_count) {
    BATCHSTORE_ASSIGN_OR_RETURN(const uint64_t next_id, read_row(index, row));
    if (next_id == id) return true;
    if (next_id < id) return describe_corruption(index, next_id);
  }
  if (index > 0) BATCHSTORE_RETURN_IF_ERROR(read_row(index - 1, row).status());
  return false;
}

absl::Status BackupLayer::describe_corruption(uint64_t index, uint64_t id) const {
  const auto part = static_cast<size_t>(std::ranges::upper_bound(end_indexes_, index) - end_indexes_.begin());
  return make_invalid_argument("{}: the file is corrupt: row {} has a wrong id or checksum",
                               paths_[part].string(), id);
}

}  // namespace batchstore
