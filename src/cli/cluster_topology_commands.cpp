// `cluster expand`, `remove-group`, `remove-spares`, `replace-host`, `remove-host` and `set-read-budget`.
#include <unistd.h>

#include <iostream>

#include "cli/client_support.h"
#include "cli/cluster_commands.h"
#include "cli/table_relocation.h"
#include "cluster/maintenance/expansion.h"
#include "cluster/maintenance/group_removal.h"
#include "cluster/maintenance/host_change.h"
#include "cluster/maintenance/witness_addition.h"
#include "cluster/plan/deployment_plan.h"
#include "cluster/status/status_format.h"
#include "common/errors.h"
#include "config/config_file.h"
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
  uint32_t kept_spare_count = 0;
  std::optional<bool> rebalances;
  GroupId group = 0;
  bool removes_servers = false;
  bool cancels_removal = false;
  std::vector<std::string> spare_names;
};

void add_online_options(CLI::App& command, ChangeArguments& arguments) {
  add_directory_option(command, arguments.directory);
  add_ssh_option(command, arguments.change.ssh_command);
  add_duration_option(command, "--timeout", arguments.change.timeout, "Limit for each wait for the nodes");
}

void add_change_options(CLI::App& command, ChangeArguments& arguments) {
  add_online_options(command, arguments);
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
  command.add_option("--keep-spares", arguments.kept_spare_count,
                     "The pool's spares complete new groups only beyond this many (default: 0)");
  command
      .add_flag_function(
          "--rebalance,!--no-rebalance", [&arguments](int64_t count) { arguments.rebalances = count > 0; },
          "Migrate the pool's tables onto all of its groups (default: ask on a terminal)")
      ->excludes("--plan-only");
}

void add_group_options(CLI::App& command, ChangeArguments& arguments) {
  add_online_options(command, arguments);
  command.add_option("GROUP", arguments.group, "The group's number in `cluster status`")->required();
  CLI::Option* pool =
      command.add_option("--pool", arguments.pool,
                         "Takes the tables and the servers (default: the group's pool, if it has another)");
  CLI::Option* removal = command.add_flag("--remove-servers", arguments.removes_servers,
                                          "The servers leave the cluster instead of becoming spares");
  command.add_flag("--cancel", arguments.cancels_removal, "Use the group again after an unfinished removal")
      ->excludes(pool, removal);
}

void add_spare_options(CLI::App& command, ChangeArguments& arguments) {
  add_online_options(command, arguments);
  command.add_option("NAME", arguments.spare_names, "The spares that leave the cluster")->required();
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

std::filesystem::path get_cluster_file(const ChangeArguments& arguments) {
  return std::filesystem::path(arguments.directory) / kClusterFileName;
}

TableRelocation connect_relocation(const ChangeArguments& arguments, const ClusterConfig& config) {
  const std::chrono::duration<double> timeout = arguments.change.timeout;
  return {connect_or_exit({get_cluster_file(arguments), timeout.count()}), config, arguments.change.timeout};
}

bool ask_for_confirmation(const std::string& question) {
  if (isatty(STDIN_FILENO) == 0 || isatty(STDERR_FILENO) == 0) return false;
  std::fflush(stdout);
  fmt::print(stderr, "{} [y/N] ", question);
  std::string answer;
  return std::getline(std::cin, answer) && (answer == "y" || answer == "Y" || answer == "yes");
}

absl::Status offer_rebalancing(const ChangeArguments& arguments, const std::string& pool_name) {
  BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(get_cluster_file(arguments)));
  BATCHSTORE_ASSIGN_OR_RETURN(const PoolId pool, find_pool(config, pool_name));
  const TableRelocation relocation = connect_relocation(arguments, config);
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<TableSpec> tables, relocation.list_unbalanced_tables(pool));
  if (tables.empty()) return absl::OkStatus();
  const std::string finding = fmt::format("{} tables of pool '{}' do not use all of its groups",
                                          tables.size(), config.get_pool(pool).pool_name);
  if (arguments.rebalances || ask_for_confirmation(finding + ". Rebalance them now?"))
    return relocation.migrate_tables(tables, pool);
  fmt::print(stderr, "{}; to rebalance them, repeat the command with --rebalance, or run `table migrate`\n",
             finding);
  return absl::OkStatus();
}

