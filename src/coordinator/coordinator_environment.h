// What a coordinator gets from the process or the simulator that runs it.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "code/layout.h"
#include "config/cluster_config.h"
#include "coordinator/log_stamp_table.h"
#include "io/job_runner.h"
#include "io/network.h"
#include "io/runtime.h"
#include "metadata/metadata_store.h"
#include "protocol/status_messages.h"

namespace batchstore {

// The references must outlive the coordinator.
struct CoordinatorEnvironment {
  const ClusterConfig& config;
  std::shared_ptr<const Layout> layout;
  uint32_t index = 0;  // Into ClusterConfig::coordinators.
  Runtime& runtime;
  Network& network;
  MetadataStore& metadata;
  LogStampTable log_stamps;
  std::function<EtcdHealth()> get_etcd_health;  // Optional.
  std::vector<JobRunner*> planner_threads;      // Without any, the runtime's thread plans all requests.
  // Of a bulk request for those threads: about 512 rows, which take as long as two wake-ups. With 0, small
  // requests go there too, which the simulator uses to expose every lookup to a planner's lag.
  size_t min_draft_bytes = 4096;
};

}  // namespace batchstore
