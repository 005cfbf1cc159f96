// What every part of one client core shares.
#pragma once

#include "cache/host_cache.h"
#include "client/call.h"
#include "client/flow/retry_budget.h"
#include "client/links/reply_timeout.h"
#include "client/links/topology_tracker.h"
#include "client/phases/lateness_probe.h"
#include "client/read/flow_controller.h"
#include "client/table_context.h"
#include "protocol/peer_link.h"

namespace batchstore::client {

class ClusterFinder;
class GatewayLink;

struct ClientContext {
  TopologyTracker topology;
  Runtime& runtime;
  Network& network;
  ClientOptions options;
  const ClusterConfig& config = topology.get_config();
  const PoolLayouts& layouts = topology.get_layouts();  // Empty while the client has no groups.
  ClusterFinder* finder = nullptr;                      // Set if the client started without a layout.
  GatewayLink* gateways = nullptr;                      // Null in a node, which asks the leaders.
  bool is_gateway = false;  // It follows the leaders without any call, and passes on their topologies.
  ClientStatistics statistics;
  std::unique_ptr<cache::HostCache> cache;  // Null if the client has none.
  FlowController flow_controller{runtime, config};
  LatenessProbe lateness_probe{runtime};
  RetryBudget retry_budget;
  ReplyTimeout reply_timeout;
  CallRegistry calls{runtime};
  Callback on_connection_limit;  // Optional. See ClientCore::set_connection_limit_handler.
  LinkContext links{runtime, network, [this](const absl::Status& cause) {
                      calls.record_refusal(std::string(cause.message()));
                      if (on_connection_limit && absl::IsResourceExhausted(cause)) on_connection_limit();
                    }};
};

}  // namespace batchstore::client
