#include "tensor_file/shard_set.h"

#include <algorithm>
#include <mutex>

#include "common/bytes.h"
#include "config/text_file.h"
#include "tensor_file/safetensors_format.h"
#include "tensor_file/shard_numbers.h"

namespace batchstore {
namespace {

using Paths = std::vector<std::filesystem::path>;

constexpr size_t kMaxIndexBytes = size_t{64} << 20U;
constexpr uint64_t kSampledRowCount = 64;

bool is_checkpoint_index(const std::filesystem::path& path) { return path.native().ends_with("index.json"); }

// Sets an empty `tensor_name` to that of the checkpoint's only tensor.
absl::StatusOr<Paths> resolve_checkpoint_index(const std::filesystem::path& path, std::string& tensor_name) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxIndexBytes));
  const absl::StatusOr<IndexEntry> entry = parse_safetensors_index(text, tensor_name);
  if (!entry.ok()) return add_error_context(path.string(), entry.status());
  tensor_name = entry->tensor_name;
  return Paths{path.parent_path() / entry->file_name};
}

// A checkpoint has each tensor in one file, and row shards have it in all. Anything else would omit rows.
absl::StatusOr<Paths> select_files(std::span<const std::filesystem::path> paths, TensorSelection& selection) {
  if (const auto index = std::ranges::find_if(paths, is_checkpoint_index); index != paths.end()) {
    if (paths.size() == 1) return resolve_checkpoint_index(*index, selection.tensor_name);
    return make_invalid_argument("{} is a checkpoint index; pass it without other files", index->string());
  }
  if (selection.tensor_name.empty() || paths.size() == 1) return Paths(paths.begin(), paths.end());
  Paths selected_paths;
  absl::Status first_absence;
  for (const std::filesystem::path& path : paths) {
    absl::Status status = TensorReader::open_matrix(path, selection).status();
    if (!status.ok() && !absl::IsNotFound(status)) return status;
    if (status.ok()) selected_paths.push_back(path);
    first_absence.Update(status);
  }
  if (first_absence.ok() || selected_paths.size() == 1) return selected_paths;
  return add_error_context(
      fmt::format("{} of {} files have the tensor; expected one or all", selected_paths.size(), paths.size()),
      first_absence);
}

}  // namespace

absl::Status ShardSet::open_shards(std::span<const std::filesystem::path> paths, TensorSelection selection,
                                   ShardOrder order) {
  if (paths.empty()) return make_invalid_argument("an import needs at least one file");
  BATCHSTORE_ASSIGN_OR_RETURN(Paths shard_paths, select_files(paths, selection));
  BATCHSTORE_RETURN_IF_ERROR(apply_shard_order(order, shard_paths));
  for (const std::filesystem::path& path : shard_paths) {
    BATCHSTORE_ASSIGN_OR_RETURN(TensorReader reader, TensorReader::open_matrix(path, selection));
    BATCHSTORE_RETURN_IF_ERROR(append_shard(std::move(reader)));
  }
  // The other files of a checkpoint have other tensors.
  const bool is_checkpoint = shard_paths.size() != paths.size() || is_checkpoint_index(paths.front());
  if (order != ShardOrder::kGiven && !is_checkpoint) BATCHSTORE_RETURN_IF_ERROR(check_complete());
  if (row_count_ != 0) return absl::OkStatus();
  return make_invalid_argument("the input has no rows: {} has shape {}", shard_paths.front().string(),
                               format_shape(readers_.front().get_layout().shape));
}

absl::Status ShardSet::check_complete() const {
  std::vector<ShardExtent> shards;
  for (const TensorReader& reader : readers_)
    shards.push_back(
        {reader.get_path().lexically_normal(), first_rows_[shards.size()], reader.get_row_count()});
  return check_shard_numbers(shards);
}

absl::Status ShardSet::append_shard(TensorReader reader) {
  reader.close_file();
  first_rows_.push_back(row_count_);
  row_count_ += reader.get_row_count();
  readers_.push_back(std::move(reader));
  const TensorLayout& first = readers_.front().get_layout();
  const TensorLayout& last = readers_.back().get_layout();
  const std::string& first_path = readers_.front().get_path().native();
  const std::string& last_path = readers_.back().get_path().native();
  if (last.name != first.name && !last.name.empty()) {
    const auto is_named = [](const TensorReader& shard) { return !shard.get_layout().name.empty(); };
    const TensorReader& named = *std::ranges::find_if(readers_, is_named);
    if (named.get_layout().name != last.name) {
      return make_invalid_argument(
          R"({} has the tensor "{}", but {} has "{}"; shards need equal names, or choose one with --tensor)",
          last_path, last.name, named.get_path().string(), named.get_layout().name);
    }
  }
  if (last.shape[1] == first.shape[1] && last.element.data_type == first.element.data_type) {
    return absl::OkStatus();
  }
  return make_invalid_argument("{} has rows of {} {}, but {} has rows of {} {}", last_path, last.shape[1],
                               last.element.name, first_path, first.shape[1], first.element.name);
}

absl::Status ShardSet::convert_to_c_order(const std::function<bool()>& should_continue) {
  std::shared_ptr<std::FILE> copy;
  for (TensorReader& reader : readers_) {
    BATCHSTORE_RETURN_IF_ERROR(reader.convert_to_c_order(copy, should_continue));
  }
  return absl::OkStatus();
}

TableOptions ShardSet::get_table_options() const {
  const TensorLayout& layout = readers_.front().get_layout();
  return {.row_count = row_count_,
          .dimension = static_cast<uint32_t>(layout.shape[1]),
          .data_type = layout.element.data_type.value_or(DataType{})};
}

absl::Status ShardSet::read_row(uint64_t id, MutableBytes row) {
  const auto index = static_cast<size_t>(std::ranges::upper_bound(first_rows_, id) - first_rows_.begin() - 1);
  TensorReader& reader = readers_[index];
  if (const std::shared_lock lock(mutex_); reader.is_open())
    return reader.read_rows(id - first_rows_[index], row);
  const std::scoped_lock lock(mutex_);
  if (!reader.is_open()) {
    if (open_indexes_.size() >= max_open_count_) {
      readers_[open_indexes_.front()].close_file();
      open_indexes_.pop_front();
    }
    BATCHSTORE_RETURN_IF_ERROR(reader.reopen_file());
    open_indexes_.push_back(index);
  }
  return reader.read_rows(id - first_rows_[index], row);
}

absl::StatusOr<uint64_t> ShardSet::compute_source_id() {
  uint64_t source_id = 0;
  for (const TensorReader& reader : readers_) {
    source_id = mix_bits(mix_bits(source_id + reader.get_file_identity()) + reader.get_layout().data_offset);
  }
  Buffer row(get_row_bytes(get_table_options()));
  for (uint64_t index = 0; index < kSampledRowCount; ++index) {
    BATCHSTORE_RETURN_IF_ERROR(read_row(mix_bits(index) % row_count_, row));
    source_id = mix_bits(source_id + hash_bytes(row));
  }
  return source_id;
}

absl::Status ShardSet::check_unchanged() const {
  for (const TensorReader& reader : readers_) BATCHSTORE_RETURN_IF_ERROR(reader.check_unchanged());
  return absl::OkStatus();
}

absl::StatusOr<bool> ShardSet::compare_next_block() {
  for (; compared_shard_count_ < readers_.size(); ++compared_shard_count_) {
    BATCHSTORE_ASSIGN_OR_RETURN(const bool is_complete, readers_[compared_shard_count_].compare_next_block());
    if (!is_complete) return false;
  }
  return true;
}

}  // namespace batchstore
