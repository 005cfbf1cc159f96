// `cluster up`, `down`, `start-node` and `stop-node`.
#include "cli/cluster_commands.h"
#include "cluster/local/local_cluster.h"
#include "cluster/local/owner_watchdog.h"
#include "cluster/polling.h"
#include "cluster/status/cluster_session.h"
#include "common/errors.h"

namespace batchstore {
namespace {

struct UpOptions {
  std::string directory;
  LocalClusterOptions cluster;
  std::optional<pid_t> owner_pid;
};

void add_up_options(CLI::App& command, UpOptions& options) {
  add_directory_option(command, options.directory);
  command
      .add_option("--servers", options.cluster.server_count,
                  "Number of storage servers of a new cluster's pool \"default\"")
      ->check(CLI::Range(1U, kMaxLocalServerCount));
  add_cluster_options(command, options.cluster.cluster);
  // Off because each node then takes one more thread and a second port, which nothing on a development
  // machine scrapes. `cluster plan` always turns it on. See journal/operations.md.
  command.add_flag("--metrics", options.cluster.has_metrics, "Give each node a Prometheus endpoint");
  // Off because only root can read loopback traffic, and encryption costs CPU time and memory. Turn it on to
  // measure what a deployment does. See journal/encryption.md.
  command.add_flag("--encrypt", options.cluster.cluster.encrypts,
                   "Encrypt traffic although it stays on loopback");
  add_duration_option(command, "--timeout", options.cluster.timeout, "Limit for each phase of the start");
  command.add_option("--owner-pid", options.owner_pid,
                     "Stop a new cluster and delete its directory when this process exits");
}

absl::Status run_up(const UpOptions& options) {
  if (options.owner_pid) {
    BATCHSTORE_RETURN_IF_ERROR(start_owner_watchdog(options.directory, *options.owner_pid));
  }
  cancel_waits_on_signal();
  LocalClusterOptions cluster = options.cluster;
  cluster.directory = options.directory;
  BATCHSTORE_ASSIGN_OR_RETURN(const LocalClusterReport report, start_local_cluster(cluster));
  print_warnings(report.warnings);
  fmt::print("{}ready: {}\n", report.description, report.cluster_file.string());
  return absl::OkStatus();
}

struct NodeSelection {
  ClusterLocation location;
  std::vector<std::string> names;
  bool waits_for_sync = false;
  Duration timeout = std::chrono::seconds(120);
};

void add_stop_node_options(CLI::App& command, NodeSelection& options) {
  add_directory_option(command, options.location.directory);
  command.add_option("NAME", options.names, "Nodes, as `cluster status --all` names them")->required();
}

void add_start_node_options(CLI::App& command, NodeSelection& options) {
  add_stop_node_options(command, options);
  command.add_flag("--wait", options.waits_for_sync, "Also wait until the servers have caught up");
  add_duration_option(command, "--timeout", options.timeout, "Limit for the start, and for --wait");
}

absl::StatusOr<std::vector<Node>> find_nodes(const ClusterConfig& config,
                                             const std::vector<std::string>& names) {
  std::vector<Node> nodes;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    BATCHSTORE_ASSIGN_OR_RETURN(nodes.emplace_back(), find_node(config, name));
  }
  return nodes;
}

absl::StatusOr<std::unique_ptr<ClusterSession>> open_session(const NodeSelection& options) {
  return ClusterSession::open_for_nodes(options.location.get_cluster_file(), [&](const Node& node) {
    return options.waits_for_sync || std::ranges::count(options.names, node.get_name()) != 0;
  });
}

absl::Status run_start_node(const NodeSelection& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const auto session, open_session(options));
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<Node> nodes,
                              find_nodes(session->get_config(), options.names));
  BATCHSTORE_RETURN_IF_ERROR(session->start_nodes(nodes, options.timeout));
  if (!options.waits_for_sync) return absl::OkStatus();
  return session->wait_for_status(
      options.timeout, [&](const ClusterStatus& status) { return check_cluster_ready(status, nodes); });
}

absl::Status run_stop_node(const NodeSelection& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const auto session, open_session(options));
  // The nodes of a group still run after the file has been changed.
  std::vector<std::string> names = options.names;
  std::vector<Node> nodes = list_nodes(session->get_config());
  std::erase_if(nodes, [&](const Node& node) {
    return !node.config->is_removed || std::erase(names, node.get_name()) == 0;
  });
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<Node> other_nodes, find_nodes(session->get_config(), names));
  nodes.insert(nodes.end(), other_nodes.begin(), other_nodes.end());
  return session->stop_nodes(nodes);
}

absl::Status run_down(const std::string& directory) { return stop_local_cluster(directory); }

}  // namespace

void add_lifecycle_commands(CLI::App& cluster) {
  add_subcommand(cluster, "up", "Start a cluster on this machine, or restart the one in the directory",
                 add_up_options, run_up);
  add_subcommand(cluster, "down", "Stop the directory's nodes and keep their data", add_directory_option,
                 run_down);
  add_subcommand(cluster, "start-node", "Start nodes on this machine", add_start_node_options,
                 run_start_node);
  add_subcommand(cluster, "stop-node", "Stop nodes on this machine gracefully", add_stop_node_options,
                 run_stop_node);
}

}  // namespace batchstore
