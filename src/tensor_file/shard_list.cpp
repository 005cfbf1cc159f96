#include "tensor_file/shard_list.h"

#include <algorithm>
#include <map>

#include "config/text_file.h"
#include "tensor_file/safetensors_format.h"

namespace batchstore {
namespace {

bool is_checkpoint_index(const std::filesystem::path& path) { return path.native().ends_with("index.json"); }

bool has_offsets(const Shard& shard) { return !shard.reader.get_layout().shard_offsets.empty(); }

std::optional<MatrixShape> get_expected_shape(const ShardOptions& options) {
  if (!options.expected_row_count) return std::nullopt;
  return MatrixShape{*options.expected_row_count, options.selection.dimension};
}

// Replaces a checkpoint's index by the file that has the tensor, and sets an empty `tensor_name`.
absl::StatusOr<Paths> resolve_checkpoint_index(const Paths& paths, std::string& tensor_name) {
  const auto index = std::ranges::find_if(paths, is_checkpoint_index);
  if (index == paths.end()) return paths;
  if (paths.size() != 1)
    return make_invalid_argument("{} is a checkpoint index; pass it without other files", index->string());
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_text_file(*index, kMaxIndexBytes));
  const absl::StatusOr<IndexEntry> entry = parse_safetensors_index(text, tensor_name);
  if (!entry.ok()) return add_error_context(index->string(), entry.status());
  tensor_name = entry->tensor_name;
  return Paths{index->parent_path() / entry->file_name};
}

// Without offsets, a checkpoint has each tensor in one file, and row shards have it in all. Anything else
// would omit rows.
absl::StatusOr<std::vector<Shard>> open_files_with_tensor(const Paths& paths,
                                                          const TensorSelection& selection) {
  std::vector<Shard> shards;
  absl::Status first_absence;
  for (const std::filesystem::path& path : paths) {
    absl::StatusOr<TensorReader> reader = TensorReader::open_matrix(path, selection);
    if (!reader.ok() && (!absl::IsNotFound(reader.status()) || paths.size() == 1)) return reader.status();
    first_absence.Update(reader.status());
    if (!reader.ok()) continue;
    reader->close_file();
    const ShardRegion region = get_recorded_region(reader->get_layout());
    shards.push_back({*std::move(reader), region});
  }
  if (first_absence.ok() || shards.size() == 1 || std::ranges::any_of(shards, has_offsets)) return shards;
  return add_error_context(
      fmt::format("{} of {} files have the tensor; expected one or all", shards.size(), paths.size()),
      first_absence);
}

absl::Status check_same_tensor(const std::vector<Shard>& shards) {
  const Shard& first = shards.front();
  const TensorLayout& first_layout = first.reader.get_layout();
  const TensorReader* named = nullptr;
  for (const Shard& shard : shards) {
    const TensorLayout& layout = shard.reader.get_layout();
    const std::string& path = shard.reader.get_path().native();
    if (named == nullptr && !layout.name.empty()) named = &shard.reader;
    if (!layout.name.empty() && layout.name != named->get_layout().name) {
      return make_invalid_argument(
          R"({} has the tensor "{}", but {} has "{}"; shards need equal names, or choose one with --tensor)",
          path, layout.name, named->get_path().string(), named->get_layout().name);
    }
    if (has_offsets(shard) != has_offsets(first)) {
      return make_invalid_argument(
          "only one of {} and {} records its offsets; pass the files of one checkpoint",
          first.reader.get_path().string(), path);
    }
    if (layout.element.data_type != first_layout.element.data_type ||
        (!has_offsets(shard) && layout.shape[1] != first_layout.shape[1])) {
      return make_invalid_argument("{} has rows of {} {}, but {} has rows of {} {}", path, layout.shape[1],
                                   layout.element.name, first.reader.get_path().string(),
                                   first_layout.shape[1], first_layout.element.name);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<RowBand>> tile_shards(const std::vector<Shard>& shards, MatrixShape shape) {
  std::vector<ShardTile> tiles;
  tiles.reserve(shards.size());
  for (const Shard& shard : shards) tiles.push_back({shard.reader.get_path(), shard.region});
  return tile_matrix(tiles, shape);
}

MatrixShape get_bounding_shape(const std::vector<Shard>& shards) {
  MatrixShape shape;
  for (const Shard& shard : shards) {
    if (shard.region.is_empty()) continue;
    shape.row_count = std::max(shape.row_count, shard.region.get_end_row());
    shape.column_count = std::max(shape.column_count, shard.region.get_end_column());
  }
  return shape;
}

absl::StatusOr<ShardList> arrange_by_offsets(std::vector<Shard> shards, const Paths& paths,
                                             bool is_list_declared, const ShardOptions& options) {
  std::ranges::sort(shards, {},
                    [](const Shard& shard) { return std::tie(shard.region, shard.reader.get_path()); });
  const std::optional<MatrixShape> expected_shape = get_expected_shape(options);
  const MatrixShape shape = expected_shape.value_or(get_bounding_shape(shards));
  absl::StatusOr<std::vector<RowBand>> bands = tile_shards(shards, shape);
  if (!bands.ok() || !expected_shape)
    BATCHSTORE_RETURN_IF_ERROR(check_omitted_rank_files(shards, paths, options.selection));
  if (!bands.ok()) return bands.status();
  if (!expected_shape && !is_list_declared)
    BATCHSTORE_RETURN_IF_ERROR(check_undistributed(shards, paths, shape));
  return ShardList{std::move(shards), shape, *std::move(bands)};
}

// Requires one shard for each path of `input`.
absl::Status sort_row_shards(const InputFiles& input, ShardOrder order, std::vector<Shard>& shards) {
  BATCHSTORE_ASSIGN_OR_RETURN(const Paths paths, order_shards(input, order));
  if (paths == input.paths) return absl::OkStatus();
  std::map<std::filesystem::path, size_t> indexes;
  for (const std::filesystem::path& path : paths) indexes.emplace(path, indexes.size());
  std::ranges::sort(shards, {}, [&](const Shard& shard) { return indexes.at(shard.reader.get_path()); });
  return absl::OkStatus();
}

absl::StatusOr<ShardList> concatenate_row_shards(std::vector<Shard> shards, const ShardOptions& options) {
  MatrixShape shape{.column_count = shards.front().region.shape.column_count};
  for (Shard& shard : shards) {
    shard.region.first_row = shape.row_count;
    shape.row_count = shard.region.get_end_row();
  }
  const MatrixShape expected_shape = get_expected_shape(options).value_or(shape);
  if (shape.column_count != expected_shape.column_count) {
    return make_invalid_argument("--shape has the dimension {}, but the input has {}",
                                 expected_shape.column_count, shape.column_count);
  }
  if (shape.row_count != expected_shape.row_count) {
    return make_invalid_argument(
        "the input is truncated or the shape is wrong: --shape has {} rows, but the input has {}",
        expected_shape.row_count, shape.row_count);
  }
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<RowBand> bands, tile_shards(shards, shape));
  return ShardList{std::move(shards), shape, std::move(bands)};
}

}  // namespace

absl::StatusOr<ShardList> open_shard_list(const InputFiles& input, ShardOptions options) {
  if (input.paths.empty()) return make_invalid_argument("an import needs at least one file");
  BATCHSTORE_ASSIGN_OR_RETURN(const Paths paths,
                              resolve_checkpoint_index(input.paths, options.selection.tensor_name));
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<Shard> shards, open_files_with_tensor(paths, options.selection));
  BATCHSTORE_RETURN_IF_ERROR(check_same_tensor(shards));
  if (has_offsets(shards.front())) {
    const bool is_declared = input.is_declared_by_templates || options.order != ShardOrder::kChecked;
    return arrange_by_offsets(std::move(shards), paths, is_declared, options);
  }
  // A declared row count shows whether the last shard is present.
  if (options.expected_row_count && options.order == ShardOrder::kChecked)
    options.order = ShardOrder::kNumeric;
  // In a checkpoint, the other files have other tensors.
  if (!is_checkpoint_index(input.paths.front()) && shards.size() == paths.size())
    BATCHSTORE_RETURN_IF_ERROR(sort_row_shards(input, options.order, shards));
  return concatenate_row_shards(std::move(shards), options);
}

}  // namespace batchstore
