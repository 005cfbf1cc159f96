#include "cluster/plan/topology.h"

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <set>

#include "cluster/node.h"
#include "cluster/plan/zone_placement.h"
#include "common/errors.h"
#include "config/config_validation.h"
#include "config/failure_domain.h"

namespace batchstore {
namespace {

using HostIndex = size_t;

// Returns for each host the index of its domain, which `get_key` names.
std::vector<size_t> index_domains(const std::vector<Host>& hosts, const auto& get_key) {
  std::map<decltype(get_key(hosts.front())), size_t> indices;
  std::vector<size_t> domains;
  for (const Host& host : hosts)
    domains.push_back(indices.emplace(get_key(host), indices.size()).first->second);
  return domains;
}

std::string get_zone(const Host& host) { return host.zone; }

// Racks of different zones may have one name.
std::pair<std::string, std::string> get_qualified_rack(const Host& host) { return {host.zone, host.rack}; }

// Counts the nodes of one group in each zone, on each host and in each rack.
class DomainLoad {
 public:
  explicit DomainLoad(const std::vector<Host>& hosts)
      : zone_loads_(hosts.size()),
        host_loads_(hosts.size()),
        rack_loads_(hosts.size()),
        zone_indices_(index_domains(hosts, get_zone)),
        rack_indices_(index_domains(hosts, get_qualified_rack)) {}

  std::tuple<uint32_t, uint32_t, uint32_t> get_load(HostIndex host) const {
    return {zone_loads_[zone_indices_[host]], host_loads_[host], rack_loads_[rack_indices_[host]]};
  }

  void add_node(HostIndex host) {
    ++zone_loads_[zone_indices_[host]];
    ++host_loads_[host];
    ++rack_loads_[rack_indices_[host]];
  }

 private:
  std::vector<uint32_t> zone_loads_;
  std::vector<uint32_t> host_loads_;
  std::vector<uint32_t> rack_loads_;
  std::vector<size_t> zone_indices_;
  std::vector<size_t> rack_indices_;
};

// Deals the servers to the groups in zone, rack and host order, so that the groups' shares of every domain
// differ by at most one server.
std::vector<std::vector<HostIndex>> deal_servers(const std::vector<Host>& hosts, uint32_t group_count) {
  std::vector<HostIndex> order(hosts.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](HostIndex host) { return get_qualified_rack(hosts[host]); });
  std::vector<std::vector<HostIndex>> groups(group_count);
  size_t dealt_count = 0;
  for (const HostIndex host : order) {
    for (uint32_t i = 0; i < hosts[host].server_count; ++i)
      groups[dealt_count++ % group_count].push_back(host);
  }
  return groups;
}

// Moves the servers of the least loaded domains to the front, which leaves the spares in the fullest ones.
void order_positions(const std::vector<Host>& hosts, uint32_t position_count,
                     std::vector<HostIndex>& servers) {
  DomainLoad load(hosts);
  for (auto next = servers.begin(); next != servers.begin() + position_count; ++next) {
    const auto best = std::ranges::min_element(next, servers.end(), {},
                                               [&](HostIndex host) { return load.get_load(host); });
    std::rotate(next, best, best + 1);
    load.add_node(*next);
  }
}

// Permutes the members of a group so that each zone, or without zones each rack, has the positions that
// arrange_zones chooses. Groups with equal shares of the domains share one search.
class ZoneArranger {
 public:
  ZoneArranger(const std::vector<Host>& hosts, const Layout& layout)
      : layout_(layout),
        host_zones_(hosts.empty() || hosts.front().zone.empty() ? index_domains(hosts, get_qualified_rack)
                                                                : index_domains(hosts, get_zone)) {}

  void arrange_members(std::span<HostIndex> members) {
    std::vector<size_t> zones;
    std::map<size_t, std::deque<HostIndex>> zone_members;
    for (const HostIndex host : members) {
      zones.push_back(host_zones_[host]);
      zone_members[zones.back()].push_back(host);
    }
    std::vector<size_t>& arrangement = arrangements_[std::multiset(zones.begin(), zones.end())];
    if (arrangement.empty()) arrangement = arrange_zones(layout_, zones);
    for (size_t position = 0; position < members.size(); ++position) {
      std::deque<HostIndex>& candidates = zone_members[arrangement[position]];
      members[position] = candidates.front();
      candidates.pop_front();
    }
  }

