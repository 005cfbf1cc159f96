#include "cli/option_values.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cmath>

namespace batchstore {
namespace {

// Replaces `text` by a spelling that CLI11 reads as the same number. Returns an error message, or "".
template <typename Number>
std::string normalize_number(std::string& text, std::string_view expected) {
  Number number = 0;
  bool is_valid = false;
  if constexpr (std::is_integral_v<Number>) {
    is_valid = absl::SimpleAtoi(text, &number);
  } else {
    is_valid = absl::SimpleAtod(text, &number) && std::isfinite(number);
  }
  if (!is_valid) return fmt::format("{} is not {}", text, expected);
  text = fmt::to_string(number);
  return {};
}

std::string normalize_value(const std::string& type_name, std::string& text) {
  if (text.empty()) return "must not be empty";
  if (type_name.starts_with("UINT"))
    return normalize_number<uint64_t>(text, "a decimal integer, or not in range [0, 2^64)");
  if (type_name.starts_with("INT")) return normalize_number<int64_t>(text, "a 64-bit decimal integer");
  if (type_name.starts_with("FLOAT")) return normalize_number<double>(text, "a finite number");
  return {};
}

}  // namespace

void require_strict_values(CLI::App& app) {
  for (std::vector<CLI::App*> commands = {&app}; !commands.empty();) {
    CLI::App* command = commands.back();
    commands.pop_back();
    std::ranges::copy(command->get_subcommands({}), std::back_inserter(commands));
    for (CLI::Option* option : command->get_options()) {
      if (option->get_expected_min() == 0) continue;  // A flag.
      option->transform(CLI::Validator([type_name = option->get_type_name()](
                                           std::string& text) { return normalize_value(type_name, text); },
                                       ""));
    }
  }
}

}  // namespace batchstore
