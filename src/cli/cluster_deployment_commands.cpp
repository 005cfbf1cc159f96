// `cluster plan`, `deploy` and `start-host`.
#include <thread>

#include "cli/cluster_commands.h"
#include "cluster/plan/deployment_plan.h"
#include "cluster/polling.h"
#include "cluster/remote/cluster_deployment.h"
#include "cluster/status/status_format.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

constexpr size_t kMaxHostListBytes = size_t{4} << 20U;

struct DeployArguments : DeployOptions {
  ClusterLocation location;
};

void add_remote_options(CLI::App& command, DeployArguments& options) {
  add_directory_option(command, options.location.directory);
  add_ssh_option(command, options.ssh_command);
  add_duration_option(command, "--timeout", options.timeout, "Limit for each wait for the nodes");
}

void add_deploy_options(CLI::App& command, DeployArguments& options) {
  add_remote_options(command, options);
  // Off because the cluster does not serve meanwhile. A new wire version and a change of [timing] need it.
  command.add_flag("--full-stop", options.stops_all_nodes,
                   "Stop all nodes after the installation, and start them again");
}

absl::Status run_deploy(const DeployArguments& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(
      const auto session, ClusterSession::open(options.location.get_cluster_file(), Role::kAdministrator));
  BATCHSTORE_RETURN_IF_ERROR(deploy_cluster(*session, options));
  fmt::print(stderr, "ready: {}\n", options.location.get_cluster_file().string());
  return absl::OkStatus();
}

struct PlanRequest {
  std::string host_file;
  std::optional<uint32_t> servers_per_host;
  PlanOptions plan;
  DeployArguments deploy;
  bool deploys = false;
  bool prints_json = false;
};

CLI::Option* add_path_option(CLI::App& command, const char* name, std::filesystem::path& path,
                             const char* description) {
  return command
      .add_option_function<std::string>(
          name, [&path](const std::string& text) { path = text; }, description)
      ->default_str(path.string());
}

void add_plan_options(CLI::App& command, PlanRequest& options) {
  command.add_option("HOST_FILE", options.host_file, "One line per machine: HOST [SERVERS [RACK]]")
      ->required();
  add_remote_options(command, options.deploy);
  command.add_option("--servers-per-host", options.servers_per_host, "For lines without a count")
      ->check(CLI::Range(1, 4096));
  add_cluster_options(command, options.plan.cluster);
  add_gateway_hosts_option(command, options.plan.cluster.gateways);
  add_path_option(command, "--data-root", options.plan.data_root,
                  "A node stores its data in DATA_ROOT/NAME/data");
  command.add_option("--first-port", options.plan.first_port, "Each host uses two ports per node from here")
      ->check(CLI::Range(1024, 65535))
      ->capture_default_str();
  EtcdConfig& etcd = options.plan.existing_etcd;
  CLI::Option* endpoints =
      command.add_option("--etcd-endpoints", etcd.endpoints, "Comma-separated URLs of an existing etcd")
          ->delimiter(',')
          ->allow_extra_args(false);
  add_path_option(command, "--etcd-ca-file", etcd.ca_file, "Its certificate authority")->needs(endpoints);
  add_path_option(command, "--etcd-certificate-file", etcd.certificate_file, "A client certificate for it")
      ->needs(endpoints);
  add_path_option(command, "--etcd-key-file", etcd.key_file, "That certificate's key")->needs(endpoints);
  // These two allow a trial on one or two machines, or with an etcd that has no certificates. They are off
  // because a production cluster needs neither. See journal/user-files.md.
  command
      .add_flag("--allow-insecure-etcd", options.plan.allows_insecure_etcd, "Accept a remote http:// etcd")
      ->needs(endpoints);
  command.add_flag("--allow-data-loss", options.plan.allows_data_loss,
                   "Accept a layout in which losing one host loses rows");
  command.add_flag("--deploy", options.deploys, "Also run `cluster deploy`");
  command.add_flag("--json", options.prints_json, "Print JSON");
}