 private:
  const Layout& layout_;
  std::vector<size_t> host_zones_;
  std::map<std::multiset<size_t>, std::vector<size_t>> arrangements_;
};

// Appends nodes to a configuration, or moves them within it.
class NodePlacer {
 public:
  NodePlacer(const std::vector<Host>& hosts, const TopologyOptions& options, ClusterConfig& config)
      : hosts_(hosts), options_(options), config_(config) {
    for (const std::string* text : list_listen_addresses(config)) {
      const HostAndPort address = parse_node_address(*text).value();
      if (address.port < options.first_port || address.port - options.first_port >= options.port_count)
        continue;
      uint32_t& port_count = port_counts_[address.host];
      port_count = std::max<uint32_t>(port_count, address.port - options.first_port + 1);
    }
    for (const Host& host : hosts) host_indices_.emplace(host.name, host_indices_.size());
  }

  NodeConfig make_node(NodeRole role, std::string name, GroupId group, const Host& host) {
    NodeConfig node{.name = std::move(name),
                    .address = take_address(host),
                    .group = group,
                    .rack = host.rack,
                    .zone = host.zone};
    if (has_data_directory(role)) node.data_directory = options_.data_root / node.name / "data";
    if (role == NodeRole::kEtcd) {
      node.peer_address = take_address(host);
    } else if (options_.has_metrics) {
      node.metrics_address = take_address(host);
    }
    return node;
  }

  // Prefers hosts, then zones, and then racks, with few nodes of the same role and group. Then it prefers
  // hosts without servers, and with few other nodes. A gateway avoids the coordinators' and servers' hosts,
  // whose load it would add to, before it considers zones. A witness follows the etcd members, and prefers a
  // coordinator's host after the racks.
  NodeConfig place_control_node(NodeRole role, std::string name, GroupId group) {
    DomainLoad peers(hosts_);
    std::vector<HostUse> uses(hosts_.size());
    for (const Node& node : list_deployed_nodes(config_)) {
      const auto host = host_indices_.find(get_host(*node.config));
      if (host == host_indices_.end()) continue;
      if (node.role == role && node.config->group == group) peers.add_node(host->second);
      HostUse& use = uses[host->second];
      use.has_servers |= node.role == NodeRole::kServer;
      use.has_coordinator |= node.role == NodeRole::kCoordinator;
      use.etcd_member_count += node.role == NodeRole::kEtcd ? 1 : 0;
      use.control_node_count += node.role == NodeRole::kServer ? 0 : 1;
    }
    const auto get_cost = [&](const Host& host) {
      const HostIndex index = &host - hosts_.data();
      const auto [zone_load, host_load, rack_load] = peers.get_load(index);
      const HostUse& use = uses[index];
      const bool has_servers = use.has_servers || host.server_count != 0;
      const auto interference =
          role == NodeRole::kGateway ? std::pair(use.has_coordinator, has_servers) : std::pair(false, false);
      const bool is_witness = role == NodeRole::kWitness;
      return std::tuple(host_load - (is_witness ? use.etcd_member_count : 0), interference, zone_load,
                        rack_load, is_witness && !use.has_coordinator, has_servers, use.control_node_count);
    };
    return make_node(role, std::move(name), group, *std::ranges::min_element(hosts_, {}, get_cost));
  }

  void place_gateways() {
    std::vector<NodeConfig>& gateways = config_.gateways;
    const std::vector<Host>& gateway_hosts = options_.gateways.hosts;
    if (gateway_hosts.empty()) {
      const size_t count = options_.gateways.count.value_or(gateways.size());
      gateways.resize(std::min(gateways.size(), count));
      while (gateways.size() < count)
        gateways.push_back(place_control_node(NodeRole::kGateway, choose_gateway_name(), 0));
      return;
    }
    std::set<std::string> missing_hosts;
    for (const Host& host : gateway_hosts) missing_hosts.insert(host.name);
    std::erase_if(gateways,
                  [&](const NodeConfig& gateway) { return missing_hosts.erase(get_host(gateway)) == 0; });
    for (const Host& host : gateway_hosts) {
      if (missing_hosts.contains(host.name))
        gateways.push_back(make_node(NodeRole::kGateway, choose_gateway_name(), 0, host));
    }
  }

