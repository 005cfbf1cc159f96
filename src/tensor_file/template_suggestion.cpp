#include "tensor_file/template_suggestion.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>
#include <set>

#include "common/errors.h"
#include "tensor_file/path_numbers.h"

namespace batchstore {
namespace {

using PathNumbers = std::vector<PathNumber>;

struct TemplateCandidate {
  std::string text;
  double file_count = 1;  // The product of the ranges' sizes can exceed 2^64.
  bool starts_at_zero = true;

  void append_range(const PathNumbers& numbers) {
    const auto [first, last] = std::ranges::minmax(numbers, {}, &PathNumber::value);
    text += fmt::format("{{{}..{}}}", first.digits, last.digits);
    file_count *= static_cast<double>(last.value - first.value + 1);
    starts_at_zero &= first.value == 0;
  }
};

// Replaces each number that differs among the paths by a range.
std::optional<TemplateCandidate> make_product_candidate(const std::vector<PathNumbers>& numbers_by_path) {
  const PathNumbers& model = numbers_by_path.front();
  TemplateCandidate candidate;
  size_t copied_size = 0;
  for (size_t index = 0; index < model.size(); ++index) {
    PathNumbers column;
    for (const PathNumbers& numbers : numbers_by_path) {
      if (numbers.size() != model.size()) return std::nullopt;
      column.push_back(numbers[index]);
    }
    candidate.text += model[index].prefix.substr(copied_size);
    copied_size = model[index].prefix.size() + model[index].digits.size();
    if (std::ranges::all_of(column,
                            [&](const PathNumber& number) { return number.digits == model[index].digits; })) {
      candidate.text += model[index].digits;
    } else {
      candidate.append_range(column);
    }
  }
  candidate.text += model.back().suffix;
  return candidate;
}

// Returns `part` of the first path, with a * for each component's text that differs in another path.
std::string merge_with_wildcards(const PathNumbers& numbers, std::string_view PathNumber::*part) {
  std::vector<std::vector<std::string>> variants;  // By component.
  for (const PathNumber& number : numbers) {
    const std::vector<std::string> components = absl::StrSplit(std::string(number.*part), '/');
    if (variants.empty()) variants.resize(components.size());
    for (size_t index = 0; index < std::min(variants.size(), components.size()); ++index)
      variants[index].push_back(components[index]);
  }
  std::vector<std::string> patterns;
  for (const std::vector<std::string>& texts : variants) {
    std::string_view prefix = texts.front();
    for (const std::string& text : texts)
      prefix = prefix.substr(0, std::ranges::mismatch(prefix, text).in1 - prefix.begin());
    std::string_view suffix = std::string_view(texts.front()).substr(prefix.size());
    bool is_constant = true;
    for (const std::string_view text : texts) {
      is_constant &= text == prefix;
      while (!text.substr(prefix.size()).ends_with(suffix)) suffix.remove_prefix(1);
    }
    patterns.push_back(fmt::format("{}{}{}", prefix, is_constant ? "" : "*", suffix));
  }
  return absl::StrJoin(patterns, "/");
}

// Replaces `counters`, one of each path, by a range, and all other differences by wildcards.
TemplateCandidate make_wildcard_candidate(const PathNumbers& counters) {
  TemplateCandidate candidate{.text = merge_with_wildcards(counters, &PathNumber::prefix)};
  candidate.append_range(counters);
  candidate.text += merge_with_wildcards(counters, &PathNumber::suffix);
  return candidate;
}

// Returns those that have at least as many files as `paths`, the smallest first.
std::vector<TemplateCandidate> list_candidates(const Paths& paths) {
  std::vector<PathNumbers> numbers_by_path;
  for (const std::filesystem::path& path : paths) {
    if (numbers_by_path.emplace_back(list_path_numbers(path.native())).empty()) return {};
  }
  std::vector<TemplateCandidate> candidates;
  if (const auto product = make_product_candidate(numbers_by_path)) candidates.push_back(*product);
  // Hashes and host names have varying numbers of digit runs, so the counter is sought from both ends.
  const size_t number_count = std::ranges::min(numbers_by_path, {}, &PathNumbers::size).size();
  for (size_t index = 0; index < number_count; ++index) {
    PathNumbers from_start;
    PathNumbers from_end;
    for (const PathNumbers& numbers : numbers_by_path) {
      from_start.push_back(numbers[index]);
      from_end.push_back(numbers[numbers.size() - 1 - index]);
    }
    candidates.push_back(make_wildcard_candidate(from_start));
    candidates.push_back(make_wildcard_candidate(from_end));
  }
  // A range that is mostly empty consists of offsets, times or hashes.
  const auto path_count = static_cast<double>(paths.size());
  std::erase_if(candidates, [&](const TemplateCandidate& candidate) {
    return candidate.file_count < path_count || candidate.file_count > 2 * path_count;
  });
  std::ranges::stable_sort(candidates, {}, &TemplateCandidate::file_count);
  return candidates;
}

absl::StatusOr<Paths> expand_to_same_files(const std::string& text, const Paths& paths) {
  BATCHSTORE_ASSIGN_OR_RETURN(Paths expansion, expand_template(text));
  std::set<std::filesystem::path> remaining_paths(paths.begin(), paths.end());
  for (const std::filesystem::path& path : expansion) {
    if (remaining_paths.erase(path) == 0)
      return make_invalid_argument("template '{}': the shard {} is missing from the input", text,
                                   path.string());
  }
  return expansion;
}

}  // namespace

absl::StatusOr<MatchingTemplate> find_matching_template(const Paths& paths) {
  absl::Status first_error;
  std::optional<MatchingTemplate> match;
  std::set<std::string> expanded_texts;
  for (const TemplateCandidate& candidate : list_candidates(paths)) {
    if (!expanded_texts.insert(candidate.text).second) continue;
    const absl::StatusOr<Paths> expansion = expand_to_same_files(candidate.text, paths);
    first_error.Update(expansion.status());
    if (!expansion.ok()) continue;
    if (!match) match = {candidate.text, *expansion, candidate.starts_at_zero};
    if (*expansion != match->paths)
      return make_invalid_argument("the templates '{}' and '{}' order them differently", match->text,
                                   candidate.text);
  }
  if (match) return *std::move(match);
  if (!first_error.ok()) return first_error;
  return make_invalid_argument("no number in their paths counts the shards");
}

}  // namespace batchstore
