// What every part of one client core shares.
#pragma once

#include "client/call.h"
#include "client/lookup_queue.h"
#include "client/row_cache.h"
#include "client/table_context.h"
#include "client/topology_tracker.h"

namespace batchstore::client {

class ClusterFinder;

struct ClientContext {
  TopologyTracker topology;
  Runtime& runtime;
  Network& network;
  ClientOptions options;
  const ClusterConfig& config = topology.get_config();
  const std::shared_ptr<const Layout>& layout =
      topology.get_layout();        // Null while the client has no groups.
  ClusterFinder* finder = nullptr;  // Set if the client started without a layout.
  ClientStatistics statistics;
  RowCache cached_rows{options.cache_bytes};
  LookupQueue lookup_queue{runtime};
  CallRegistry calls{runtime};
};

}  // namespace batchstore::client
