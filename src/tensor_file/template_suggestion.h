// Finds the template that declares a list of files.
#pragma once

#include <string>

#include "tensor_file/path_template.h"

namespace batchstore {

struct MatchingTemplate {
  std::string text;
  Paths paths;  // In the template's order.
  bool starts_at_zero = false;
};

// Returns a template whose expansion is a permutation of the existing files `paths`. Otherwise the error
// names a file that the closest template has and `paths` lack, or two templates with different orders, or
// says that no template is close.
absl::StatusOr<MatchingTemplate> find_matching_template(const Paths& paths);

}  // namespace batchstore
