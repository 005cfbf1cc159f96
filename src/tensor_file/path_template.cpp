#include "tensor_file/path_template.h"

#include <absl/strings/str_replace.h>
#include <fnmatch.h>
#include <glob.h>

#include <algorithm>
#include <climits>
#include <optional>

#include "common/errors.h"
#include "tensor_file/path_numbers.h"

namespace batchstore {
namespace {

struct TemplateRange {
  PathNumber first;
  PathNumber last;

  std::string_view get_preceding_text() const { return first.prefix.substr(0, first.prefix.size() - 1); }
  std::string_view get_following_text() const { return last.suffix.substr(1); }
};

std::optional<TemplateRange> find_first_range(std::string_view text) {
  const std::vector<PathNumber> numbers = list_path_numbers(text);
  const auto range = std::ranges::adjacent_find(numbers, [](const PathNumber& first, const PathNumber& last) {
    return first.prefix.ends_with('{') && last.suffix.starts_with('}') &&
           last.prefix.substr(first.prefix.size() + first.digits.size()) == "..";
  });
  return range == numbers.end() ? std::nullopt : std::optional(TemplateRange{range[0], range[1]});
}

std::string escape_pattern(const std::string& pattern) {
  return absl::StrReplaceAll(pattern, {{"\\", "\\\\"}, {"?", "\\?"}, {"[", "\\["}});
}

std::vector<std::string> list_matching_files(const std::string& pattern) {
  glob_t result{};
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Only GLOB_TILDE uses shared state.
  const bool has_match = glob(escape_pattern(pattern).c_str(), GLOB_NOSORT, nullptr, &result) == 0;
  std::vector<std::string> matches(result.gl_pathv, result.gl_pathv + (has_match ? result.gl_pathc : 0));
  globfree(&result);
  std::ranges::sort(matches);
  return matches;
}

// Finds the file of each number of one template. It lists the files of all numbers once, because a glob for
// each number would read the whole directory.
class FileMatcher {
 public:
  explicit FileMatcher(std::string_view text) {
    if (text.find('*') == std::string_view::npos) return;
    std::string pattern;
    while (const std::optional<TemplateRange> range = find_first_range(text)) {
      pattern += fmt::format("{}*", range->get_preceding_text());
      text = range->get_following_text();
    }
    candidates_ = list_matching_files(pattern + std::string(text));
  }

  absl::StatusOr<std::string> find_file(const std::string& pattern) const {
    std::vector<std::string> matches = list_candidate_matches(pattern);
    if (matches.empty()) matches = list_matching_files(pattern);
    if (matches.empty()) return make_invalid_argument("the shard {} is missing", pattern);
    if (matches.size() > 1)
      return make_invalid_argument("{} matches both {} and {}", pattern, matches[0], matches[1]);
    return matches.front();
  }

 private:
  std::vector<std::string> list_candidate_matches(const std::string& pattern) const {
    const std::string prefix = pattern.substr(0, pattern.find('*'));
    const std::string escaped = escape_pattern(pattern);
    std::vector<std::string> matches;
    for (auto path = std::ranges::lower_bound(candidates_, prefix);
         path != candidates_.end() && path->starts_with(prefix); ++path) {
      if (fnmatch(escaped.c_str(), path->c_str(), FNM_PATHNAME | FNM_PERIOD) == 0) matches.push_back(*path);
    }
    return matches;
  }

  std::vector<std::string> candidates_;  // Sorted. Empty if the template has no wildcard.
};

// Stops at the first missing file, so a range of any size takes bounded time.
// NOLINTNEXTLINE(misc-no-recursion): The depth is at most the number of ranges in a path.
absl::Status append_template_files(const FileMatcher& matcher, const std::string& prefix,
                                   std::string_view text, Paths& paths) {
  const std::optional<TemplateRange> range = find_first_range(text);
  if (!range) {
    BATCHSTORE_ASSIGN_OR_RETURN(const std::string path, matcher.find_file(prefix + std::string(text)));
    paths.emplace_back(path);
    return absl::OkStatus();
  }
  const auto& [first, last] = *range;
  if (first.value > last.value)
    return make_invalid_argument("the range {{{}..{}}} descends", first.digits, last.digits);
  const auto is_padded = [](const PathNumber& bound) {
    return bound.digits.size() > 1 && bound.digits[0] == '0';
  };
  const size_t width =
      is_padded(first) || is_padded(last) ? std::max(first.digits.size(), last.digits.size()) : 1;
  for (uint64_t number = first.value; number <= last.value; ++number) {
    BATCHSTORE_RETURN_IF_ERROR(append_template_files(
        matcher, fmt::format("{}{}{:0{}}", prefix, range->get_preceding_text(), number, width),
        range->get_following_text(), paths));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Paths> expand_template(std::string_view text) {
  if (text.size() >= PATH_MAX)
    return make_invalid_argument("a template has {} bytes; the limit is {}", text.size(), PATH_MAX - 1);
  Paths paths;
  const absl::Status status = append_template_files(FileMatcher(text), "", text, paths);
  if (!status.ok()) return add_error_context(fmt::format("template '{}'", text), status);
  return paths;
}

absl::StatusOr<InputFiles> expand_templates(std::span<const std::filesystem::path> arguments) {
  InputFiles input{.is_declared_by_templates = true};
  for (const std::filesystem::path& argument : arguments) {
    std::error_code error;
    if (!find_first_range(argument.native()) || std::filesystem::exists(argument, error)) {
      input.paths.push_back(argument);
      input.is_declared_by_templates = false;
      continue;
    }
    BATCHSTORE_ASSIGN_OR_RETURN(const Paths paths, expand_template(argument.native()));
    input.paths.insert(input.paths.end(), paths.begin(), paths.end());
  }
  return input;
}

}  // namespace batchstore
