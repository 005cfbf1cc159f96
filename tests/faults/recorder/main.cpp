// Records what clients send and get back while a cluster suffers faults, and checks the record.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "config/cluster_layout.h"
#include "config/config_file.h"
#include "history_check.h"
#include "placement/placement.h"
#include "workload.h"

namespace batchstore::history {
namespace {

struct HolderQuery {
  std::filesystem::path cluster_file;
  TableSpec table;
  uint64_t id = 0;
};

void exit_on_error(const absl::Status& status) {
  if (status.ok()) return;
  fmt::print(stderr, "error: {}\n", std::string(status.message()));
  std::quick_exit(1);
}

void add_record_command(CLI::App& app, WorkloadOptions& options) {
  CLI::App& command = *app.add_subcommand("record", "Record calls until SIGTERM, then read every row");
  command.option_defaults()->always_capture_default();
  command.add_option("--cluster", options.cluster_file, "Path of cluster.toml")->required();
  command.add_option("--history", options.history_file, "Output file")->required();
  command.add_option("--rows", options.row_count, "Rows per table")->check(CLI::Range(8, 1 << 20));
  command.add_option("--dimension", options.dimension, "float32 elements per row")
      ->check(CLI::Range(2, 16384));
  command.add_option("--clients", options.client_count, "Number of clients")->check(CLI::Range(1, 1024));
  command.add_option("--read-interval-ms", options.read_interval_ms, "Mean pause between a client's reads");
  command.add_option("--write-interval-ms", options.write_interval_ms,
                     "Mean pause between a client's writes");
  command.add_option("--timeout", options.timeout_seconds, "Timeout of a call, in seconds");
  command.add_option("--burst-size", options.burst_size, "Repeats of a hot row in one lookup");
  command.add_option("--read-back-count", options.read_back_count, "Repeats of each row in the final read");
  command.add_option("--seed", options.seed, "Seed of the calls");
  command.add_option("--cache-name", options.cache_name, "Recorders with equal names share their cache");
  command.add_flag("--read-only", options.is_read_only, "Only read the tables of a running recorder");
  command.callback([&options] { exit_on_error(record_workload(options)); });
}

void add_check_command(CLI::App& app, std::string& history_file) {
  CLI::App& command = *app.add_subcommand("check", "Check a history, and print its number of row operations");
  command.add_option("HISTORY", history_file)->required()->check(CLI::ExistingFile);
  command.callback([&history_file] {
    std::ifstream input(history_file);
    const absl::StatusOr<size_t> operation_count = check_history(input);
    exit_on_error(operation_count.status());
    fmt::print("{}\n", *operation_count);
  });
}

void print_holders(HolderQuery query) {
  const absl::StatusOr<ClusterConfig> config = load_cluster_config(query.cluster_file);
  exit_on_error(config.status());
  const auto layout = make_cluster_layout(*config);
  exit_on_error(layout.status());
  query.table.shard_groups = assign_shards(query.table.id, config->group_count);
  const RowLocation row = Placement(query.table, (*layout)->get_parameters()).locate_row(query.id);
  const Position plain_position = (*layout)->get_plain_position(row.pattern, row.slot);
  std::vector<size_t> positions = {plain_position};
  for (const size_t position : (*layout)->get_holders(row.pattern, row.slot)) {
    if (position != plain_position) positions.push_back(position);
  }
  fmt::print("{}\n", nlohmann::json{{"group", row.group}, {"positions", positions}}.dump());
}

void add_holders_command(CLI::App& app, HolderQuery& query) {
  CLI::App& command = *app.add_subcommand("holders", "Print a row's group and holders, the plain copy first");
  command.add_option("--cluster", query.cluster_file, "Path of cluster.toml")->required();
  command.add_option("--table-id", query.table.id, "Tables are numbered from 1 in creation order")
      ->required();
  command.add_option("--rows", query.table.options.row_count, "The table's row count")->required();
  command.add_option("--id", query.id, "The row");
  command.callback([&query] { print_holders(query); });
}

}  // namespace
}  // namespace batchstore::history

int main(int argc, char** argv) {
  namespace history = batchstore::history;
  CLI::App app("Records and checks client histories for the fault tests");
  history::WorkloadOptions workload;
  std::string history_file;
  history::HolderQuery query;
  history::add_record_command(app, workload);
  history::add_check_command(app, history_file);
  history::add_holders_command(app, query);
  app.require_subcommand(1);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
