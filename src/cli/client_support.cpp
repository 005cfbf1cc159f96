#include "cli/client_support.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "io/tcp_network.h"
#include "protocol/import_part_messages.h"
#include "tensor_file/table_transfer.h"

namespace batchstore {

void exit_on_error(const Status& status) { exit_on_error(convert_client_status(status)); }

void add_connection_options(CLI::App& command, ConnectionArguments& arguments) {
  command.add_option("--cluster", arguments.cluster_file, "The cluster.toml file")->required();
  command.add_option("--timeout", arguments.timeout_seconds, "Seconds before a call fails")
      ->check(make_range_validator(0.001, 86400))
      ->capture_default_str();
}

void add_pool_option(CLI::App& command, std::string& pool) {
  command.add_option("--pool", pool,
                     "The pool that stores the table (default: \"default\", or the first pool)");
}

void add_unwritten_rows_options(CLI::App& command, TableOptions& options) {
  const auto set_unwritten_rows = [&options](const std::string& name) {
    options.unwritten_rows = static_cast<UnwrittenRows>(std::ranges::find(kUnwrittenRowsNames, name) -
                                                        kUnwrittenRowsNames.begin());
  };
  command
      .add_option_function<std::string>("--unwritten-rows", set_unwritten_rows,
                                        "A row's value before its first write")
      ->default_str(kUnwrittenRowsNames.front())
      ->check(
          CLI::IsMember(std::vector<std::string>(kUnwrittenRowsNames.begin(), kUnwrittenRowsNames.end())));
  command.add_option("--initial-seed", options.initial_seed, "Seed of random initial values")
      ->capture_default_str();
  command.add_option("--initial-scale", options.initial_scale, "Bound of random initial values")
      ->capture_default_str();
  command.parse_complete_callback([&command, &options] {
    for (const char* name : {"--initial-seed", "--initial-scale"}) {
      if (command.count(name) != 0 && options.unwritten_rows != UnwrittenRows::kRandom) {
        throw CLI::RequiresError(name, "--unwritten-rows random");
      }
    }
  });
}

CLI::Option* add_part_option(CLI::App& command, ImportPart& part) {
  const auto parse_part = [&part](const std::string& text) {
    const std::vector<std::string> numbers = absl::StrSplit(text, '/');
    if (numbers.size() != 2 || !absl::SimpleAtoi(numbers[0], &part.index) ||
        !absl::SimpleAtoi(numbers[1], &part.count) || !is_valid_part(part)) {
      return fmt::format("{} is not I/N with 0 <= I < N <= {}", text, kMaxImportParts);
    }
    return std::string();
  };
  return command.add_option("--part", "Transfer part I of the table; other processes do the other N - 1")
      ->type_name("I/N")
      ->expected(1)
      ->check(parse_part);
}

Client connect_or_exit(const ConnectionArguments& arguments) {
  raise_open_file_limit();
  const std::chrono::duration<double> timeout(arguments.timeout_seconds);
  return get_value_or_exit(Client::connect(
      arguments.cluster_file,
      {.cache_bytes = 0, .timeout = std::chrono::duration_cast<std::chrono::nanoseconds>(timeout)}));
}

CLI::Validator make_range_validator(double minimum, double maximum) {
  const auto check_range = [=](const std::string& text) {
    double value = 0;
    if (absl::SimpleAtod(text, &value) && value >= minimum && value <= maximum) return std::string();
    return fmt::format("{} is not a number from {} to {}", text, minimum, maximum);
  };
  return {check_range, ""};
}

}  // namespace batchstore
