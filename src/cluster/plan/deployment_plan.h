// `cluster plan`: from a host list to a directory with everything that a deployment needs.
#pragma once

#include <map>

#include "cluster/plan/cluster_creation.h"
#include "cluster/plan/zone_loss.h"

namespace batchstore {

struct PlanOptions {
  std::filesystem::path directory;
  ClusterOptions cluster;
  std::filesystem::path data_root = kDefaultDataRoot;
  uint16_t first_port = 7400;
  // With endpoints, an existing etcd. Its files are copied into the plan.
  EtcdConfig existing_etcd;
  bool allows_insecure_etcd = false;
  bool allows_data_loss = false;  // Accepts a layout in which losing one host loses rows.
};

struct DeploymentPlan {
  ClusterConfig config;
  PoolLayouts layouts;
  std::map<GroupId, GroupTolerance> tolerances;    // Omits the removed groups.
  std::vector<std::vector<ZoneLoss>> zone_losses;  // By group.
  std::vector<std::string> warnings;
};

// Fails if the directory already holds a cluster, whose secrets a new plan would replace.
absl::StatusOr<DeploymentPlan> write_deployment_plan(const std::vector<Host>& hosts,
                                                     const PlanOptions& options);

// Fills in the layouts, tolerances, zone losses and warnings. Unless `allows_data_loss` is set, fails if the
// loss of one host could lose rows of a group from `first_group` on.
absl::Status assess_plan(DeploymentPlan& plan, bool allows_data_loss, GroupId first_group);

}  // namespace batchstore
