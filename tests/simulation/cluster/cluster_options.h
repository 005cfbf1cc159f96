// The parameters of a simulated cluster.
#pragma once

#include "code/layout.h"
#include "config/cluster_config.h"

namespace batchstore::simulation {

// The fields are those of ClusterOptions, which describes the first pool.
struct PoolOptions {
  std::string code = "replica3";
  uint32_t layout_server_count = 0;
  uint32_t read_budget = 0;
  bool is_added = false;  // For the last pool, and without added_group_count: its groups await AddGroups.
};

// Of each coordinator.
struct PlannerThreadOptions {
  uint32_t thread_count = 2;
  bool drafts_all_requests = false;  // Not only the large ones.
  // Before a job, and again before its result. They are log-uniform.
  Duration min_delay = std::chrono::microseconds(10);
  Duration max_delay = std::chrono::microseconds(100);
};

struct ClusterOptions {
  std::string code = "simplex7";
  uint32_t layout_server_count = 0;  // 0 means one group of the smallest size.
  uint32_t spares_per_group = 0;
  uint32_t coordinators_per_group = 2;
  uint32_t read_budget = 0;
  int64_t max_drift_ppm = 0;  // Of each host's clock, in either direction.
  Timing timing;
  Limits limits;
  uint32_t added_group_count = 0;  // They store no rows until AddGroups.
  uint32_t gateway_count = 0;
  uint32_t witness_count = 3;
  uint32_t zone_count =
      0;  // Named "zone<index>". They take the layout's diagonals, and the other nodes, in turn.
  std::vector<PoolOptions> later_pools;  // Named "pool1", "pool2" and so on.
  PoolId added_group_pool = 0;           // Its added groups follow the groups of all pools.
  PlannerThreadOptions planners;
};

// Aborts if the code is invalid. Layouts are built once per process.
std::shared_ptr<const Layout> get_layout(const ClusterOptions& options);

// Each node is named after its role and index, as in "server0", and has a host of that name. With one group,
// a server's id is its initial position.
ClusterConfig make_config(const ClusterOptions& options);

}  // namespace batchstore::simulation
