// Assigns servers, coordinators and etcd members to hosts, spreading each group over failure domains.
#pragma once

#include "cluster/host_list.h"
#include "config/cluster_config.h"

namespace batchstore {

struct TopologyOptions {
  uint32_t position_count = 0;  // A new cluster must have at least this many servers.
  uint32_t coordinators_per_group = 2;
  uint32_t gateway_count = 0;  // The total, including those that the configuration has.
  uint32_t etcd_member_count = 0;
  bool has_metrics = false;
  uint16_t first_port = 1;  // Each host's nodes take consecutive ports from here.
  // A node's data directory is data_root/NAME/data.
  std::filesystem::path data_root;
  bool has_reserved_ports = false;  // Otherwise new ports start after the highest that the host's nodes use.
};

// Appends the hosts' servers to `config`: as new groups with their coordinators, or if they are too few for a
// group, as spares of the existing ones. Sets layout_server_count if `config` has no servers yet.
absl::Status place_nodes(const std::vector<Host>& hosts, const TopologyOptions& options,
                         ClusterConfig& config);

// Returns every address on which a node listens.
std::vector<std::string*> list_listen_addresses(ClusterConfig& config);

// Sets etcd.endpoints to the addresses of etcd.members.
void update_etcd_endpoints(EtcdConfig& etcd);

}  // namespace batchstore
