// The subcommands of the batchstore executable.
#pragma once

#include <absl/status/status.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

namespace batchstore {

// Unless `status` is OK, prints its message to standard error and makes the process exit with status 1.
// It unwinds the stack to main, so destructors run.
void exit_on_error(const absl::Status& status);

void add_cluster_command(CLI::App& app);
void add_code_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_table_command(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_demo_command(CLI::App& app);
void add_node_commands(CLI::App& app);

}  // namespace batchstore
