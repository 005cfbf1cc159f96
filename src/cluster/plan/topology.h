// Assigns nodes to hosts, spreading each group over failure domains.
#pragma once

#include <optional>

#include "cluster/plan/host_list.h"
#include "config/cluster_config.h"

namespace batchstore {

inline constexpr const char* kDefaultDataRoot = "/var/lib/batchstore";

// Without either field, the gateways stay as they are.
struct GatewayOptions {
  std::optional<uint32_t> count;  // The total.
  std::vector<Host> hosts;        // If there are any, each has one gateway, and `count` is unused.
};

// Returns the default, which is 0 while the leaders can answer every lookup themselves.
uint32_t choose_gateway_count(size_t server_count);

struct TopologyOptions {
  uint32_t coordinators_per_group = 2;
  GatewayOptions gateways;
  uint32_t etcd_member_count = 0;
  bool has_metrics = false;
  uint16_t first_port = 1;  // Each host's nodes take consecutive ports from here.
  // A node's data directory is data_root/NAME/data.
  std::filesystem::path data_root;
  // New ports start after the highest that the host's nodes use among this many from first_port.
  int port_count = UINT16_MAX;
};

// Removes `server_count` servers from `hosts`, as evenly over the zones, hosts and racks as they allow.
// Returns the same list with those servers.
std::vector<Host> take_servers(uint32_t server_count, std::vector<Host>& hosts);

// Appends the hosts' servers to `pool`: as new groups with their coordinators, or if they are too few for a
// group, as spares of the existing ones.
absl::Status place_groups(const std::vector<Host>& hosts, PoolId pool, const TopologyOptions& options,
                          ClusterConfig& config);

// Places the nodes that serve all pools, such as etcd's members and the gateways.
absl::Status place_shared_nodes(const std::vector<Host>& hosts, const TopologyOptions& options,
                                ClusterConfig& config);

// Returns the number of etcd members. With an existing etcd, returns up to 3, but so few that no failure
// domain needs to hold a majority.
size_t choose_witness_count(const ClusterConfig& config);

// Places the witnesses of a `config` that has all other nodes: beside the etcd members, or else preferably
// beside coordinators.
absl::Status place_witnesses(const TopologyOptions& options, ClusterConfig& config);

// Returns the options with which `config` was planned, as far as they apply to added nodes.
TopologyOptions infer_topology_options(const ClusterConfig& config);

// Returns the host list of `config`. It omits the hosts that have only gateways, which may be trainers.
std::vector<Host> describe_hosts(const ClusterConfig& config);

// Moves the nodes of `host` to `replacement`, with their ports. An empty rack or zone keeps theirs.
void rename_host(const std::string& host, const Host& replacement, ClusterConfig& config);

// Marks the servers of `host` as removed, and places its other nodes on the remaining hosts. A host that has
// only gateways takes them with it.
// No node moves to one of `silent_hosts`, unless all are silent.
absl::Status vacate_host(const std::string& host, ClusterConfig& config,
                         const std::vector<std::string>& silent_hosts = {});

// Returns every address on which a node listens.
std::vector<std::string*> list_listen_addresses(ClusterConfig& config);

// Sets etcd.endpoints to the addresses of etcd.members.
void update_etcd_endpoints(EtcdConfig& etcd);

}  // namespace batchstore