  absl::Status check_port_range() const {
    for (const auto& [host, port_count] : port_counts_) {
      if (options_.first_port + port_count - 1 <= UINT16_MAX) continue;
      return make_invalid_argument("host {} needs {} ports, which do not fit from port {} to 65535", host,
                                   port_count, options_.first_port);
    }
    return absl::OkStatus();
  }

 private:
  struct HostUse {
    bool has_servers = false;
    bool has_coordinator = false;
    int64_t etcd_member_count = 0;
    uint32_t control_node_count = 0;
  };

  // check_port_range reports a port that is too high.
  std::string take_address(const Host& host) {
    const uint32_t port = options_.first_port + port_counts_[host.name]++;
    return format_node_address(host.name, std::min<uint32_t>(port, UINT16_MAX));
  }

  std::string choose_gateway_name() const {
    for (size_t number = config_.gateways.size();; ++number) {
      std::string name = fmt::format("gateway-{}", number);
      if (std::ranges::count(config_.gateways, name, &NodeConfig::name) == 0) return name;
    }
  }

  const std::vector<Host>& hosts_;
  const TopologyOptions& options_;
  ClusterConfig& config_;
  std::map<std::string, HostIndex> host_indices_;
  std::map<std::string, uint32_t> port_counts_;
};

// An operator may have given some nodes other directories, such as one disk each.
std::filesystem::path infer_data_root(const ClusterConfig& config) {
  for (const Node& node : list_nodes(config)) {
    std::filesystem::path root = node.config->data_directory.parent_path().parent_path();
    if (node.config->data_directory == root / node.get_name() / "data") return root;
  }
  return kDefaultDataRoot;
}

}  // namespace

// With 480 servers, the leaders were the bottleneck, and 8 gateways were not. A leader's tick grows with the
// number of gateways, which bounds it. See journal/operations.md.
uint32_t choose_gateway_count(size_t server_count) {
  constexpr size_t kMinServerCount = 200;
  constexpr size_t kServersPerGateway = 60;
  constexpr size_t kMaxCount = 32;
  if (server_count < kMinServerCount) return 0;
  return std::min((server_count + kServersPerGateway - 1) / kServersPerGateway, kMaxCount);
}

std::vector<Host> take_servers(uint32_t server_count, std::vector<Host>& hosts) {
  std::vector<Host> taken = hosts;
  if (server_count == count_servers(hosts)) {
    for (Host& host : hosts) host.server_count = 0;
    return taken;
  }
  for (Host& host : taken) host.server_count = 0;
  DomainLoad load(hosts);
  const auto get_cost = [&](const Host& host) {
    return std::tuple(host.server_count == 0, load.get_load(&host - hosts.data()),
                      -int64_t{host.server_count});
  };
  for (; server_count > 0; --server_count) {
    const HostIndex index = std::ranges::min_element(hosts, {}, get_cost) - hosts.begin();
    --hosts[index].server_count;
    ++taken[index].server_count;
    load.add_node(index);
  }
  return taken;
}

