// Templates that declare a list of files, such as 'part-{0..127}.npy'. See docs/data.md.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <span>
#include <vector>

namespace batchstore {

using Paths = std::vector<std::filesystem::path>;

struct InputFiles {
  Paths paths;
  bool is_declared_by_templates = false;  // Every argument was a template.
};

// Returns one existing file for each combination of the ranges {FIRST..LAST} in `text`. The last range counts
// fastest, and a bound with a leading zero sets the width. A * matches any text within one path component.
// The error names the first file that is missing or ambiguous.
absl::StatusOr<Paths> expand_template(std::string_view text);

// Replaces each template by its files. An argument is a template if it has a range and names no existing
// file.
absl::StatusOr<InputFiles> expand_templates(std::span<const std::filesystem::path> arguments);

}  // namespace batchstore
