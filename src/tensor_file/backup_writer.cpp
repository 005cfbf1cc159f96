#include "tensor_file/backup_writer.h"

#include <cstring>

namespace batchstore {

absl::Status BackupWriter::open_file(const std::filesystem::path& path) {
  BATCHSTORE_RETURN_IF_ERROR(output_.open_file(path));
  BATCHSTORE_RETURN_IF_ERROR(keys_.open_file(path));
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

absl::Status BackupWriter::commit_file() {
  BATCHSTORE_RETURN_IF_ERROR(output_.append_file(keys_));
  const std::string header = format_backup_header(header_);
  BATCHSTORE_RETURN_IF_ERROR(output_.overwrite_start(std::as_bytes(std::span(header))));
  return output_.commit_file();
}

}  // namespace batchstore
