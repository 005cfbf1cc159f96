// `cluster plan`: from a host list to a directory with everything that a deployment needs.
#pragma once

#include "cluster/cluster_creation.h"
#include "cluster/fault_tolerance.h"
#include "cluster/port_reservation.h"

namespace batchstore {

struct PlanOptions {
  std::filesystem::path directory;
  ClusterOptions cluster;
  std::filesystem::path data_root = "/var/lib/batchstore";
  uint16_t first_port = 7400;
  // With endpoints, an existing etcd. Its files are copied into the plan.
  EtcdConfig existing_etcd;
  bool allows_insecure_etcd = false;
  bool allows_data_loss = false;  // Accepts a layout in which losing one host loses rows.
};

struct DeploymentPlan {
  ClusterConfig config;
  LayoutParameters parameters;
  std::vector<GroupTolerance> tolerances;  // By group.
  std::vector<std::string> warnings;
};

// Fails if the directory already holds a cluster, whose secrets a new plan would replace.
absl::StatusOr<DeploymentPlan> write_deployment_plan(const std::vector<Host>& hosts,
                                                     const PlanOptions& options);

// Appends the servers that `hosts` has beyond those of `config`, and rewrites the directory's files. Of
// `options`, uses the directory and allows_data_loss. Fails if `hosts` lacks a server. Changes nothing if it
// adds none.
absl::StatusOr<DeploymentPlan> extend_deployment_plan(const ClusterConfig& config, std::vector<Host> hosts,
                                                      const PlanOptions& options, PortReservation& ports);

}  // namespace batchstore
