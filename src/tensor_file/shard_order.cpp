#include "tensor_file/shard_order.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <optional>
#include <set>

#include "common/errors.h"
#include "tensor_file/path_numbers.h"
#include "tensor_file/template_suggestion.h"

namespace batchstore {
namespace {

struct CountedShard {
  std::filesystem::path path;
  uint64_t index = 0;
  uint64_t shard_count = 0;
};

// Returns the last I-of-N, I_of_N or IofN in `text`.
std::optional<CountedShard> find_shard_count(const std::filesystem::path& path, std::string_view text) {
  const std::vector<PathNumber> numbers = list_path_numbers(text);
  for (size_t end = numbers.size(); end >= 2; --end) {
    const PathNumber& index = numbers[end - 2];
    const PathNumber& count = numbers[end - 1];
    const std::string separator =
        absl::AsciiStrToLower(std::string(count.prefix.substr(index.prefix.size() + index.digits.size())));
    for (const std::string_view accepted : {"-of-", "_of_", ".of.", " of ", "of"}) {
      if (separator == accepted) return CountedShard{path, index.value, count.value};
    }
  }
  return std::nullopt;
}

// Is empty unless every path has I-of-N. That of a directory, such as fold-1-of-5/, counts only if I varies.
std::vector<CountedShard> list_counted_shards(const Paths& paths) {
  std::vector<CountedShard> shards;
  bool has_counted_file_name = false;
  for (const std::filesystem::path& path : paths) {
    const std::optional<CountedShard> shard = find_shard_count(path, path.native());
    if (!shard) return {};
    shards.push_back(*shard);
    has_counted_file_name |= find_shard_count(path, path.filename().native()).has_value();
  }
  std::ranges::stable_sort(shards, {}, &CountedShard::index);
  if (!has_counted_file_name && shards.front().index == shards.back().index) return {};
  return shards;
}

// `shards` are sorted by index, which counts from 0 or 1.
absl::StatusOr<Paths> check_counted_shards(const std::vector<CountedShard>& shards) {
  const CountedShard& first = shards.front();
  Paths paths;
  for (const CountedShard& shard : shards) {
    if (shard.shard_count != first.shard_count) {
      return make_invalid_argument("{} and {} declare different shard counts", first.path.string(),
                                   shard.path.string());
    }
    if (!paths.empty() && shard.index == shards[paths.size() - 1].index)
      return make_invalid_argument("{} and {} are the same shard", paths.back().string(),
                                   shard.path.string());
    paths.push_back(shard.path);
  }
  const uint64_t first_index = first.index == 0 ? 0 : 1;
  uint64_t next_index = first_index;
  for (const CountedShard& shard : shards) next_index += shard.index == next_index ? 1 : 0;
  if (next_index - first_index == first.shard_count && shards.size() == first.shard_count) return paths;
  const std::string mismatch = fmt::format("{} declares {} shards, but the input has {}", first.path.string(),
                                           first.shard_count, shards.size());
  if (next_index - first_index >= first.shard_count) return make_invalid_argument("{}", mismatch);
  const bool may_lack_zero = first_index == 1 && next_index == first.shard_count;
  return make_invalid_argument("{}{}: shard {}{} is missing", mismatch,
                               shards.size() == first.shard_count ? " with other numbers" : "",
                               may_lack_zero ? "0 or " : "", next_index);
}

absl::Status check_distinct_paths(const Paths& paths) {
  std::set<std::filesystem::path> distinct_paths;
  for (const std::filesystem::path& path : paths) {
    if (!distinct_paths.insert(path.lexically_normal()).second)
      return make_invalid_argument("the input has {} twice", path.string());
  }
  return absl::OkStatus();
}

absl::StatusOr<Paths> order_declared_shards(const InputFiles& input, ShardOrder order) {
  const Paths& paths = input.paths;
  BATCHSTORE_RETURN_IF_ERROR(check_distinct_paths(paths));
  if (const auto shards = list_counted_shards(paths); !shards.empty()) return check_counted_shards(shards);
  if (input.is_declared_by_templates || paths.size() == 1) return paths;
  const absl::StatusOr<MatchingTemplate> match = find_matching_template(paths);
  if (!match.ok()) {
    return make_invalid_argument(
        "the {} files are no complete list of shards: {}; declare the list with a quoted template such as "
        "'part-{{0..127}}.npy'",
        paths.size(), std::string(match.status().message()));
  }
  if (order == ShardOrder::kNumeric && match->starts_at_zero) return match->paths;
  return make_invalid_argument(
      "the names of the {} files do not show whether {} shard is missing; if the list is complete, replace "
      "it "
      "with the quoted template '{}'",
      paths.size(), match->starts_at_zero ? "the last" : "the first or the last", match->text);
}

}  // namespace

absl::StatusOr<Paths> order_shards(const InputFiles& input, ShardOrder order) {
  if (order == ShardOrder::kGiven) return input.paths;
  absl::StatusOr<Paths> paths = order_declared_shards(input, order);
  if (paths.ok()) return paths;
  return make_invalid_argument(
      R"({}. --order given (in Python, order="given") concatenates the files as listed, with no check)",
      std::string(paths.status().message()));
}

}  // namespace batchstore
