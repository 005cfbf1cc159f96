// `cluster expand`, `replace-host`, `remove-host` and `set-read-budget`.
#include "cli/cluster_commands.h"
#include "cluster/maintenance/expansion.h"
#include "cluster/maintenance/host_change.h"
#include "cluster/maintenance/witness_addition.h"
#include "cluster/plan/deployment_plan.h"
#include "cluster/status/status_format.h"
#include "common/errors.h"
#include "config/config_schema.h"

namespace batchstore {
namespace {

struct ChangeArguments {
  std::string directory;
  ChangeOptions change;
  bool allows_data_loss = false;
  std::string host_file;
  std::optional<uint32_t> servers_per_host;
  uint32_t server_count = 0;
  GatewayOptions gateways;
  std::string host;
  Host replacement;
  bool is_confirmed_stopped = false;
  uint32_t read_budget = 0;
  std::string pool;
  std::optional<std::string> code;
  std::optional<uint32_t> new_pool_read_budget;
};

void add_change_options(CLI::App& command, ChangeArguments& arguments) {
  add_directory_option(command, arguments.directory);
  add_ssh_option(command, arguments.change.ssh_command);
  add_duration_option(command, "--timeout", arguments.change.timeout, "Limit for each wait for the nodes");
  command.add_flag("--plan-only", arguments.change.is_plan_only,
                   "Only rewrite the directory's files; repeat the command to apply them");
}

void add_expand_options(CLI::App& command, ChangeArguments& arguments) {
  add_change_options(command, arguments);
  CLI::App& size = *command.add_option_group("size")->require_option(1, 3);
  CLI::Option* hosts =
      size.add_option("--hosts", arguments.host_file, "The longer host list, with the existing machines too");
  size.add_option("--servers", arguments.server_count,
                  "The new total of the pool's servers, in a local cluster")
      ->check(CLI::Range(1U, kMaxServerCount))
      ->excludes(hosts);
  size.add_option("--pool", arguments.pool,
                  "NAME of the pool that takes the added servers, or NAME=SERVERS:SPEC[:READ_BUDGET]");
  command.add_option("--code", arguments.code, "The code of a new pool");
  command
      .add_option("--read-budget", arguments.new_pool_read_budget,
                  "Of a new pool (default: that of the default pool)")
      ->check(CLI::Range(0U, kMaxReadBudget));
  add_gateway_count_option(size, arguments.gateways);
  add_gateway_hosts_option(size, arguments.gateways);
  command.add_option("--servers-per-host", arguments.servers_per_host, "For lines without a count")
      ->check(CLI::Range(1, 4096));
  command.add_flag("--allow-data-loss", arguments.allows_data_loss,
                   "Accept new groups in which losing one host loses rows");
}

void add_departure_options(CLI::App& command, ChangeArguments& arguments) {
  add_change_options(command, arguments);
  arguments.change.repairs_cluster = true;
  command.add_option("HOST", arguments.host, "The machine that leaves the cluster")
      ->required()
      ->transform(normalize_host);
}

void add_remove_options(CLI::App& command, ChangeArguments& arguments) {
  add_departure_options(command, arguments);
  arguments.change.drains_departing_host = true;
  command.add_flag("--allow-data-loss", arguments.allows_data_loss,
                   "Accept a layout in which losing one host loses rows");
}

void add_replace_options(CLI::App& command, ChangeArguments& arguments) {
  add_departure_options(command, arguments);
  command.add_option("NEW_HOST", arguments.replacement.name, "The machine that takes its nodes")
      ->required()
      ->transform(normalize_host);
  command.add_option("--rack", arguments.replacement.rack, "The rack of NEW_HOST; default: that of HOST");
  command.add_option("--zone", arguments.replacement.zone, "The zone of NEW_HOST; default: that of HOST");
  command.add_flag("--confirm-stopped", arguments.is_confirmed_stopped,
                   "The processes of HOST have ended, and are not merely suspended or unreachable");
}

void add_budget_options(CLI::App& command, ChangeArguments& arguments) {
  add_change_options(command, arguments);
  command.add_option("--pool", arguments.pool, "The pool (default: \"default\", or the first pool)");
  command.add_option("BUDGET", arguments.read_budget, "Symbols per second and server; 0 means no limit")
      ->required()
      ->check(CLI::Range(0U, kMaxReadBudget));
}

absl::Status run_change(const ChangeArguments& arguments, EditFunction edit_config,
                        Role role = Role::kAdministrator) {
  ChangeOptions options = arguments.change;
  options.directory = arguments.directory;
  options.departing_host = arguments.host;
  options.role = role;
  BATCHSTORE_RETURN_IF_ERROR(change_topology(options, edit_config));
  if (!options.is_plan_only) fmt::print("ready: {}\n", (options.directory / kClusterFileName).string());
  return absl::OkStatus();
}

absl::Status parse_expanded_pool(const ChangeArguments& arguments, ExpansionOptions& expansion) {
  if (arguments.pool.find('=') == std::string::npos) {
    if (!arguments.pool.empty() && arguments.server_count == 0 && arguments.host_file.empty())
      return make_invalid_argument("--pool {} needs --servers or --hosts", arguments.pool);
    expansion.pool = {arguments.pool, arguments.server_count, arguments.code, arguments.new_pool_read_budget};
    expansion.may_create_pool = arguments.code.has_value();
    return absl::OkStatus();
  }
  if (arguments.server_count != 0 || arguments.code)
    return make_invalid_argument("--pool {} excludes --servers and --code", arguments.pool);
  BATCHSTORE_ASSIGN_OR_RETURN(expansion.pool, parse_pool_request(arguments.pool));
  if (!expansion.pool.read_budget) expansion.pool.read_budget = arguments.new_pool_read_budget;
  expansion.may_create_pool = true;
  return absl::OkStatus();
}

absl::Status run_expand(const ChangeArguments& arguments) {
  ExpansionOptions expansion{.gateways = arguments.gateways};
  BATCHSTORE_RETURN_IF_ERROR(parse_expanded_pool(arguments, expansion));
  if (!arguments.host_file.empty()) {
    BATCHSTORE_ASSIGN_OR_RETURN(expansion.hosts,
                                read_host_list(arguments.host_file, arguments.servers_per_host));
  }
  PortReservation ports;
  return run_change(
      arguments, [&](ClusterSession& session, const ClusterStatus& status) -> absl::StatusOr<TopologyEdit> {
        const ClusterConfig& config = session.get_config();
        if (expansion.pool.server_count != 0 && expansion.hosts.empty() && !is_local_cluster(config))
          return make_invalid_argument("--servers applies to a cluster made by `cluster up`; use --hosts");
        BATCHSTORE_ASSIGN_OR_RETURN(TopologyEdit edit, expand_cluster(config, status, expansion, ports));
        DeploymentPlan plan{edit.config};
        BATCHSTORE_ASSIGN_OR_RETURN(plan.layouts, make_pool_layouts(plan.config));
        if (!is_local_cluster(config)) {
          BATCHSTORE_RETURN_IF_ERROR(
              assess_plan(plan, arguments.allows_data_loss, count_known_groups(config, status)));
        }
        fmt::print("{}{}", describe_pools(plan.config, plan.layouts),
                   plan.tolerances.empty()
                       ? ""
                       : format_tolerance_table(plan.tolerances) + format_zone_loss_table(plan.zone_losses));
        std::fflush(stdout);
        print_warnings(plan.warnings);
        return edit;
      });
}

absl::Status run_replace_host(const ChangeArguments& arguments) {
  const auto edit_config = [&](ClusterSession& session, const ClusterStatus& status) {
    return replace_host(session, status, arguments.host, arguments.replacement,
                        arguments.is_confirmed_stopped);
  };
  return run_change(arguments, edit_config, Role::kNode);
}

absl::Status run_remove_host(const ChangeArguments& arguments) {
  const auto edit_config = [&](ClusterSession& session, const ClusterStatus& status) {
    return remove_host(session, status, arguments.host, arguments.allows_data_loss,
                       arguments.change.is_plan_only);
  };
  return run_change(arguments, edit_config, Role::kNode);
}

absl::Status run_set_read_budget(const ChangeArguments& arguments) {
  return run_change(
      arguments,
      [&](ClusterSession& session, const ClusterStatus& /*status*/) -> absl::StatusOr<TopologyEdit> {
        TopologyEdit edit{session.get_config()};
        BATCHSTORE_ASSIGN_OR_RETURN(const PoolId pool, find_pool(edit.config, arguments.pool));
        if (edit.config.get_read_budget(pool) != arguments.read_budget) ++edit.config.address_revision;
        edit.config.set_read_budget(pool, arguments.read_budget);
        return edit;
      });
}

absl::Status run_add_witnesses(const ChangeArguments& arguments) {
  PortReservation ports;
  return run_change(
      arguments,
      [&](ClusterSession& session, const ClusterStatus& /*status*/) -> absl::StatusOr<TopologyEdit> {
        TopologyEdit edit{session.get_config()};
        if (!edit.config.witnesses.empty()) return edit;
        ++edit.config.address_revision;  // A coordinator that does not know the witnesses must not take over.
        BATCHSTORE_RETURN_IF_ERROR(add_witnesses(edit.config, ports));
        return edit;
      });
}

}  // namespace

void add_topology_commands(CLI::App& cluster) {
  add_subcommand(cluster, "expand", "Add servers, groups or gateways while the cluster serves",
                 add_expand_options, run_expand);
  add_subcommand(cluster, "replace-host", "Move the nodes of a dead machine to a new one",
                 add_replace_options, run_replace_host);
  add_subcommand(cluster, "remove-host",
                 "Move a machine's positions to spares, and its other nodes to other hosts",
                 add_remove_options, run_remove_host);
  add_subcommand(cluster, "add-witnesses", "Give witnesses to a cluster that has none, while it serves",
                 add_change_options, run_add_witnesses);
  add_subcommand(cluster, "set-read-budget", "Change the read budget while the cluster serves",
                 add_budget_options, run_set_read_budget);
}

}  // namespace batchstore
