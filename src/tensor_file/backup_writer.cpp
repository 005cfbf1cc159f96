#include "tensor_file/backup_writer.h"

#include <cstring>

namespace batchstore {

absl::Status BackupWriter::open_file(const std::filesystem::path& path) {
  BATCHSTORE_RETURN_IF_ERROR(output_.open_file(path));
  BATCHSTORE_RETURN_IF_ERROR(keys_.open_file(path));
  if (header_.is_keyed()) {
    BATCHSTORE_RETURN_IF_ERROR(write_times_.open_file(path));
    BATCHSTORE_RETURN_IF_ERROR(deleted_keys_.open_file(path));
  }
  return output_.append_bytes(Buffer(format_backup_header(header_).size()));
}

absl::Status BackupWriter::append_rows(size_t section_index, std::span<const int64_t> ids, MutableBytes rows,
                                       std::span<const uint64_t> versions) {
  BackupSection& section = header_.sections[section_index];
  const size_t row_bytes = get_row_bytes(get_section_options(header_.options, section.optimizer));
  const uint64_t section_hash = hash_backup_table(header_) + section_index;
  std::vector<BackupKey> keys;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (versions[index] == 0) continue;
    const auto id = static_cast<uint64_t>(ids[index]);
    const MutableBytes row = rows.subspan(keys.size() * row_bytes, row_bytes);
    std::memmove(row.data(), &rows[index * row_bytes], row_bytes);
    keys.push_back({id, compute_row_checksum(section_hash, id, row)});
    section.checksum_sum += keys.back().checksum;
  }
  section.row_count += keys.size();
  if (keys.empty()) return absl::OkStatus();
  BATCHSTORE_RETURN_IF_ERROR(keys_.append_bytes(std::as_bytes(std::span(keys))));
  return output_.append_bytes(rows.first(keys.size() * row_bytes));
}

absl::Status BackupWriter::append_batch(ScanBatch& batch) {
  const uint64_t table_hash = hash_backup_table(header_);
  for (size_t index = 0; index < batch.keys.size(); ++index)
    header_.key_checksum_sum += compute_key_checksum(table_hash, batch.keys[index], batch.write_times[index]);
  for (const int64_t key : batch.deleted_keys)
    header_.key_checksum_sum += compute_key_checksum(table_hash, key, std::nullopt);
  header_.deleted_key_count += batch.deleted_keys.size();
  if (!batch.deleted_keys.empty())
    BATCHSTORE_RETURN_IF_ERROR(deleted_keys_.append_bytes(std::as_bytes(std::span(batch.deleted_keys))));
  if (batch.keys.empty()) return absl::OkStatus();
  BATCHSTORE_RETURN_IF_ERROR(write_times_.append_bytes(std::as_bytes(std::span(batch.write_times))));
  return append_rows(0, batch.keys, batch.rows, std::vector<uint64_t>(batch.keys.size(), 1));
}

absl::Status BackupWriter::commit_file() {
  BATCHSTORE_RETURN_IF_ERROR(output_.append_file(keys_));
  if (header_.is_keyed()) {
    BATCHSTORE_RETURN_IF_ERROR(output_.append_file(write_times_));
    BATCHSTORE_RETURN_IF_ERROR(output_.append_file(deleted_keys_));
  }
  const std::string header = format_backup_header(header_);
  BATCHSTORE_RETURN_IF_ERROR(output_.overwrite_start(std::as_bytes(std::span(header))));
  return output_.commit_file();
}

}  // namespace batchstore