absl::Status place_groups(const std::vector<Host>& hosts, PoolId pool, const TopologyOptions& options,
                          ClusterConfig& config, std::optional<uint32_t> added_group_count) {
  const PoolConfig pool_config = config.get_pool(pool);
  BATCHSTORE_ASSIGN_OR_RETURN(const auto layout,
                              make_layout(pool_config.code, pool_config.layout_server_count));
  const uint32_t position_count = layout->get_parameters().position_count;
  ZoneArranger arranger(hosts, *layout);
  NodePlacer placer(hosts, options, config);
  if (!added_group_count) added_group_count = count_servers(hosts) / position_count;
  std::vector<GroupId> group_ids =
      added_group_count == 0U ? config.list_groups(pool) : std::vector<GroupId>();
  if (added_group_count == 0U && group_ids.empty()) {
    return make_invalid_argument("pool '{}' has no group, so it needs at least {} servers",
                                 pool_config.pool_name, position_count);
  }
  while (group_ids.size() < *added_group_count) {
    group_ids.push_back(config.group_count++);
    if (pool == 0) continue;
    config.group_pools.resize(config.group_count);
    config.group_pools.back() = pool;
  }
  std::vector<std::vector<HostIndex>> groups = deal_servers(hosts, group_ids.size());
  if (added_group_count == 0U)
    std::ranges::rotate(groups, groups.end() - config.servers.size() % groups.size());
  for (size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const GroupId group = group_ids[group_index];
    std::vector<HostIndex>& servers = groups[group_index];
    if (added_group_count != 0U) {
      order_positions(hosts, position_count, servers);
      arranger.arrange_members(std::span(servers).first(position_count));
    }
    for (const HostIndex host : servers) {
      const std::string name = fmt::format("server-{}", config.servers.size());
      config.servers.push_back(placer.make_node(NodeRole::kServer, name, group, hosts[host]));
    }
    for (uint32_t index = 0; added_group_count != 0U && index < options.coordinators_per_group; ++index) {
      const std::string name = fmt::format("coordinator-{}", config.coordinators.size());
      config.coordinators.push_back(placer.place_control_node(NodeRole::kCoordinator, name, group));
    }
  }
  return placer.check_port_range();
}

std::vector<Host> release_servers(std::span<const ServerId> servers, ClusterConfig& config) {
  std::vector<Host> hosts;
  for (const ServerId id : servers) {
    NodeConfig& server = config.servers[id];
    server.is_removed = true;
    auto host = std::ranges::find(hosts, get_host(server), &Host::name);
    if (host == hosts.end()) host = hosts.insert(host, {get_host(server), 0, server.rack, server.zone});
    ++host->server_count;
  }
  return hosts;
}

// The directory may be a mount point, so only a subdirectory is certain to be on the same disk.
void inherit_disks(std::span<const ServerId> released, ServerId first_server, ClusterConfig& config) {
  const std::filesystem::path data_root = infer_data_root(config);
  const auto has_default_directory = [&](const NodeConfig& server) {
    return server.data_directory == data_root / server.name / "data";
  };
  for (const ServerId id : released) {
    const NodeConfig& previous = config.servers[id];
    if (has_default_directory(previous)) continue;
    const auto successor = std::find_if(
        config.servers.begin() + first_server, config.servers.end(), [&](const NodeConfig& server) {
          return get_host(server) == get_host(previous) && has_default_directory(server);
        });
    if (successor != config.servers.end())
      successor->data_directory = previous.data_directory / successor->name;
  }
}

absl::Status place_shared_nodes(const std::vector<Host>& hosts, const TopologyOptions& options,
                                ClusterConfig& config) {
  NodePlacer placer(hosts, options, config);
  for (uint32_t index = 0; index < options.etcd_member_count; ++index)
    config.etcd.members.push_back(
        placer.place_control_node(NodeRole::kEtcd, fmt::format("etcd-{}", index), 0));
  placer.place_gateways();
  update_etcd_endpoints(config.etcd);
  return placer.check_port_range();
}

size_t choose_witness_count(const ClusterConfig& config) {
  constexpr size_t kMaxCount = 3;
  if (!config.etcd.members.empty()) return config.etcd.members.size();
  size_t count = 1;
  for (const DomainLevel level : kDomainLevels) {
    std::set<DomainKey> domains;
    for (const Node& node : list_deployed_nodes(config)) {
      if (node.role != NodeRole::kGateway) domains.insert(get_domain_key(*node.config, level));
    }
    if (domains.size() > 1) count = std::min(domains.size(), kMaxCount);
  }
  return count;
}

absl::Status place_witnesses(const TopologyOptions& options, ClusterConfig& config) {
  const std::vector<Host> hosts = describe_hosts(config);
  NodePlacer placer(hosts, options, config);
  for (const size_t count = choose_witness_count(config); config.witnesses.size() < count;) {
    const std::string name = fmt::format("witness-{}", config.witnesses.size());
    config.witnesses.push_back(placer.place_control_node(NodeRole::kWitness, name, 0));
  }
  return placer.check_port_range();
}

