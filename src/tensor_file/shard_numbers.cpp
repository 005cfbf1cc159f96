#include "tensor_file/shard_numbers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "common/errors.h"

namespace batchstore {
namespace {

// A number in a path, and the text before it. The last component of a path has no number.
struct PathComponent {
  std::string_view text;
  std::optional<uint64_t> number;
};

struct ParsedShard : ShardExtent {
  uint64_t index = 0;
  std::vector<PathComponent> components;
};

using ShardRun = std::span<const ParsedShard>;

std::vector<PathComponent> split_path(std::string_view path) {
  constexpr std::string_view kDigits = "0123456789";
  std::vector<PathComponent> components;
  for (size_t start = 0; (start = path.find_first_of(kDigits)) != std::string_view::npos;) {
    const size_t end = std::min(path.find_first_not_of(kDigits, start), path.size());
    uint64_t number = 0;
    if (!absl::SimpleAtoi(std::string(path.substr(start, end - start)), &number)) number = UINT64_MAX;
    components.push_back({path.substr(0, start), number});
    path.remove_prefix(end);
  }
  components.push_back({path, std::nullopt});
  return components;
}

std::vector<ShardRun> split_into_runs(ShardRun shards, const auto& get_key) {
  std::vector<ShardRun> runs;
  while (!shards.empty()) {
    const auto end = std::ranges::find_if(
        shards, [&](const ParsedShard& shard) { return get_key(shard) != get_key(shards.front()); });
    runs.emplace_back(shards.begin(), end);
    shards = {end, shards.end()};
  }
  return runs;
}

// The digits in random names are followed by differing letters.
bool has_random_names(ShardRun shards, size_t depth) {
  std::set<char> letters;
  for (const ParsedShard& shard : shards) {
    const std::string_view text = shard.components[depth + 1].text;
    if (!text.empty() && absl::ascii_isalpha(text.front())) letters.insert(text.front());
  }
  return letters.size() > 1;
}

// Each of `runs` has one number at `depth`.
absl::Status check_sequence(const std::vector<ShardRun>& runs, size_t depth) {
  const auto get_number = [&](ShardRun run) { return run.front().components[depth].number.value_or(0); };
  const auto is_first_row = [&](ShardRun run) { return get_number(run) == run.front().first_row; };
  const auto is_end_row = [&](ShardRun run) {
    return get_number(run) == run.back().first_row + run.back().row_count;
  };
  if (std::ranges::all_of(runs, is_first_row) || std::ranges::all_of(runs, is_end_row))
    return absl::OkStatus();
  for (size_t index = 1; index < runs.size(); ++index) {
    const uint64_t expected_number = get_number(runs[index - 1]) + 1;
    if (get_number(runs[index]) == expected_number) continue;
    return make_invalid_argument("shard {} is missing between {} and {}", expected_number,
                                 runs[index - 1].back().path, runs[index].front().path);
  }
  // The numbers may continue from those in another directory.
  const uint64_t first_number = get_number(runs.front());
  if (first_number <= 1 || first_number - runs.front().front().index <= 1) return absl::OkStatus();
  return make_invalid_argument("shard {} is missing before {}", first_number - 1, runs.front().front().path);
}

absl::Status check_declared_count(const std::vector<ShardRun>& runs, size_t depth) {
  const ParsedShard& first = runs.front().front();
  const auto& [separator, count] = first.components[depth + 1];
  const bool declares_count = count && (separator == "-of-" || separator == "_of_" || separator == "of");
  if (!declares_count) return absl::OkStatus();
  for (const ShardRun run : runs) {
    if (run.front().components[depth + 1].number == count) continue;
    return make_invalid_argument("{} and {} declare different shard counts", first.path, run.front().path);
  }
  if (count == runs.size()) return absl::OkStatus();
  return make_invalid_argument("{} declares {} shards, but the input has {}, ending with {}", first.path,
                               *count, runs.size(), runs.back().back().path);
}

// The paths of `shards` are equal before the component `depth`. `is_one_shard` is set if that part of the
// file name has a shard number.
absl::Status check_components(ShardRun shards, size_t depth, bool is_one_shard) {
  const std::vector<ShardRun> families = split_into_runs(shards, [&](const ParsedShard& shard) {
    return std::pair(shard.components[depth].text, shard.components[depth].number.has_value());
  });
  const bool has_equal_paths = families.size() == 1 && !shards.front().components[depth].number;
  if (shards.size() > 1 && (has_equal_paths || (is_one_shard && families.size() > 1))) {
    return make_invalid_argument("{} and {} are the same shard", shards.front().path, shards.back().path);
  }
  for (const ShardRun family : families) {
    const std::vector<PathComponent>& components = family.front().components;
    if (!components[depth].number) {
      if (family.size() > 1) return check_components(family, depth, false);
      continue;
    }
    if (has_random_names(family, depth)) continue;
    const std::vector<ShardRun> runs =
        split_into_runs(family, [&](const ParsedShard& shard) { return shard.components[depth].number; });
    const bool is_in_file_name = std::ranges::none_of(
        std::span(components).subspan(depth + 1),
        [](const PathComponent& component) { return component.text.find('/') != std::string_view::npos; });
    if (runs.size() > 1) BATCHSTORE_RETURN_IF_ERROR(check_sequence(runs, depth));
    if (runs.size() > 1 || is_in_file_name) BATCHSTORE_RETURN_IF_ERROR(check_declared_count(runs, depth));
    for (const ShardRun run : runs) {
      BATCHSTORE_RETURN_IF_ERROR(
          check_components(run, depth + 1, is_in_file_name && (is_one_shard || runs.size() > 1)));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_shard_numbers(std::span<const ShardExtent> shards) {
  std::vector<ParsedShard> parsed_shards;
  for (const ShardExtent& shard : shards)
    parsed_shards.push_back({shard, parsed_shards.size(), split_path(shard.path)});
  absl::Status status = check_components(parsed_shards, 0, false);
  if (status.ok()) return status;
  return make_invalid_argument(
      "{}; if the files are complete, pass --order given (in Python, order=\"given\")",
      std::string(status.message()));
}

}  // namespace batchstore
