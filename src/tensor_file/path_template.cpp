#include "tensor_file/path_template.h"

#include <absl/strings/str_replace.h>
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
};

std::optional<TemplateRange> find_first_range(std::string_view text) {
  const std::vector<PathNumber> numbers = list_path_numbers(text);
  const auto range = std::ranges::adjacent_find(numbers, [](const PathNumber& first, const PathNumber& last) {
    return first.prefix.ends_with('{') && last.suffix.starts_with('}') &&
           last.prefix.substr(first.prefix.size() + first.digits.size()) == "..";
  });
  return range == numbers.end() ? std::nullopt : std::optional(TemplateRange{range[0], range[1]});
}

absl::Status append_matching_file(const std::string& pattern, Paths& paths) {
  const std::string escaped = absl::StrReplaceAll(pattern, {{"\\", "\\\\"}, {"?", "\\?"}, {"[", "\\["}});
  glob_t result{};
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Only GLOB_TILDE uses shared state.
  const size_t match_count = glob(escaped.c_str(), 0, nullptr, &result) == 0 ? result.gl_pathc : 0;
  const Paths matches(result.gl_pathv, result.gl_pathv + match_count);
  globfree(&result);
  if (matches.empty()) return make_invalid_argument("the shard {} is missing", pattern);
  if (matches.size() > 1)
    return make_invalid_argument("{} matches both {} and {}", pattern, matches[0].string(),
                                 matches[1].string());
  paths.push_back(matches.front());
  return absl::OkStatus();
}

// Stops at the first missing file, so a range of any size takes bounded time.
// NOLINTNEXTLINE(misc-no-recursion): The depth is at most the number of ranges in a path.
absl::Status append_template_files(const std::string& prefix, std::string_view text, Paths& paths) {
  const std::optional<TemplateRange> range = find_first_range(text);
  if (!range) return append_matching_file(prefix + std::string(text), paths);
  const auto& [first, last] = *range;
  if (first.value > last.value)
    return make_invalid_argument("the range {{{}..{}}} descends", first.digits, last.digits);
  const auto is_padded = [](const PathNumber& bound) {
    return bound.digits.size() > 1 && bound.digits[0] == '0';
  };
  const size_t width =
      is_padded(first) || is_padded(last) ? std::max(first.digits.size(), last.digits.size()) : 1;
  const std::string_view literal = first.prefix.substr(0, first.prefix.size() - 1);
  for (uint64_t number = first.value; number <= last.value; ++number) {
    BATCHSTORE_RETURN_IF_ERROR(append_template_files(
        fmt::format("{}{}{:0{}}", prefix, literal, number, width), last.suffix.substr(1), paths));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Paths> expand_template(std::string_view text) {
  if (text.size() >= PATH_MAX)
    return make_invalid_argument("a template has {} bytes; the limit is {}", text.size(), PATH_MAX - 1);
  Paths paths;
  const absl::Status status = append_template_files("", text, paths);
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
