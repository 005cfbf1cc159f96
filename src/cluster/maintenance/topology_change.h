// Changes the nodes or the read budget of a running cluster.
#pragma once

#include "cluster/process.h"
#include "cluster/status/cluster_session.h"

namespace batchstore {

struct ChangeOptions {
  std::filesystem::path directory;
  Command ssh_command;
  Duration timeout = std::chrono::minutes(5);  // For each wait.
  bool is_plan_only = false;                   // Only rewrites the directory's files.
  // Also starts the members and etcd members that are down, and does not require a leader.
  bool repairs_cluster = false;
  std::string departing_host;            // It is skipped if it belongs to another cluster by now.
  bool drains_departing_host = false;    // The groups of its servers then need a leader before the edit.
  std::optional<GroupId> removed_group;  // Its nodes stop once no coordinator relies on them.
  Role role = Role::kAdministrator;      // Of the session that the edit receives.
};

struct TopologyEdit {
  ClusterConfig config;
  std::vector<Node> stopped_nodes;    // Of the earlier configuration.
  std::vector<Node> drained_servers;  // Likewise. Spares take their positions once all checks have passed.
  absl::Status refusal;               // If it is an error, `config` is stored but not applied.
};

using EditFunction = absl::FunctionRef<absl::StatusOr<TopologyEdit>(ClusterSession&, const ClusterStatus&)>;

// Stores the result of `edit_config` in the directory, and brings the cluster to it: installs the files,
// starts the new nodes, restarts the coordinators that have another file, and lets new rows use all groups.
// Changes nothing if the directory is outdated or ssh fails on a new host. Can be repeated after a failure.
absl::Status change_topology(const ChangeOptions& options, EditFunction edit_config);

}  // namespace batchstore
