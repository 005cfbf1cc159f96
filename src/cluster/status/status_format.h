// The output of `cluster status`.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "cluster/plan/zone_loss.h"
#include "cluster/status/cluster_status.h"

namespace batchstore {

using Json = nlohmann::ordered_json;

// Returns one line. Bytes that are not UTF-8 are replaced.
std::string format_json(const Json& value);

Json convert_status_to_json(const ClusterConfig& config, const PoolLayouts& layouts,
                            const ClusterStatus& status);
Json convert_tolerance_to_json(const GroupTolerance& tolerance);
Json convert_zone_losses_to_json(const std::vector<ZoneLoss>& losses);

// Returns a table of the groups, then the nodes that need attention, or with `lists_all_nodes` every node.
std::string format_status_text(const ClusterConfig& config, const PoolLayouts& layouts,
                               const ClusterStatus& status, bool lists_all_nodes);

// Returns a table with one row per group and kind of failure domain.
std::string format_tolerance_table(const std::map<GroupId, GroupTolerance>& groups);

// Returns an empty line and a table with one row per group and zone, or nothing without zones.
std::string format_zone_loss_table(const std::vector<std::vector<ZoneLoss>>& groups);

// Returns one character per position: its token use between two snapshots that are `interval` apart.
std::string format_load_map(const ClusterConfig& config, const ClusterStatus& previous,
                            const ClusterStatus& current, Duration interval);

}  // namespace batchstore
