#include <algorithm>

#include "tensor_file/table_transfer.h"

namespace batchstore {
namespace {

// Several matrices with equal rows, read as one.
class ShardSet {
 public:
  absl::Status open_shards(std::span<const std::filesystem::path> paths, const ImportOptions& options) {
    if (paths.empty()) return make_invalid_argument("an import needs at least one file");
    for (const std::filesystem::path& path : paths) {
      BATCHSTORE_ASSIGN_OR_RETURN(TensorReader reader, TensorReader::open_matrix(path, options.selection));
      first_rows_.push_back(row_count_);
      row_count_ += reader.get_row_count();
      readers_.push_back(std::move(reader));
      const TensorLayout& first = readers_.front().get_layout();
      const TensorLayout& last = readers_.back().get_layout();
      if (last.shape[1] != first.shape[1] || last.element.data_type != first.element.data_type) {
        return make_invalid_argument("{} has rows of {} {}, but {} has rows of {} {}", path.string(),
                                     last.shape[1], last.element.name, paths.front().string(), first.shape[1],
                                     first.element.name);
      }
    }
    if (options.expected_row_count.value_or(row_count_) != row_count_) {
      return make_invalid_argument(
          "the input is truncated or the shape is wrong: --shape has {} rows, but the input has {}",
          *options.expected_row_count, row_count_);
    }
    return absl::OkStatus();
  }

  absl::Status convert_to_c_order(const std::function<bool()>& should_continue) {
    for (TensorReader& reader : readers_) {
      BATCHSTORE_RETURN_IF_ERROR(reader.convert_to_c_order(should_continue));
    }
    return absl::OkStatus();
  }

  TableOptions get_table_options() const {
    const TensorLayout& layout = readers_.front().get_layout();
    return {.row_count = row_count_,
            .dimension = static_cast<uint32_t>(layout.shape[1]),
            .data_type = layout.element.data_type.value_or(DataType{})};
  }

  absl::Status read_row(uint64_t id, MutableBytes row) const {
    const auto next_shard = std::upper_bound(first_rows_.begin(), first_rows_.end(), id);
    const auto index = static_cast<size_t>(next_shard - first_rows_.begin() - 1);
    return readers_[index].read_rows(id - first_rows_[index], row);
  }

 private:
  std::vector<TensorReader> readers_;
  std::vector<uint64_t> first_rows_;
  uint64_t row_count_ = 0;
};

}  // namespace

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
  ShardSet shards;
  if (const auto status = shards.open_shards(paths, options); !status.ok())
    return convert_file_status(status);
  const TableOptions table_options = shards.get_table_options();
  const auto report_progress = [&](uint64_t row_count) {
    return !options.on_progress || options.on_progress(row_count, table_options.row_count);
  };
  if (const auto status = shards.convert_to_c_order([&] { return report_progress(0); }); !status.ok()) {
    return convert_file_status(status);
  }
  const auto read_row = [&](uint64_t id, MutableBytes row) {
    return convert_file_status(shards.read_row(id, row));
  };
  return client.import_table(name, table_options,
                             {.read_row = read_row, .on_progress = report_progress, .is_thread_safe = true},
                             options.part);
}

}  // namespace batchstore
