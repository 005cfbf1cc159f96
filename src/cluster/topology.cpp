#include "cluster/topology.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "common/errors.h"
#include "config/config_validation.h"

namespace batchstore {
namespace {

using HostIndex = size_t;

// Counts the nodes of one group on each host and in each rack.
class DomainLoad {
 public:
  explicit DomainLoad(const std::vector<Host>& hosts) : host_loads_(hosts.size()), rack_loads_(hosts.size()) {
    std::map<std::string, size_t> indices;
    for (const Host& host : hosts)
      rack_indices_.push_back(indices.emplace(host.rack, indices.size()).first->second);
  }

  std::pair<uint32_t, uint32_t> get_load(HostIndex host) const {
    return {host_loads_[host], rack_loads_[rack_indices_[host]]};
  }

  void add_node(HostIndex host) {
    ++host_loads_[host];
    ++rack_loads_[rack_indices_[host]];
  }

 private:
  std::vector<uint32_t> host_loads_;
  std::vector<uint32_t> rack_loads_;
  std::vector<size_t> rack_indices_;
};

// Deals the servers to the groups in rack and host order, so that the groups' shares of every host and every
// rack differ by at most one server.
std::vector<std::vector<HostIndex>> deal_servers(const std::vector<Host>& hosts, uint32_t group_count) {
  std::vector<HostIndex> order(hosts.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](HostIndex host) { return hosts[host].rack; });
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

class NodePlacer {
 public:
  NodePlacer(const std::vector<Host>& hosts, const TopologyOptions& options)
      : hosts_(hosts), options_(options), port_counts_(hosts.size()), control_node_counts_(hosts.size()) {}

  void skip_used_port(const HostAndPort& address) {
    const HostIndex host = std::ranges::find(hosts_, address.host, &Host::name) - hosts_.begin();
    if (options_.has_reserved_ports || host == hosts_.size() || address.port < options_.first_port) return;
    port_counts_[host] = std::max<uint32_t>(port_counts_[host], address.port - options_.first_port + 1);
  }

  NodeConfig make_node(NodeRole role, std::string name, GroupId group, HostIndex host) {
    NodeConfig node{
        .name = std::move(name), .address = take_address(host), .group = group, .rack = hosts_[host].rack};
    if (has_data_directory(role)) node.data_directory = options_.data_root / node.name / "data";
    if (role == NodeRole::kEtcd) {
      node.peer_address = take_address(host);
    } else if (options_.has_metrics) {
      node.metrics_address = take_address(host);
    }
    return node;
  }

  // Prefers distinct hosts, then distinct racks, then hosts with few coordinators, etcd members and servers.
  std::vector<HostIndex> choose_control_hosts(uint32_t count) {
    DomainLoad load(hosts_);
    const auto get_cost = [&](HostIndex host) {
      return std::tuple(load.get_load(host), hosts_[host].server_count != 0, control_node_counts_[host]);
    };
    std::vector<HostIndex> chosen;
    while (chosen.size() < count) {
      HostIndex best = 0;
      for (HostIndex host = 1; host < hosts_.size(); ++host) {
        if (get_cost(host) < get_cost(best)) best = host;
      }
      load.add_node(best);
      ++control_node_counts_[best];
      chosen.push_back(best);
    }
    return chosen;
  }

  absl::Status check_port_range() const {
    const uint32_t port_count = std::ranges::max(port_counts_);
    if (options_.first_port + port_count - 1 <= UINT16_MAX) return absl::OkStatus();
    return make_invalid_argument("a host needs {} ports, which do not fit from port {} to 65535", port_count,
                                 options_.first_port);
  }

 private:
  std::string take_address(HostIndex host) {
    return format_node_address(hosts_[host].name,
                               static_cast<uint16_t>(options_.first_port + port_counts_[host]++));
  }

  const std::vector<Host>& hosts_;
  const TopologyOptions& options_;
  std::vector<uint32_t> port_counts_;
  std::vector<uint32_t> control_node_counts_;
};

}  // namespace

absl::Status place_nodes(const std::vector<Host>& hosts, const TopologyOptions& options,
                         ClusterConfig& config) {
  if (config.servers.empty()) config.layout_server_count = count_servers(hosts);
  NodePlacer placer(hosts, options);
  for (const std::string* address : list_listen_addresses(config))
    placer.skip_used_port(parse_node_address(*address).value());
  const uint32_t added_group_count = count_servers(hosts) / options.position_count;
  const GroupId first_group = added_group_count == 0 ? 0 : config.group_count;
  config.group_count += added_group_count;
  std::vector<std::vector<HostIndex>> groups = deal_servers(hosts, config.group_count - first_group);
  if (added_group_count == 0)
    std::ranges::rotate(groups, groups.end() - config.servers.size() % groups.size());
  for (GroupId group = first_group; group < config.group_count; ++group) {
    std::vector<HostIndex>& servers = groups[group - first_group];
    if (added_group_count != 0) order_positions(hosts, options.position_count, servers);
    for (const HostIndex host : servers) {
      const std::string name = fmt::format("server-{}", config.servers.size());
      config.servers.push_back(placer.make_node(NodeRole::kServer, name, group, host));
    }
    if (added_group_count == 0) continue;
    for (const HostIndex host : placer.choose_control_hosts(options.coordinators_per_group)) {
      const std::string name = fmt::format("coordinator-{}", config.coordinators.size());
      config.coordinators.push_back(placer.make_node(NodeRole::kCoordinator, name, group, host));
    }
  }
  for (const HostIndex host : placer.choose_control_hosts(options.etcd_member_count)) {
    const std::string name = fmt::format("etcd-{}", config.etcd.members.size());
    config.etcd.members.push_back(placer.make_node(NodeRole::kEtcd, name, 0, host));
  }
  const size_t gateway_count = std::max<size_t>(options.gateway_count, config.gateways.size());
  for (const HostIndex host : placer.choose_control_hosts(gateway_count - config.gateways.size())) {
    const std::string name = fmt::format("gateway-{}", config.gateways.size());
    config.gateways.push_back(placer.make_node(NodeRole::kGateway, name, 0, host));
  }
  update_etcd_endpoints(config.etcd);
  return placer.check_port_range();
}

std::vector<std::string*> list_listen_addresses(ClusterConfig& config) {
  std::vector<std::string*> addresses;
  for (auto* nodes : {&config.servers, &config.coordinators, &config.gateways, &config.etcd.members}) {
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
