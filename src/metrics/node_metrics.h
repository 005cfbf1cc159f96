// Converts a node's status to Prometheus metrics. docs/metrics.md lists them.
#pragma once

#include <prometheus/metric_family.h>

#include "code/layout.h"
#include "config/cluster_config.h"
#include "protocol/status_messages.h"

namespace batchstore {

using MetricFamilies = std::vector<prometheus::MetricFamily>;

// Every sample has the labels cluster and node, and on a server or coordinator, group.
MetricFamilies make_server_metrics(const ClusterConfig& config, const NodeConfig& node,
                                   const ServerStatus& status);

// The metrics named batchstore_group_* come from a leader only.
MetricFamilies make_coordinator_metrics(const ClusterConfig& config, const NodeConfig& node,
                                        const LayoutParameters& parameters, const CoordinatorStatus& status);

MetricFamilies make_gateway_metrics(const ClusterConfig& config, const NodeConfig& node,
                                    const GatewayStatus& status);

MetricFamilies make_witness_metrics(const ClusterConfig& config, const NodeConfig& node,
                                    const WitnessStatus& status);

}  // namespace batchstore
