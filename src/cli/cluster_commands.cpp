#include "cli/cluster_commands.h"

#include <fmt/core.h>

#include "config/config_schema.h"

namespace batchstore {

void add_directory_option(CLI::App& command, std::string& directory) {
  command.add_option("--dir", directory, "The cluster's directory")->required();
}

CLI::App* add_location_options(CLI::App& command, ClusterLocation& location) {
  CLI::App* group = command.add_option_group("Cluster");
  group->add_option("--dir", location.directory, "The cluster's directory");
  group->add_option("--cluster", location.cluster_file, "Path of cluster.toml");
  return group->require_option(1);
}

void add_duration_option(CLI::App& command, const char* name, Duration& duration, const char* description) {
  using Seconds = std::chrono::duration<double>;
  command
      .add_option_function<double>(
          name, [&duration](double seconds) { duration = std::chrono::round<Duration>(Seconds(seconds)); },
          description)
      ->check(CLI::Range(0.01, 1e7).description("SECONDS"))
      ->default_str(CLI::detail::to_string(Seconds(duration).count()));
}

void add_gateway_count_option(CLI::App& command, GatewayOptions& options) {
  command
      .add_option(
          "--gateways", options.count,
          "Number of gateways, or 0 to let clients ask the leaders (default: by the number of servers)")
      ->check(CLI::Range(0U, kMaxGatewayCount));
}

void add_gateway_hosts_option(CLI::App& command, GatewayOptions& options) {
  const auto read_hosts = [&options](const std::string& path) {
    const absl::StatusOr<std::vector<Host>> hosts = read_host_list(path, 1);
    exit_on_error(hosts.status());
    options.hosts = *hosts;
  };
  command
      .add_option_function<std::string>(
          "--gateway-hosts", read_hosts,
          "A list of the machines, such as the trainers', that each run one gateway")
      ->excludes("--gateways");
}

void add_cluster_options(CLI::App& command, ClusterOptions& options) {
  command.add_option("--code", options.code,
                     "Code or replication spec (default: the best proven code that fits)");
  command.add_option("--read-budget", options.read_budget, "Symbols per second and server; 0 means no limit")
      ->check(CLI::Range(int64_t{0}, int64_t{kMaxReadBudget}))
      ->default_str(std::to_string(kDefaultReadBudget));
  const auto parse_pools = [&options](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const absl::StatusOr<PoolRequest> request = parse_pool_request(text);
      exit_on_error(request.status());
      options.pools.push_back(*request);
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--pool", parse_pools, "NAME=SERVERS:SPEC[:READ_BUDGET], a further pool; may be repeated")
      ->allow_extra_args(false);
  command.add_option("--coordinators", options.coordinators_per_group, "Coordinators per group")
      ->check(CLI::Range(1, 9))
      ->default_str(std::to_string(TopologyOptions{}.coordinators_per_group));
  add_gateway_count_option(command, options.gateways);
  // Gains a checkable record of the read budget. Off because it grows by about 40 bytes per symbol, without a
  // bound. Turn it on for acceptance tests. See journal/operations.md.
  command.add_flag("--audit-log", options.audit_log, "Record every symbol served, for `cluster audit`");
  command.add_option("--set", options.overrides, "timing.KEY=VALUE or limits.KEY=VALUE; may be repeated")
      ->allow_extra_args(false);
}

void add_ssh_option(CLI::App& command, std::vector<std::string>& ssh_command) {
  constexpr const char* kDefaultCommand =
      "ssh -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=10";
  ssh_command = CLI::detail::split_up(kDefaultCommand);
  command
      .add_option_function<std::string>(
          "--ssh", [&ssh_command](const std::string& text) { ssh_command = CLI::detail::split_up(text); },
          "Command that is followed by a host and a remote shell command")
      ->check([](const std::string& text) {
        return CLI::detail::split_up(text).empty() ? "must not be empty" : "";
      })
      ->default_str(kDefaultCommand);
}

void print_warnings(const std::vector<std::string>& warnings) {
  for (const std::string& warning : warnings) fmt::print(stderr, "batchstore: warning: {}\n", warning);
}

void add_cluster_command(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Create, inspect and maintain a cluster");
  cluster.require_subcommand(1);
  add_lifecycle_commands(cluster);
  add_status_command(cluster);
  add_deployment_commands(cluster);
  add_maintenance_commands(cluster);
  add_topology_commands(cluster);
  add_secrets_command(cluster);
  add_audit_command(cluster);
}

}  // namespace batchstore