std::string format_plan(const DeploymentPlan& plan, bool prints_json) {
  if (!prints_json) {
    return fmt::format("{}hosts {}, etcd endpoints {}\n\n{}", describe_pools(plan.config, plan.layouts),
                       list_hosts(plan.config).size(), plan.config.etcd.endpoints.size(),
                       format_tolerance_table(plan.tolerances) + format_zone_loss_table(plan.zone_losses));
  }
  Json json = {{"code", plan.config.get_pool(find_pool(plan.config, "").value()).code},
               {"servers", plan.config.servers.size()},
               {"gateways", plan.config.gateways.size()},
               {"hosts", list_hosts(plan.config)}};
  for (PoolId id = 0; id < plan.config.count_pools(); ++id) {
    const PoolConfig pool = plan.config.get_pool(id);
    json["pools"].push_back({{"name", pool.pool_name},
                             {"code", pool.code},
                             {"read_budget", pool.read_budget},
                             {"servers", count_pool_servers(plan.config, id)},
                             {"groups", plan.config.list_groups(id)}});
  }
  for (const auto& [group, tolerance] : plan.tolerances) {
    json["groups"].push_back(convert_tolerance_to_json(tolerance));
    json["groups"].back()["zones"] = convert_zone_losses_to_json(plan.zone_losses[group]);
  }
  return format_json(json);
}

absl::Status run_plan(const PlanRequest& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<Host> hosts,
                              read_host_list(options.host_file, options.servers_per_host));
  PlanOptions plan_options = options.plan;
  plan_options.directory = options.deploy.location.directory;
  BATCHSTORE_ASSIGN_OR_RETURN(const DeploymentPlan plan, write_deployment_plan(hosts, plan_options));
  fmt::print("{}", format_plan(plan, options.prints_json));
  std::fflush(stdout);
  print_warnings(plan.warnings);
  return options.deploys ? run_deploy(options.deploy) : absl::OkStatus();
}

struct StartHostOptions {
  ClusterLocation location;
  std::string host;
  bool stays_in_foreground = false;
  Duration timeout = std::chrono::seconds(120);
};

void add_start_host_options(CLI::App& command, StartHostOptions& options) {
  add_directory_option(command, options.location.directory);
  command.add_option("HOST", options.host, "This machine, as the host list names it")->required();
  command.add_flag("--foreground", options.stays_in_foreground,
                   "Keep running: restart nodes that exit, and stop them on SIGTERM");
  add_duration_option(command, "--timeout", options.timeout, "Limit for the start");
}

// Start failures are warnings, so that one bad disk does not stop the host's other nodes.
absl::Status supervise_nodes(ClusterSession& session, const std::vector<Node>& nodes, Duration timeout) {
  cancel_waits_on_signal();
  get_executable_path();  // Before any upgrade, even if no node needs to start until then.
  while (!is_wait_cancelled()) {
    reap_exited_children();
    std::vector<Node> stopped_nodes = nodes;
    std::erase_if(stopped_nodes,
                  [&](const Node& node) { return session.get_supervisor().find_pid(node).has_value(); });
    const absl::Status status =
        stopped_nodes.empty() ? absl::OkStatus() : session.start_nodes(stopped_nodes, timeout);
    if (!status.ok()) print_warnings({std::string(status.message())});
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  return session.stop_nodes(nodes);
}

absl::Status run_start_host(const StartHostOptions& options) {
  const auto is_selected = [&](const Node& node) { return is_on_host(*node.config, options.host); };
  BATCHSTORE_ASSIGN_OR_RETURN(
      const auto session, ClusterSession::open_for_nodes(options.location.get_cluster_file(), is_selected));
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<Node> nodes,
                              find_host_nodes(session->get_config(), options.host));
  if (options.stays_in_foreground) return supervise_nodes(*session, nodes, options.timeout);
  return session->start_nodes(nodes, options.timeout);
}

}  // namespace

absl::StatusOr<std::vector<Host>> read_host_list(const std::string& path,
                                                 std::optional<uint32_t> servers_per_host) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxHostListBytes));
  const absl::StatusOr<HostList> list = parse_host_list(text, servers_per_host);
  if (!list.ok()) return add_error_context(path, list.status());
  print_warnings(list->warnings);
  return list->hosts;
}

void add_deployment_commands(CLI::App& cluster) {
  add_subcommand(cluster, "plan", "Turn a host list into configuration, secrets and systemd units",
                 add_plan_options, run_plan);
  add_subcommand(cluster, "deploy", "Install and start a planned cluster over ssh", add_deploy_options,
                 run_deploy);
  add_subcommand(cluster, "start-host", "Start one host's nodes of a planned cluster, without systemd",
                 add_start_host_options, run_start_host);
}

}  // namespace batchstore
