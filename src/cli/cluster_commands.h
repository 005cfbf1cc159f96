// The subcommands of `batchstore cluster`, and the options that they share.
#pragma once

#include "cli/commands.h"
#include "cluster/plan/cluster_creation.h"

namespace batchstore {

// Where an existing cluster is: --dir or --cluster.
struct ClusterLocation {
  std::string directory;
  std::string cluster_file;

  std::filesystem::path get_cluster_file() const {
    return directory.empty() ? std::filesystem::path(cluster_file)
                             : std::filesystem::path(directory) / kClusterFileName;
  }
};

void add_directory_option(CLI::App& command, std::string& directory);
// Requires exactly one of --dir and --cluster. Returns their option group.
CLI::App* add_location_options(CLI::App& command, ClusterLocation& location);
// The option is in seconds, and `duration` holds its default.
void add_duration_option(CLI::App& command, const char* name, Duration& duration, const char* description);
void add_gateway_count_option(CLI::App& command, GatewayOptions& options);
// Requires that option in `command`.
void add_gateway_hosts_option(CLI::App& command, GatewayOptions& options);
void add_cluster_options(CLI::App& command, ClusterOptions& options);
void add_ssh_option(CLI::App& command, std::vector<std::string>& ssh_command);

void print_warnings(const std::vector<std::string>& warnings);
// Prints the list's warnings.
absl::StatusOr<std::vector<Host>> read_host_list(const std::string& path,
                                                 std::optional<uint32_t> servers_per_host);

// Adds a subcommand that passes a new Options object to `add_options`, and after parsing to `run`.
template <typename Options>
void add_subcommand(CLI::App& parent, const char* name, const char* description,
                    void (*add_options)(CLI::App&, Options&), absl::Status (*run)(const Options&)) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = parent.add_subcommand(name, description);
  add_options(*command, *options);
  command->callback([options, run] { exit_on_error(run(*options)); });
}

void add_lifecycle_commands(CLI::App& cluster);
void add_status_command(CLI::App& cluster);
void add_deployment_commands(CLI::App& cluster);
void add_maintenance_commands(CLI::App& cluster);
void add_secrets_command(CLI::App& cluster);
void add_topology_commands(CLI::App& cluster);
void add_audit_command(CLI::App& cluster);

}  // namespace batchstore
