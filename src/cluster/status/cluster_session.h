// An existing cluster, opened for administration.
#pragma once

#include "cluster/local/node_supervisor.h"
#include "cluster/status/cluster_status.h"

namespace batchstore {

class ClusterSession {
 public:
  // Reads the cluster file and the secret of `role`.
  static absl::StatusOr<std::unique_ptr<ClusterSession>> open(const std::filesystem::path& cluster_file,
                                                              Role role,
                                                              Duration reply_timeout = kDefaultReplyTimeout);
  // For starting and stopping the nodes that satisfy `is_selected`. Reads no secret if all of them are etcd
  // members, whose host may have none.
  static absl::StatusOr<std::unique_ptr<ClusterSession>> open_for_nodes(
      const std::filesystem::path& cluster_file, absl::FunctionRef<bool(const Node&)> is_selected);

  const std::filesystem::path& get_directory() const { return directory_; }
  const ClusterConfig& get_config() const { return config_; }
  const PoolLayouts& get_layouts() const { return layouts_; }
  const LayoutParameters& get_parameters(GroupId group) const {
    return layouts_[config_.get_pool_id(group)]->get_parameters();
  }
  AdminClient& get_client() { return *client_; }
  NodeSupervisor& get_supervisor() { return *supervisor_; }

  ClusterStatus query_status();

  // Polls the status until `check` returns anything but Unavailable; see wait_until.
  absl::Status wait_for_status(Duration timeout, absl::FunctionRef<absl::Status(const ClusterStatus&)> check);

  // Starts the nodes that are not running, on this machine, and returns the first failure.
  absl::Status start_nodes(const std::vector<Node>& nodes, Duration timeout);
  absl::Status stop_nodes(const std::vector<Node>& nodes);

 private:
  ClusterSession() = default;
  static absl::StatusOr<std::unique_ptr<ClusterSession>> open_without_client(
      const std::filesystem::path& cluster_file);

  std::filesystem::path directory_;
  ClusterConfig config_;
  PoolLayouts layouts_;
  std::unique_ptr<AdminClient> client_;
  std::unique_ptr<NodeSupervisor> supervisor_;
};

}  // namespace batchstore
