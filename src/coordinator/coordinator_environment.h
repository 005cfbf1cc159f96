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
  // Of a request for those threads. Planning 512 rows takes about as long as two wake-ups.
  size_t min_draft_bytes = 8192;
};

}  // namespace batchstore
