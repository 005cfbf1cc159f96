#include "tensor_file/shard_numbers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "common/errors.h"
#include "tensor_file/random_names.h"

namespace batchstore {
namespace {

// A number in a path, and the text before it. The last component of a path has no number.
struct PathComponent {
  std::string_view text;
  std::optional<uint64_t> number;
};

struct ParsedShard : ShardExtent {
  std::vector<PathComponent> components;
  size_t shard_count = 0;  // Of the whole input.
  const ParsedShard* previous = nullptr;
  const ParsedShard* next = nullptr;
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

// Returns the number of `other` that corresponds to that of `shard` at `depth`. From the file or directory
// name that has it, the two paths may differ only in numbers.
std::optional<uint64_t> find_corresponding_number(const ParsedShard& shard, size_t depth,
                                                  const ParsedShard* other) {
  const auto suffix = std::span(shard.components).subspan(depth);
  if (other == nullptr || other->components.size() < suffix.size()) return std::nullopt;
  const auto other_suffix = std::span(other->components).last(suffix.size());
  const auto get_name = [](const PathComponent& component) {
    return component.text.substr(component.text.rfind('/') + 1);
  };
  const bool has_equal_text = get_name(suffix.front()) == get_name(other_suffix.front()) &&
                              std::ranges::equal(suffix.subspan(1), other_suffix.subspan(1), {},
                                                 &PathComponent::text, &PathComponent::text);
  return has_equal_text ? other_suffix.front().number : std::nullopt;
}

std::string_view get_last_word(std::string_view text) {
  const auto end = std::find_if(text.rbegin(), text.rend(), absl::ascii_isalpha);
  return {std::find_if_not(end, text.rend(), absl::ascii_isalpha).base(), end.base()};
}

// Like find_corresponding_number, but the paths may also differ in words, such as host names. The two numbers
// must then follow the same word, or one must be small enough to count the shards.
std::optional<uint64_t> find_similar_number(const ParsedShard& shard, size_t depth,
                                            const ParsedShard* other) {
  if (other == nullptr || other->components.size() != shard.components.size())
    return find_corresponding_number(shard, depth, other);
  const PathComponent& own = shard.components[depth];
  const auto& [text, number] = other->components[depth];
  if (get_last_word(text) == get_last_word(own.text) || std::min(number, own.number) < 2 * shard.shard_count)
    return number;
  return find_corresponding_number(shard, depth, other);
}

// Returns whether the number at `depth`, which all of `run` share, counts the shards before or after `run`.
// In a file name that has a shard number already, a further number may be random.
bool is_counter_of_neighbors(ShardRun run, size_t depth, bool is_one_shard) {
  const auto counts_toward = [&](const ParsedShard& shard, const ParsedShard* ParsedShard::*direction) {
    const ParsedShard* neighbor = shard.*direction;
    const std::optional<uint64_t> number = find_similar_number(shard, depth, neighbor);
    if (!number) return false;
    const uint64_t own_number = shard.components[depth].number.value_or(0);
    if (!is_one_shard && *number != own_number) return std::min(*number, own_number) < kMinTimestamp;
    const ParsedShard* second = neighbor->*direction;
    if (!find_similar_number(shard, depth, second)) return false;
    const auto difference = std::ranges::mismatch(neighbor->components, second->components, {},
                                                  &PathComponent::number, &PathComponent::number);
    return std::cmp_equal(neighbor->components.end() - difference.in1, shard.components.size() - depth);
  };
  return counts_toward(run.front(), &ParsedShard::previous) || counts_toward(run.back(), &ParsedShard::next);
}

// Returns whether a number after `depth` counts from 0 in the first of `runs`, and continues in the second.
// After a run of one shard, it could as well count groups of shards, such as nodes.
bool has_later_counter(const std::vector<ShardRun>& runs, size_t depth) {
  const ParsedShard& first = runs.front().front();
  while (runs.size() > 1 && runs.front().size() > 1 && ++depth < first.components.size()) {
    if (first.components[depth].number == 0 &&
        find_corresponding_number(first, depth, &runs[1].front()) == runs.front().size())
      return true;
  }
  return false;
}

std::optional<uint64_t> find_declared_count(const ParsedShard& shard, size_t depth) {
  const auto& [separator, count] = shard.components[depth + 1];
  return separator == "-of-" || separator == "_of_" || separator == "of" ? count : std::nullopt;
}

absl::Status check_first_number(const std::vector<ShardRun>& runs, size_t depth) {
  const ParsedShard& first = runs.front().front();
  const uint64_t number = first.components[depth].number.value_or(0);
  // Several shards of one name may as well have a counter of their own.
  const auto find_number = runs.size() == 1 ? find_similar_number : find_corresponding_number;
  if (number == 0 || find_number(first, depth, first.previous) == number - 1) return absl::OkStatus();
  // The names may end in random text.
  if (first.previous != nullptr && depth < first.previous->components.size() &&
      first.previous->components[depth].text == first.components[depth].text &&
      first.previous->components[depth].number == number - 1)
    return absl::OkStatus();
  if (number == 1 && (find_declared_count(first, depth) || has_later_counter(runs, depth)))
    return absl::OkStatus();
  return make_invalid_argument("shard {} is missing before {}", number - 1, first.path);
}

// With equal sizes, the end rows of all shards are the first rows of a list that lacks its first shard.
bool are_end_rows_ambiguous(const ParsedShard& first) {
  if (first.previous != nullptr) return false;
  const ParsedShard* other = first.next;
  while (other != nullptr && other->row_count == first.row_count) other = other->next;
  return other == nullptr;
}

// Each of `runs` has one number at `depth`.
absl::Status check_sequence(const std::vector<ShardRun>& runs, size_t depth) {
  const auto get_number = [&](ShardRun run) { return run.front().components[depth].number.value_or(0); };
  const auto is_first_row = [&](ShardRun run) { return get_number(run) == run.front().first_row; };
  const auto is_end_row = [&](ShardRun run) {
    const ParsedShard& first = run.front();
    return get_number(run) == run.back().first_row + run.back().row_count &&
           find_similar_number(first, depth, first.previous).value_or(first.first_row) == first.first_row;
  };
  if (std::ranges::all_of(runs, is_first_row)) return absl::OkStatus();
  if (const ParsedShard& first = runs.front().front(); std::ranges::all_of(runs, is_end_row)) {
    if (!are_end_rows_ambiguous(first)) return absl::OkStatus();
    return make_invalid_argument("a shard that starts at row 0 is missing before {}", first.path);
  }
  for (size_t index = 1; index < runs.size(); ++index) {
    const uint64_t expected_number = get_number(runs[index - 1]) + 1;
    if (get_number(runs[index]) == expected_number) continue;
    return make_invalid_argument("shard {} is missing between {} and {}", expected_number,
                                 runs[index - 1].back().path, runs[index].front().path);
  }
  return check_first_number(runs, depth);
}

// Counts the shards beyond `shard` whose number at `depth` continues by `step`, with its declared count.
size_t count_continuing_shards(const ParsedShard& shard, size_t depth, int step) {
  const auto direction = step > 0 ? &ParsedShard::next : &ParsedShard::previous;
  uint64_t expected_number = shard.components[depth].number.value_or(0);
  size_t shard_count = 0;
  for (const ParsedShard* other = shard.*direction; other != nullptr; other = other->*direction) {
    expected_number += step;
    if (find_similar_number(shard, depth, other) != expected_number ||
        find_similar_number(shard, depth + 1, other) != shard.components[depth + 1].number)
      break;
    ++shard_count;
  }
  return shard_count;
}

absl::Status check_declared_count(const std::vector<ShardRun>& runs, size_t depth) {
  const ParsedShard& first = runs.front().front();
  const std::optional<uint64_t> count = find_declared_count(first, depth);
  if (!count) return absl::OkStatus();
  for (const ShardRun run : runs) {
    if (run.front().components[depth + 1].number == count) continue;
    return make_invalid_argument("{} and {} declare different shard counts", first.path, run.front().path);
  }
  const size_t shard_count = runs.size() + count_continuing_shards(first, depth, -1) +
                             count_continuing_shards(runs.back().back(), depth, 1);
  if (count == shard_count) return absl::OkStatus();
  return make_invalid_argument("{} declares {} shards, but the input has {}, ending with {}", first.path,
                               *count, shard_count, runs.back().back().path);
}

// Returns the index of the component in which the last `name_count` names of the path start.
size_t get_name_depth(const ParsedShard& shard, int name_count) {
  size_t depth = shard.components.size() - 1;
  for (; depth > 0; --depth) {
    name_count -= static_cast<int>(std::ranges::count(shard.components[depth].text, '/'));
    if (name_count <= 0) break;
  }
  return depth;
}

// Returns whether the file name has the form I-of-N, where I counts the N shards of `run`.
bool declares_own_size(ShardRun run) {
  const ParsedShard& last = run.back();
  for (size_t depth = get_name_depth(last, 1); depth + 1 < last.components.size(); ++depth) {
    const bool counts_run =
        run.size() == 1 || find_similar_number(last, depth, last.previous) != last.components[depth].number;
    if (counts_run && find_declared_count(last, depth) == run.size()) return true;
  }
  return false;
}

// Shards of equal size whose numbers restart in each of `runs` form a grid, such as nodes by GPUs.
// `has_same_start` returns whether two runs start with the same numbers.
absl::Status check_grid(const std::vector<ShardRun>& runs, const auto& has_same_start) {
  for (size_t index = 1; index < runs.size(); ++index) {
    const ShardRun previous = runs[index - 1];
    const ShardRun run = runs[index];
    if (previous.size() >= run.size() || declares_own_size(previous) || !has_same_start(previous, run))
      continue;
    const auto [smallest, largest] = std::ranges::minmax_element(
        ShardRun(previous.data(), previous.size() + run.size()), {}, &ParsedShard::row_count);
    if (largest->row_count - smallest->row_count > 1) continue;
    return make_invalid_argument("a shard is missing after {}, since the input has {}", previous.back().path,
                                 run.back().path);
  }
  return absl::OkStatus();
}

enum class Anchor : uint8_t { kPathStart, kDirectoryStart, kFileNameStart, kPathEnd };

// Returns the number at `offset` from `anchor`, if the path has one there.
std::optional<uint64_t> find_anchored_number(const ParsedShard& shard, Anchor anchor, size_t offset) {
  const size_t count = shard.components.size();
  if (anchor == Anchor::kFileNameStart) offset += get_name_depth(shard, 1);
  if (anchor == Anchor::kDirectoryStart) offset += get_name_depth(shard, 2);
  if (offset >= count) return std::nullopt;
  return shard.components[anchor == Anchor::kPathEnd ? count - 1 - offset : offset].number;
}

// Returns whether one number of the paths counts both `previous` and `run` from 0.
bool has_restarted_counter(ShardRun previous, ShardRun run) {
  for (size_t offset = 0; offset < run.front().components.size(); ++offset) {
    for (const Anchor anchor :
         {Anchor::kPathStart, Anchor::kDirectoryStart, Anchor::kFileNameStart, Anchor::kPathEnd}) {
      const auto is_counted = [&](ShardRun shards) {
        return std::ranges::all_of(shards, [&](const ParsedShard& shard) {
          return find_anchored_number(shard, anchor, offset) == static_cast<uint64_t>(&shard - shards.data());
        });
      };
      if (is_counted(previous) && is_counted(run)) return true;
    }
  }
  return false;
}

// Returns the path up to the last slash before its last `name_count` names.
std::string_view get_directory(const ParsedShard& shard, size_t name_count) {
  std::string_view path = shard.path;
  for (; name_count > 0; --name_count) path = path.substr(0, std::max<size_t>(path.rfind('/') + 1, 1) - 1);
  return path;
}

// Also compares directories whose names have no number. A shard can be a file, or a file's directory.
absl::Status check_directory_grid(ShardRun shards) {
  for (const size_t name_count : {1, 2}) {
    const auto get_key = [&](const ParsedShard& shard) { return get_directory(shard, name_count); };
    const auto has_same_start = [&](ShardRun previous, ShardRun run) {
      const auto get_name = [&](const ParsedShard& shard) {
        return std::string_view(shard.path).substr(get_key(shard).size());
      };
      const std::string_view name = get_name(previous.front());
      const bool has_same_name =
          name_count == 1 && std::ranges::any_of(name, absl::ascii_isdigit) && name == get_name(run.front());
      return has_same_name || has_restarted_counter(previous, run);
    };
    BATCHSTORE_RETURN_IF_ERROR(check_grid(split_into_runs(shards, get_key), has_same_start));
  }
  return absl::OkStatus();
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
    const std::vector<ShardRun> runs =
        split_into_runs(family, [&](const ParsedShard& shard) { return shard.components[depth].number; });
    const bool is_in_file_name = std::ranges::none_of(
        std::span(components).subspan(depth + 1),
        [](const PathComponent& component) { return component.text.find('/') != std::string_view::npos; });
    const bool is_counter = runs.size() > 1 || is_counter_of_neighbors(family, depth, is_one_shard);
    if (is_counter) BATCHSTORE_RETURN_IF_ERROR(check_sequence(runs, depth));
    if (is_counter || is_in_file_name) BATCHSTORE_RETURN_IF_ERROR(check_declared_count(runs, depth));
    for (const ShardRun run : runs) {
      BATCHSTORE_RETURN_IF_ERROR(
          check_components(run, depth + 1, is_in_file_name && (is_one_shard || is_counter)));
    }
    const auto has_same_later_numbers = [&](ShardRun previous, ShardRun run) {
      return std::ranges::equal(std::span(previous.front().components).subspan(depth + 1),
                                std::span(run.front().components).subspan(depth + 1), {},
                                &PathComponent::number, &PathComponent::number);
    };
    BATCHSTORE_RETURN_IF_ERROR(check_grid(runs, has_same_later_numbers));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_shard_numbers(std::span<const ShardExtent> shards) {
  std::vector<std::string> paths(shards.size());
  std::ranges::transform(shards, paths.begin(), &ShardExtent::path);
  paths = mask_random_names(std::move(paths));
  std::vector<ParsedShard> parsed_shards;
  for (const ShardExtent& shard : shards)
    parsed_shards.push_back({shard, split_path(paths[parsed_shards.size()]), shards.size()});
  for (size_t index = 1; index < parsed_shards.size(); ++index) {
    parsed_shards[index].previous = &parsed_shards[index - 1];
    parsed_shards[index - 1].next = &parsed_shards[index];
  }
  absl::Status status = check_components(parsed_shards, 0, false);
  status.Update(check_directory_grid(parsed_shards));
  if (status.ok()) return status;
  return make_invalid_argument(
      "{}; if the files are complete, pass --order given (in Python, order=\"given\")",
      std::string(status.message()));
}

}  // namespace batchstore