TopologyOptions infer_topology_options(const ClusterConfig& config) {
  const NodeConfig& server = config.servers.front();
  TopologyOptions options{
      .coordinators_per_group = static_cast<uint32_t>(config.coordinators.size() / config.group_count),
      .has_metrics = !server.metrics_address.empty(),
      .first_port = UINT16_MAX,
      .data_root = infer_data_root(config)};
  for (const Node& node : list_nodes(config)) {
    options.first_port = std::min(options.first_port, parse_node_address(node.config->address).value().port);
  }
  return options;
}

std::vector<Host> describe_hosts(const ClusterConfig& config) {
  std::vector<Host> hosts;
  std::map<std::string, HostIndex> indices;
  for (const Node& node : list_deployed_nodes(config)) {
    if (node.role == NodeRole::kGateway) continue;
    const auto [entry, is_new] = indices.emplace(get_host(*node.config), hosts.size());
    if (is_new) hosts.push_back({entry->first, 0, node.config->rack, node.config->zone});
    if (node.role == NodeRole::kServer) ++hosts[entry->second].server_count;
  }
  return hosts;
}

void rename_host(const std::string& host, const Host& replacement, ClusterConfig& config) {
  for (auto* nodes :
       {&config.servers, &config.coordinators, &config.gateways, &config.etcd.members, &config.witnesses}) {
    for (NodeConfig& node : *nodes) {
      if (node.is_removed || !is_on_host(node, host)) continue;
      for (std::string* address : {&node.address, &node.metrics_address, &node.peer_address}) {
        if (!address->empty())
          *address = format_node_address(replacement.name, parse_node_address(*address).value().port);
      }
      node.listen_address.clear();
      if (!replacement.rack.empty()) node.rack = replacement.rack;
      if (!replacement.zone.empty()) node.zone = replacement.zone;
    }
  }
  update_etcd_endpoints(config.etcd);
}

absl::Status vacate_host(const std::string& host, ClusterConfig& config,
                         const std::vector<std::string>& silent_hosts) {
  const auto is_leaving = [&](const NodeConfig& node) { return is_on_host(node, host); };
  std::vector<Host> hosts = describe_hosts(config);
  if (std::erase_if(
          hosts, [&](const Host& other) { return normalize_host(other.name) == normalize_host(host); }) == 0)
    std::erase_if(config.gateways, is_leaving);
  if (hosts.empty()) return make_invalid_argument("{} is the cluster's only host", host);
  const auto is_silent = [&](const Host& other) { return std::ranges::count(silent_hosts, other.name) != 0; };
  if (!std::ranges::all_of(hosts, is_silent)) std::erase_if(hosts, is_silent);
  const TopologyOptions options = infer_topology_options(config);
  NodePlacer placer(hosts, options, config);
  for (NodeConfig& server : config.servers) server.is_removed |= is_leaving(server);
  for (const auto& [role, nodes] :
       {std::pair(NodeRole::kCoordinator, &config.coordinators),
        std::pair(NodeRole::kEtcd, &config.etcd.members), std::pair(NodeRole::kWitness, &config.witnesses),
        std::pair(NodeRole::kGateway, &config.gateways)}) {
    for (NodeConfig& node : *nodes) {
      if (is_leaving(node) && !node.is_removed) node = placer.place_control_node(role, node.name, node.group);
    }
  }
  update_etcd_endpoints(config.etcd);
  return placer.check_port_range();
}

std::vector<std::string*> list_listen_addresses(ClusterConfig& config) {
  std::vector<std::string*> addresses;
  for (auto* nodes :
       {&config.servers, &config.coordinators, &config.gateways, &config.etcd.members, &config.witnesses}) {
    for (NodeConfig& node : *nodes) {
      for (std::string* address : {&node.address, &node.metrics_address, &node.peer_address}) {
        if (!address->empty()) addresses.push_back(address);
      }
    }
  }
  return addresses;
}

void update_etcd_endpoints(EtcdConfig& etcd) {
  if (etcd.members.empty()) return;
  etcd.endpoints.clear();
  for (const NodeConfig& member : etcd.members) etcd.endpoints.push_back("https://" + member.address);
}

}  // namespace batchstore
