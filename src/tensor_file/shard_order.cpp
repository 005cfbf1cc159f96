#include "tensor_file/shard_order.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/errors.h"

namespace batchstore {
namespace {

struct PathComparison {
  std::strong_ordering order;
  // The first difference is a number that the same character follows in both paths, unlike in random names.
  bool differs_in_number = false;
};

// Removes the leading digits of `text`, and returns a key that sorts like their value.
std::pair<size_t, std::string_view> consume_number(std::string_view& text) {
  std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
  text.remove_prefix(digits.size());
  while (digits.starts_with('0')) digits.remove_prefix(1);
  return {digits.size(), digits};
}

PathComparison compare_numerically(std::string_view left, std::string_view right) {
  while (!left.empty() && !right.empty()) {
    if (absl::ascii_isdigit(left.front()) && absl::ascii_isdigit(right.front())) {
      const std::strong_ordering order = consume_number(left) <=> consume_number(right);
      if (std::is_neq(order)) return {order, left.substr(0, 1) == right.substr(0, 1)};
    } else if (left.front() == right.front()) {
      left.remove_prefix(1);
      right.remove_prefix(1);
    } else {
      break;
    }
  }
  return {left <=> right};
}

}  // namespace

absl::Status apply_shard_order(ShardOrder order, std::vector<std::filesystem::path>& paths) {
  using Path = std::filesystem::path;
  if (order == ShardOrder::kNumeric) {
    std::ranges::stable_sort(paths, [](const Path& left, const Path& right) {
      return std::is_lt(compare_numerically(left.native(), right.native()).order);
    });
  }
  if (order != ShardOrder::kChecked) return absl::OkStatus();
  const auto descent = std::ranges::adjacent_find(paths, [](const Path& left, const Path& right) {
    const PathComparison comparison = compare_numerically(left.native(), right.native());
    return comparison.differs_in_number && std::is_gt(comparison.order);
  });
  if (descent == paths.end()) return absl::OkStatus();
  return make_invalid_argument(
      "the files are not in numeric order: {} precedes {}; pass --order numeric to sort them, or --order "
      "given to keep this order (in Python, order=\"numeric\" or \"given\")",
      descent[0].string(), descent[1].string());
}

}  // namespace batchstore
