#include "tensor_file/rank_shards.h"

#include <fnmatch.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "config/text_file.h"
#include "tensor_file/safetensors_format.h"
#include "tensor_file/template_suggestion.h"

namespace batchstore {
namespace {

constexpr const char* kRankFilePattern = "shard-*-model-*-of-*.safetensors";
constexpr const char* kUndistributedFilePattern = "model-*-of-*.safetensors";

bool matches_file_name(const std::filesystem::path& path, const char* pattern) {
  return fnmatch(pattern, path.filename().c_str(), 0) == 0;
}

// Returns the rank files that are in the directories of `paths`, but not in `paths`.
std::set<std::filesystem::path> list_omitted_rank_files(const Paths& paths) {
  std::set<std::filesystem::path> directories;
  for (const std::filesystem::path& path : paths) {
    if (matches_file_name(path, kRankFilePattern)) directories.insert(path.parent_path());
  }
  std::set<std::filesystem::path> omitted_paths;
  for (const std::filesystem::path& directory : directories) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory / ".", error), end; entry != end;
         entry.increment(error)) {
      if (matches_file_name(*entry, kRankFilePattern))
        omitted_paths.insert(directory / entry->path().filename());
    }
  }
  for (const std::filesystem::path& path : paths) omitted_paths.erase(path);
  return omitted_paths;
}

// Returns the size of a .safetensors file without its header, or nullopt if the file is unreadable.
std::optional<uint64_t> read_data_bytes(const std::filesystem::path& path) {
  std::error_code error;
  const uint64_t file_bytes = std::filesystem::file_size(path, error);
  uint64_t header_bytes = 0;
  if (error || !std::ifstream(path).read(reinterpret_cast<char*>(&header_bytes), sizeof header_bytes))
    return std::nullopt;
  return file_bytes - std::min(file_bytes, sizeof header_bytes + header_bytes);
}

// Without save_distributed=True, all ranks write files of the same names, and only one rank's remain. Only
// the total size in the index shows that, so a checkpoint without its index or one of its files passes.
absl::Status check_total_size(const TensorReader& reader) {
  const std::filesystem::path directory = reader.get_path().parent_path();
  const std::filesystem::path index_path = directory / "model.safetensors.index.json";
  const absl::StatusOr<std::string> text = read_text_file(index_path, kMaxIndexBytes);
  const absl::StatusOr<IndexEntry> index =
      text.ok() ? parse_safetensors_index(*text, reader.get_layout().name) : text.status();
  if (!index.ok()) return absl::OkStatus();
  uint64_t total_bytes = 0;
  for (const std::string& name : index->all_file_names) {
    const std::optional<uint64_t> data_bytes = read_data_bytes(directory / name);
    if (!data_bytes) return absl::OkStatus();
    total_bytes += *data_bytes;
  }
  if (total_bytes >= index->total_data_bytes) return absl::OkStatus();
  return make_invalid_argument(
      "{} declares a total_size of {} bytes, but its files have {}, so shards are missing; several ranks "
      "must save "
      "with save_distributed=True. If {} is the tensor's whole shape, pass it with --shape",
      index_path.string(), index->total_data_bytes, total_bytes, format_shape(reader.get_layout().shape));
}

bool has_overlap(const ShardRegion& first, const ShardRegion& second) {
  return std::max(first.first_row, second.first_row) < std::min(first.get_end_row(), second.get_end_row()) &&
         std::max(first.first_column, second.first_column) <
             std::min(first.get_end_column(), second.get_end_column());
}

}  // namespace

ShardRegion get_recorded_region(const TensorLayout& layout) {
  const MatrixShape shape{layout.shape[0], layout.shape[1]};
  if (layout.shard_offsets.empty()) return {.shape = shape};
  return {layout.shard_offsets[0], layout.shard_offsets[1], shape};
}

absl::Status check_omitted_rank_files(const std::vector<Shard>& shards, const Paths& paths,
                                      TensorSelection selection) {
  selection.tensor_name = shards.front().reader.get_layout().name;
  for (const std::filesystem::path& path : list_omitted_rank_files(paths)) {
    const absl::StatusOr<TensorReader> reader = TensorReader::open_matrix(path, selection);
    if (absl::IsNotFound(reader.status())) continue;
    if (!reader.ok()) return add_error_context("the input omits a file of the checkpoint", reader.status());
    const ShardRegion region = get_recorded_region(reader->get_layout());
    if (region.is_empty() || std::ranges::binary_search(shards, region, {}, &Shard::region)) continue;
    for (const Shard& shard : shards) {
      if (!has_overlap(region, shard.region)) continue;
      return make_invalid_argument(
          "{} is not in the input and overlaps {}, so the directory has files of different saves; remove the "
          "stale files, or pass the last save's files with --shape",
          path.string(), shard.reader.get_path().string());
    }
    return make_invalid_argument(
        "the shard {} is missing from the input; it has rows {} to {} and columns {} to {}. Add it, or "
        "remove it if it is a stale file of an earlier save",
        path.string(), region.first_row, region.get_end_row() - 1, region.first_column,
        region.get_end_column() - 1);
  }
  return absl::OkStatus();
}

absl::Status check_undistributed(const std::vector<Shard>& shards, const Paths& paths, MatrixShape shape) {
  if (shards.size() == 1 && matches_file_name(shards.front().reader.get_path(), kUndistributedFilePattern))
    return check_total_size(shards.front().reader);
  const absl::StatusOr<MatchingTemplate> match = find_matching_template(paths);
  return make_invalid_argument(
      "a distributed checkpoint records neither a tensor's shape nor its number of ranks, so a shard from "
      "row {0} "
      "or column {1} on may be missing; if the whole tensor has the shape ({0}, {1}), pass --shape {0},{1} "
      "(in "
      "Python, shape=({0}, {1})){2}",
      shape.row_count, shape.column_count,
      match.ok() && paths.size() > 1
          ? fmt::format(", or declare the ranks with the quoted template '{}'", match->text)
          : "");
}

}  // namespace batchstore
