#include "tensor_file/backup_keys.h"

namespace batchstore {
namespace {

using KeyAndTime = std::pair<int64_t, int64_t>;

template <typename Element>
absl::StatusOr<std::vector<Element>> read_integer_tensor(const BackupFile& file, const std::string& name,
                                                         uint64_t row_count) {
  BATCHSTORE_ASSIGN_OR_RETURN(const TensorReader reader,
                              TensorReader::open_matrix(file.path, {name, DataType::kInt64}));
  constexpr uint64_t kColumnCount = std::is_same_v<Element, BackupKey> ? 2 : 1;
  if (reader.get_layout().shape != std::vector<uint64_t>{row_count, kColumnCount})
    return make_invalid_argument("{}: the tensor {} does not match the metadata", file.path.string(), name);
  std::vector<Element> elements(row_count);
  if (row_count != 0)
    BATCHSTORE_RETURN_IF_ERROR(reader.read_rows(0, std::as_writable_bytes(std::span(elements))));
  return elements;
}

// Returns the written and the deleted keys of `file`, verified and ascending.
absl::Status read_key_changes(const BackupFile& file, std::vector<KeyAndTime>& written,
                              std::vector<int64_t>& deleted) {
  const BackupHeader& header = file.header;
  const uint64_t row_count = header.sections.front().row_count;
  const std::string keys_name = get_keys_tensor_name(OptimizerKind::kSgd);
  BATCHSTORE_ASSIGN_OR_RETURN(const auto keys, read_integer_tensor<BackupKey>(file, keys_name, row_count));
  BATCHSTORE_ASSIGN_OR_RETURN(const auto times,
                              read_integer_tensor<int64_t>(file, kWriteTimesTensorName, row_count));
  BATCHSTORE_ASSIGN_OR_RETURN(
      deleted, read_integer_tensor<int64_t>(file, kDeletedKeysTensorName, header.deleted_key_count));
  const uint64_t table_hash = hash_backup_table(header);
  uint64_t checksum_sum = 0;
  written.reserve(row_count);
  for (size_t index = 0; index < row_count; ++index) {
    written.emplace_back(keys[index].id, times[index]);
    checksum_sum += compute_key_checksum(table_hash, written.back().first, times[index]);
  }
  for (const int64_t key : deleted) checksum_sum += compute_key_checksum(table_hash, key, std::nullopt);
  if (checksum_sum != header.key_checksum_sum) {
    return make_invalid_argument("{}: the file is corrupt: its keys or write times have a wrong checksum",
                                 file.path.string());
  }
  // An export without a snapshot can repeat a key that is deleted and created again. Its latest time stays.
  std::ranges::sort(written, std::greater());
  written.erase(std::ranges::unique(written, {}, &KeyAndTime::first).begin(), written.end());
  std::ranges::reverse(written);
  std::ranges::sort(deleted);
  return absl::OkStatus();
}

}  // namespace

absl::Status BackupKeys::apply_file(const BackupFile& file) {
  std::vector<KeyAndTime> written;
  std::vector<int64_t> deleted;
  BATCHSTORE_RETURN_IF_ERROR(read_key_changes(file, written, deleted));
  const BackupKeys earlier = std::exchange(*this, {});
  const auto append_key = [&](int64_t key, int64_t write_time) {
    keys_.push_back(key);
    write_times_.push_back(write_time);
  };
  auto next = written.begin();
  for (size_t index = 0; index < earlier.keys_.size(); ++index) {
    const int64_t key = earlier.keys_[index];
    for (; next != written.end() && next->first < key; ++next) append_key(next->first, next->second);
    const bool is_rewritten = next != written.end() && next->first == key;
    if (!is_rewritten && !std::ranges::binary_search(deleted, key))
      append_key(key, earlier.write_times_[index]);
  }
  for (; next != written.end(); ++next) append_key(next->first, next->second);
  return absl::OkStatus();
}

}  // namespace batchstore
