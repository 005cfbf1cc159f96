#include "cluster/local/local_cluster.h"

#include <set>

#include "cluster/local/local_config.h"
#include "cluster/local/port_owner.h"
#include "cluster/polling.h"
#include "cluster/status/cluster_session.h"
#include "config/config_file.h"
#include "config/text_file.h"
#include "io/tcp_network.h"

namespace batchstore {
namespace {

// A standby that has just read a repaired etcd clears its error well within this time.
constexpr Duration kMetadataErrorTimeout = std::chrono::seconds(3);

bool has_entries(const NodeConfig& node) {
  std::error_code error;
  return !std::filesystem::is_empty(node.data_directory, error) && !error;
}

// Refuses before etcd writes to what may be the mount point of its disk.
absl::Status check_metadata_present(const ClusterConfig& config) {
  const std::vector<NodeConfig>& members = config.etcd.members;
  if (members.empty() || std::ranges::any_of(members, has_entries) ||
      std::ranges::none_of(config.servers, has_entries))
    return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{} is empty, but the servers have data; restore it, because it holds the catalog of "
                  "tables, or run `batchstore cluster rebuild-metadata`",
                  members.front().data_directory.string()));
}

// One run of `cluster up` on a configuration that has been written.
class ClusterLauncher {
 public:
  ClusterLauncher(ClusterSession& session, Duration timeout, bool is_new, std::vector<std::string>& warnings)
      : session_(session), timeout_(timeout), is_new_(is_new), warnings_(warnings) {}

  absl::Status launch_cluster() {
    BATCHSTORE_RETURN_IF_ERROR(check_metadata_present(session_.get_config()));
    // A leader evicts the servers that do not reply, so the coordinators start last.
    std::vector<Node> nodes = list_nodes(session_.get_config(), NodeRole::kEtcd);
    for (const NodeRole role : {NodeRole::kWitness, NodeRole::kServer})
      std::ranges::copy(list_nodes(session_.get_config(), role), std::back_inserter(nodes));
    BATCHSTORE_RETURN_IF_ERROR(start_nodes(nodes));
    BATCHSTORE_RETURN_IF_ERROR(start_nodes(list_nodes(session_.get_config(), NodeRole::kCoordinator)));
    BATCHSTORE_RETURN_IF_ERROR(start_nodes(list_nodes(session_.get_config(), NodeRole::kGateway)));
    return wait_until_ready();
  }

 private:
  size_t count_running_nodes(NodeRole role, GroupId group) const {
    return std::ranges::count_if(
        running_nodes_, [&](const Node& node) { return node.role == role && node.config->group == group; });
  }

  // Returns whether the node's group might serve with the nodes of that role that are running.
  bool can_serve_without(const Node& node) const {
    const LayoutParameters& parameters = session_.get_parameters(node.config->group);
    const size_t running_count = count_running_nodes(node.role, node.config->group);
    if (node.role == NodeRole::kServer) return running_count > parameters.position_count / 2;
    return node.role == NodeRole::kGateway || node.role == NodeRole::kWitness ||
           (node.role == NodeRole::kCoordinator && running_count > 0);
  }

  // On a restart, a node that its group can do without is only a warning. The other pools start
  // although one cannot.
  absl::Status handle_failure(const Node& node, const absl::Status& cause) {
    std::erase_if(running_nodes_, [&](const Node& other) { return other.config == node.config; });
    if (is_new_ || is_wait_cancelled()) return cause;
    if (!can_serve_without(node)) {
      const ClusterConfig& config = session_.get_config();
      failed_pools_.insert(config.get_pool_id(node.config->group));
      if (!has_group(node.role) || failed_pools_.size() == list_remaining_pools(config).size()) return cause;
    }
    warnings_.emplace_back(cause.message());
    first_start_failure_.Update(cause);
    return absl::OkStatus();
  }

  absl::Status start_nodes(std::vector<Node> nodes) {
    std::erase_if(nodes, [](const Node& node) { return node.config->is_removed; });
    running_nodes_.insert(running_nodes_.end(), nodes.begin(), nodes.end());
    for (const StartFailure& failure :
         session_.get_supervisor().start_nodes(session_.get_client(), nodes, timeout_)) {
      BATCHSTORE_RETURN_IF_ERROR(handle_failure(failure.node, failure.cause));
    }
    return absl::OkStatus();
  }

  absl::Status handle_exited_nodes() {
    for (const Node& node : std::vector(running_nodes_)) {
      const absl::Status status = session_.get_supervisor().check_node_running(node);
      if (status.ok()) continue;
      BATCHSTORE_RETURN_IF_ERROR(handle_failure(node, add_error_context(node.get_name(), status)));
    }
    return absl::OkStatus();
  }

