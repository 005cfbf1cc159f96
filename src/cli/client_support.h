// What the commands that use the client library share.
#pragma once

#include <array>
#include <chrono>

#include "batchstore/client.h"
#include "cli/commands.h"

namespace batchstore {

void exit_on_error(const Status& status);

template <typename T>
T get_value_or_exit(Result<T> result) {
  exit_on_error(result.get_status());
  return std::move(*result);
}

struct ConnectionArguments {
  std::filesystem::path cluster_file;
  double timeout_seconds = std::chrono::duration<double>(ClientOptions().timeout).count();
};

// Adds --cluster and --timeout.
void add_connection_options(CLI::App& command, ConnectionArguments& arguments);

// Adds --pool.
void add_pool_option(CLI::App& command, std::string& pool);

// In the order of UnwrittenRows.
inline constexpr std::array<const char*, 3> kUnwrittenRowsNames = {"zeros", "random", "error"};

// Adds --unwritten-rows, --initial-seed and --initial-scale.
void add_unwritten_rows_options(CLI::App& command, TableOptions& options);

// Adds --part.
CLI::Option* add_part_option(CLI::App& command, ImportPart& part);

// Returns a client without a cache, or exits.
Client connect_or_exit(const ConnectionArguments& arguments);

// Accepts a finite number in [minimum, maximum].
CLI::Validator make_range_validator(double minimum, double maximum);

}  // namespace batchstore
