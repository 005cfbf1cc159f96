// The options of `batchstore bench` that describe one generated load.
#pragma once

#include "bench/bench_options.h"
#include "cli/client_support.h"

namespace batchstore {

inline constexpr double kMaxSeconds = convert_to_seconds(kMaxPhaseDuration);

template <typename Number>
CLI::Option* add_number(CLI::App& command, const char* name, Number& value, double minimum, double maximum,
                        const char* description) {
  CLI::Option* option = command.add_option(name, value, description);
  if (value != 0) option->capture_default_str();
  return option->check(make_range_validator(minimum, maximum));
}

void add_load_options(CLI::App& command, LoadOptions& options);

// Parses the argument of --then.
absl::StatusOr<LoadOptions> parse_load_options(const std::string& text);

}  // namespace batchstore
