#include <algorithm>

#include "client/api/batch_sizer.h"
#include "tensor_file/backup_reader.h"
#include "tensor_file/backup_restore.h"
#include "tensor_file/shard_set.h"
#include "tensor_file/table_transfer.h"

namespace batchstore {
namespace {

TableOptions choose_table_options(const TableOptions& matrix, const ImportOptions& options) {
  const bool is_keyed = !options.keys_path.empty();
  TableOptions result = options.table_options;
  result.row_count = std::max(matrix.row_count, is_keyed ? result.row_count : 0);
  result.dimension = matrix.dimension;
  result.data_type = matrix.data_type;
  result.key_type = is_keyed ? KeyType::kUint64 : KeyType::kRowId;
  return result;
}

// Returns none if `path` is empty.
absl::StatusOr<std::vector<int64_t>> read_row_keys(const std::filesystem::path& path, uint64_t row_count) {
  if (path.empty()) return std::vector<int64_t>();
  absl::StatusOr<std::vector<int64_t>> keys = read_keys_file(path);
  if (!keys.ok() || keys->size() == row_count) return keys;
  return make_invalid_argument("{} has {} keys, but there are {} rows", path.string(), keys->size(),
                               row_count);
}

}  // namespace

absl::StatusOr<std::vector<int64_t>> read_keys_file(const std::filesystem::path& path) {
  BATCHSTORE_ASSIGN_OR_RETURN(const TensorReader reader, TensorReader::open_ids(path));
  std::vector<int64_t> keys(reader.get_row_count());
  for (size_t index = 0; index < keys.size(); index += BatchSizer::kMaxRows) {
    const std::span batch =
        std::span(keys).subspan(index, std::min(BatchSizer::kMaxRows, keys.size() - index));
    BATCHSTORE_RETURN_IF_ERROR(reader.read_ids(index, batch, std::nullopt));
  }
  return keys;
}

Status convert_file_status(const absl::Status& status) {
  if (status.ok()) return {};
  return {absl::IsCancelled(status) ? ErrorCode::kCancelled : ErrorCode::kInvalidArgument,
          std::string(status.message())};
}

absl::Status convert_client_status(const Status& status) {
  return status.ok() ? absl::OkStatus() : absl::UnknownError(status.message);
}

Result<Table> import_files(const Client& client, const std::string& name,
                           std::span<const std::filesystem::path> paths, const ImportOptions& options) {
  const absl::StatusOr<InputFiles> input = expand_templates(paths);
  if (!input.ok()) return convert_file_status(input.status());
  if (options.selection.tensor_name.empty() && std::ranges::any_of(input->paths, is_backup_file)) {
    return restore_backup(client, name, input->paths, options);
  }
  ShardSet shards;
  absl::Status status =
      shards.open_shards(*input, {options.selection, options.order, options.expected_row_count});
  if (!status.ok()) return convert_file_status(status);
  const TableOptions table_options = choose_table_options(shards.get_table_options(), options);
  const uint64_t total_row_count = shards.get_table_options().row_count;
  const absl::StatusOr<std::vector<int64_t>> keys = read_row_keys(options.keys_path, total_row_count);
  if (!keys.ok()) return convert_file_status(keys.status());
  std::optional<absl::Status> final_check;  // Made after the last read, before the table is published.
  const auto report_progress = [&](uint64_t row_count) {
    if (row_count == total_row_count && !final_check) final_check = shards.check_unchanged();
    if (final_check && !final_check->ok()) return false;
    return !options.on_progress || options.on_progress(row_count, total_row_count);
  };
  const auto should_continue = [&] { return report_progress(0); };
  status = shards.compare_replicas(should_continue);
  if (status.ok()) status = shards.convert_to_c_order(should_continue);
  if (!status.ok()) return convert_file_status(status);
  const absl::StatusOr<uint64_t> source_id = shards.compute_source_id();
  if (!source_id.ok()) return convert_file_status(source_id.status());
  const auto read_row = [&](uint64_t id, MutableBytes row) {
    return convert_file_status(shards.read_row(id, row));
  };
  const auto compare_next_block = [&]() -> Result<bool> {
    const absl::StatusOr<bool> is_complete = shards.compare_next_block();
    if (!is_complete.ok()) return convert_file_status(is_complete.status());
    return *is_complete;
  };
  Result<Table> table = client.import_table(name, table_options,
                                            {.read_row = read_row,
                                             .on_progress = report_progress,
                                             .is_thread_safe = true,
                                             .source_id = *source_id,
                                             .may_change = true,
                                             .compare_next_block = compare_next_block,
                                             .keys = *keys},
                                            options.part, options.if_exists, options.pool);
  const bool has_changed =
      table.get_status().code == ErrorCode::kCancelled && final_check && !final_check->ok();
  return has_changed ? convert_file_status(*final_check) : table;
}

}  // namespace batchstore
