// Assigns nodes to hosts, spreading each group over failure domains.
#pragma once

#include <optional>
#include <span>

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

// Appends the hosts' servers to `pool`: as `added_group_count` new groups with their coordinators and spares,
// or if that is 0, as spares of the existing ones. By default, they form as many groups as they can.
absl::Status place_groups(const std::vector<Host>& hosts, PoolId pool, const TopologyOptions& options,
                          ClusterConfig& config, std::optional<uint32_t> added_group_count = {});

// Marks `servers` as removed, and returns their hosts. A server keeps its group for life, so one that moves
// to another group is appended again.
std::vector<Host> release_servers(std::span<const ServerId> servers, ClusterConfig& config);
// Gives the servers from `first_server` on the disks of those `released` servers of their hosts whose
// directories an operator has chosen.
void inherit_disks(std::span<const ServerId> released, ServerId first_server, ClusterConfig& config);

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
