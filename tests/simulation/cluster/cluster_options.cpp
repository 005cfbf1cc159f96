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
  return config;
}

}  // namespace batchstore::simulation
