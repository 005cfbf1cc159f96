// `cluster expand` and `set-read-budget`.
#include "cli/cluster_commands.h"
#include "cluster/deployment_plan.h"
#include "cluster/maintenance.h"
#include "cluster/status_format.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "config/config_schema.h"

namespace batchstore {
namespace {

struct TopologyChange {
  ClusterLocation location;
  Command ssh_command;
  Duration timeout = std::chrono::minutes(5);
  bool is_plan_only = false;
  bool allows_data_loss = false;
  std::string host_file;
  std::optional<uint32_t> servers_per_host;
  uint32_t server_count = 0;
  uint32_t read_budget = 0;
};

void add_change_options(CLI::App& command, TopologyChange& options) {
  add_directory_option(command, options.location.directory);
  add_ssh_option(command, options.ssh_command);
  add_duration_option(command, "--timeout", options.timeout, "Limit for each wait for the nodes");
}

void add_expand_options(CLI::App& command, TopologyChange& options) {
  add_change_options(command, options);
  CLI::App* size = command.add_option_group("size")->require_option(1);
  size->add_option("--hosts", options.host_file, "The longer host list, with the existing machines too");
  size->add_option("--servers", options.server_count, "The new total of a local cluster's servers")
      ->check(CLI::Range(1U, kMaxServerCount));
  command.add_option("--servers-per-host", options.servers_per_host, "For lines without a count")
      ->check(CLI::Range(1, 4096));
  command.add_flag("--allow-data-loss", options.allows_data_loss,
                   "Accept new groups in which losing one host loses rows");
  command.add_flag("--plan-only", options.is_plan_only,
                   "Only rewrite the directory's files; repeat the command to apply them");
}

void add_budget_options(CLI::App& command, TopologyChange& options) {
  add_change_options(command, options);
  command.add_option("BUDGET", options.read_budget, "Symbols per second and server; 0 means no limit")
      ->required()
      ->check(CLI::Range(0U, kMaxReadBudget));
}

absl::Status change_topology(const TopologyChange& options,
                             absl::FunctionRef<absl::Status(const ClusterSession&)> rewrite_files) {
  const std::filesystem::path cluster_file = options.location.get_cluster_file();
  {
    BATCHSTORE_ASSIGN_OR_RETURN(const FileDescriptor lock,
                                lock_cluster_directory(options.location.directory));
    BATCHSTORE_ASSIGN_OR_RETURN(const auto session, ClusterSession::open(cluster_file, Role::kClient));
    if (!options.is_plan_only && !session->query_status().groups.front().leader) {
      return make_failed_precondition("group 0 has no leader; start the cluster first");
    }
    BATCHSTORE_RETURN_IF_ERROR(rewrite_files(*session));
  }
  if (options.is_plan_only) return absl::OkStatus();
  BATCHSTORE_ASSIGN_OR_RETURN(const auto session, ClusterSession::open(cluster_file, Role::kClient));
  BATCHSTORE_RETURN_IF_ERROR(apply_topology(*session, options.ssh_command, options.timeout));
  fmt::print("ready: {}\n", cluster_file.string());
  return absl::OkStatus();
}

absl::Status run_expand(const TopologyChange& options) {
  std::vector<Host> hosts = {{kLoopbackHost, options.server_count}};
  if (options.server_count == 0) {
    BATCHSTORE_ASSIGN_OR_RETURN(hosts, read_host_list(options.host_file, options.servers_per_host));
  }
  PortReservation ports;
  return change_topology(options, [&](const ClusterSession& session) {
    if (options.server_count != 0 && !is_local_cluster(session.get_config())) {
      return make_invalid_argument("--servers applies to a cluster made by `cluster up`; use --hosts");
    }
    const PlanOptions plan_options{.directory = session.get_directory(),
                                   .allows_data_loss = options.allows_data_loss};
    BATCHSTORE_ASSIGN_OR_RETURN(const DeploymentPlan plan,
                                extend_deployment_plan(session.get_config(), hosts, plan_options, ports));
    fmt::print("{}{}", describe_layout(plan.config, plan.parameters),
               plan.tolerances.empty() ? "" : format_tolerance_table(plan.tolerances));
    std::fflush(stdout);
    print_warnings(plan.warnings);
    return absl::OkStatus();
  });
}

absl::Status run_set_read_budget(const TopologyChange& options) {
  return change_topology(options, [&](const ClusterSession& session) {
    ClusterConfig config = session.get_config();
    config.read_budget = options.read_budget;
    return save_cluster_config(config, session.get_directory() / kClusterFileName);
  });
}

}  // namespace

void add_topology_commands(CLI::App& cluster) {
  add_subcommand(cluster, "expand", "Add servers and groups while the cluster serves", add_expand_options,
                 run_expand);
  add_subcommand(cluster, "set-read-budget", "Change the read budget while the cluster serves",
                 add_budget_options, run_set_read_budget);
}

}  // namespace batchstore