absl::Status run_expand(const ChangeArguments& arguments) {
  ExpansionOptions expansion{.gateways = arguments.gateways};
  BATCHSTORE_RETURN_IF_ERROR(parse_expanded_pool(arguments, expansion));
  if (!arguments.host_file.empty()) {
    BATCHSTORE_ASSIGN_OR_RETURN(expansion.hosts,
                                read_host_list(arguments.host_file, arguments.servers_per_host));
  }
  const bool sizes_pool = expansion.pool.server_count != 0 || !expansion.hosts.empty();
  const bool is_online = sizes_pool && !arguments.change.is_plan_only;
  if (is_online) expansion.kept_spare_count = arguments.kept_spare_count;
  PortReservation ports;
  const auto edit_config = [&](ClusterSession& session,
                               const ClusterStatus& status) -> absl::StatusOr<TopologyEdit> {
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
  };
  BATCHSTORE_RETURN_IF_ERROR(
      run_change(arguments, edit_config, is_online ? Role::kNode : Role::kAdministrator));
  return arguments.rebalances.value_or(is_online) ? offer_rebalancing(arguments, expansion.pool.name)
                                                  : absl::OkStatus();
}

// Returns the pool that has taken the group's tables.
absl::StatusOr<PoolId> retire_group(const ChangeArguments& arguments, ClusterSession& session) {
  const ClusterConfig& config = session.get_config();
  const ClusterStatus status = session.query_status();
  BATCHSTORE_RETURN_IF_ERROR(check_file_current(config, status));
  BATCHSTORE_RETURN_IF_ERROR(add_error_context("nothing was changed", check_cluster_ready(status, {})));
  const TableRelocation relocation = connect_relocation(arguments, config);
  BATCHSTORE_ASSIGN_OR_RETURN(const PoolId pool,
                              relocation.choose_destination(arguments.group, arguments.pool));
  if (pool != config.get_pool_id(arguments.group))
    fmt::print(stderr, "the tables of group {} move to pool '{}'\n", arguments.group,
               config.get_pool(pool).pool_name);
  BATCHSTORE_RETURN_IF_ERROR(relocation.retire_group(arguments.group, pool));
  return pool;
}

absl::Status run_remove_group(const ChangeArguments& arguments) {
  const GroupId group = arguments.group;
  BATCHSTORE_ASSIGN_OR_RETURN(const auto session,
                              ClusterSession::open(get_cluster_file(arguments), Role::kAdministrator));
  const ClusterConfig& config = session->get_config();
  if (group >= config.group_count || (arguments.cancels_removal && config.is_group_removed(group))) {
    return make_invalid_argument("the cluster has no group {}; its groups are: {}", group,
                                 fmt::join(list_remaining_groups(config), ", "));
  }
  if (arguments.cancels_removal) return connect_relocation(arguments, config).open_group(group);
  std::optional<PoolId> spare_pool;
  if (!config.is_group_removed(group)) {
    BATCHSTORE_ASSIGN_OR_RETURN(const PoolId pool, retire_group(arguments, *session));
    if (!arguments.removes_servers) spare_pool = pool;
  }
  ChangeArguments removal = arguments;
  removal.change.removed_group = group;
  PortReservation ports;
  return run_change(
      removal, [&](ClusterSession& current, const ClusterStatus&) -> absl::StatusOr<TopologyEdit> {
        BATCHSTORE_ASSIGN_OR_RETURN(TopologyEdit edit,
                                    remove_group(current.get_config(), group, spare_pool, ports));
        const std::span spares = std::span(edit.config.servers).subspan(current.get_config().servers.size());
        if (!spares.empty())
          fmt::print("the servers of group {} become the spares {} to {}\n", group, spares.front().name,
                     spares.back().name);
        return edit;
      });
}

absl::Status run_remove_spares(const ChangeArguments& arguments) {
  const auto edit_config = [&](ClusterSession& session, const ClusterStatus& status) {
    return remove_spares(session.get_config(), status, arguments.spare_names);
  };
  return run_change(arguments, edit_config, Role::kNode);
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
  add_subcommand(cluster, "remove-group", "Migrate a group's tables away, and release its servers",
                 add_group_options, run_remove_group);
  add_subcommand(cluster, "remove-spares", "Stop spares, and remove them from the cluster", add_spare_options,
                 run_remove_spares);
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