  absl::Status check_metadata_usable(const ClusterStatus& status) {
    const auto now = std::chrono::steady_clock::now();
    for (const GroupStatus& group : status.groups) {
      if (group.metadata_error.empty()) continue;
      return now - last_usable_time_ < kMetadataErrorTimeout ? absl::OkStatus()
                                                             : absl::DataLossError(group.metadata_error);
    }
    last_usable_time_ = now;
    return absl::OkStatus();
  }

  absl::Status wait_until_ready() {
    last_usable_time_ = std::chrono::steady_clock::now();
    ClusterStatus status;
    absl::Status result = wait_until(timeout_, [&] {
      status = session_.query_status();
      BATCHSTORE_RETURN_IF_ERROR(handle_exited_nodes());
      BATCHSTORE_RETURN_IF_ERROR(check_metadata_usable(status));
      if (failed_pools_.empty()) return check_cluster_ready(status, running_nodes_);
      const ClusterConfig& config = session_.get_config();
      for (GroupId group = 0; group < config.group_count; ++group) {
        if (!failed_pools_.contains(config.get_pool_id(group)))
          BATCHSTORE_RETURN_IF_ERROR(check_group_serving(status, group));
      }
      return make_failed_precondition("pool '{}' cannot start",
                                      config.get_pool(*failed_pools_.begin()).pool_name);
    });
    if (result.ok() || is_new_ || is_wait_cancelled()) return result;
    if (!check_cluster_ready(status, {}).ok()) {
      return first_start_failure_.ok()
                 ? result
                 : add_error_context(std::string(result.message()), first_start_failure_);
    }
    warnings_.emplace_back(result.message());
    return absl::OkStatus();
  }

  ClusterSession& session_;
  Duration timeout_;
  bool is_new_;
  std::vector<std::string>& warnings_;
  std::vector<Node> running_nodes_;
  std::set<PoolId> failed_pools_;
  absl::Status first_start_failure_;
  std::chrono::steady_clock::time_point last_usable_time_;
};

bool has_readable_pool(ClusterSession& session) {
  const ClusterStatus status = session.query_status();
  const auto accepts_reads = [&](GroupId group) { return status.groups[group].leader_status.accepts_reads; };
  for (const PoolId pool : list_remaining_pools(session.get_config())) {
    if (std::ranges::all_of(session.get_config().list_groups(pool), accepts_reads)) return true;
  }
  return false;
}

absl::Status launch_cluster(Duration timeout, bool is_new, LocalClusterReport& report) {
  BATCHSTORE_ASSIGN_OR_RETURN(const auto session,
                              ClusterSession::open(report.cluster_file, Role::kAdministrator));
  report.description = describe_pools(session->get_config(), session->get_layouts());
  absl::Status status = ClusterLauncher(*session, timeout, is_new, report.warnings).launch_cluster();
  if (status.ok()) return status;
  if (!is_new && !is_wait_cancelled() && has_readable_pool(*session)) {
    return add_error_context("the cluster keeps running and serves reads, but is not ready", status);
  }
  session->get_supervisor().stop_spawned_nodes().IgnoreError();
  return status;
}

// Keeps the logs, which explain the failure.
void remove_new_cluster(const std::filesystem::path& directory) {
  std::error_code ignored_error;
  for (const char* name : {kClusterFileName, kNodesDirectoryName, kSecretsDirectoryName, kStateDirectoryName,
                           kPortOwnerFileName}) {
    std::filesystem::remove_all(directory / name, ignored_error);
  }
}

}  // namespace

absl::StatusOr<LocalClusterReport> start_local_cluster(const LocalClusterOptions& options) {
  raise_open_file_limit();
  LocalClusterOptions resolved = options;
  resolved.directory = get_parent_directory(options.directory / kClusterFileName);
  BATCHSTORE_RETURN_IF_ERROR(create_directory_tree(resolved.directory));
  BATCHSTORE_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(resolved.directory));

  LocalClusterReport report{.cluster_file = resolved.directory / kClusterFileName};
  std::error_code error;
  const bool is_new = !std::filesystem::exists(report.cluster_file, error) && !error;
  PortReservation ports;
  BATCHSTORE_RETURN_IF_ERROR(is_new ? create_local_config(resolved, ports)
                                    : reuse_local_config(resolved, ports, report.warnings));
  absl::Status status = launch_cluster(options.timeout, is_new, report);
  if (status.ok()) return report;
  if (is_new) remove_new_cluster(resolved.directory);
  return status;
}

absl::Status stop_local_cluster(const std::filesystem::path& directory) {
  BATCHSTORE_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory));
  BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(directory / kClusterFileName));
  return NodeSupervisor(directory, config).stop_nodes(list_nodes(config));
}

}  // namespace batchstore
