#include "simulation/cluster/cluster_options.h"

#include <map>

namespace batchstore::simulation {
namespace {

void append_nodes(std::vector<NodeConfig>& nodes, const std::string& prefix, GroupId group, uint32_t count) {
  for (; count > 0; --count) {
    const std::string name = prefix + std::to_string(nodes.size());
    nodes.push_back({.name = name, .address = name + ":1", .group = group});
  }
}

void assign_zones(const ClusterOptions& options, ClusterConfig& config) {
  const auto get_name = [&](size_t index) { return "zone" + std::to_string(index % options.zone_count); };
  const std::vector<uint32_t> diagonals = get_layout(options)->list_diagonals();
  for (size_t id = 0; id < config.servers.size(); ++id) {
    const size_t index = id % (diagonals.size() + options.spares_per_group);
    config.servers[id].zone = get_name(index < diagonals.size() ? diagonals[index] : index);
  }
  for (std::vector<NodeConfig>* nodes : {&config.coordinators, &config.gateways, &config.witnesses}) {
    for (size_t index = 0; index < nodes->size(); ++index) (*nodes)[index].zone = get_name(index);
  }
}

}  // namespace

std::shared_ptr<const Layout> get_layout(const ClusterOptions& options) {
  static std::map<std::pair<std::string, uint32_t>, std::shared_ptr<const Layout>> layouts;
  std::shared_ptr<const Layout>& layout = layouts[{options.code, options.layout_server_count}];
  if (!layout) layout = make_layout(options.code, options.layout_server_count).value();
  return layout;
}

ClusterConfig make_config(const ClusterOptions& options) {
  const uint32_t position_count = get_layout(options)->get_parameters().position_count;
  ClusterConfig config{.cluster_id = "simulated", .code = options.code, .read_budget = options.read_budget};
  config.layout_server_count = std::max(options.layout_server_count, position_count);
  config.group_count = config.layout_server_count / position_count + options.added_group_count;
  config.timing = options.timing;
  config.limits = options.limits;
  for (GroupId group = 0; group < config.group_count; ++group) {
    append_nodes(config.servers, "server", group, position_count + options.spares_per_group);
    append_nodes(config.coordinators, "coordinator", group, options.coordinators_per_group);
  }
  append_nodes(config.gateways, "gateway", 0, options.gateway_count);
  append_nodes(config.witnesses, "witness", 0, options.witness_count);
  if (options.zone_count != 0) assign_zones(options, config);
  return config;
}

}  // namespace batchstore::simulation
