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

std::shared_ptr<const Layout> get_pool_layout(const PoolConfig& pool) {
  return get_layout({.code = pool.code, .layout_server_count = pool.layout_server_count});
}

void assign_zones(const ClusterOptions& options, ClusterConfig& config) {
  const auto get_name = [&](size_t index) { return "zone" + std::to_string(index % options.zone_count); };
  for (size_t id = 0, index = 0; id < config.servers.size(); ++id, ++index) {
    NodeConfig& server = config.servers[id];
    if (id != 0 && server.group != config.servers[id - 1].group) index = 0;
    const std::vector<uint32_t> diagonals =
        get_pool_layout(config.get_pool(config.get_pool_id(server.group)))->list_diagonals();
    server.zone = get_name(index < diagonals.size() ? diagonals[index] : index);
  }
  for (std::vector<NodeConfig>* nodes : {&config.coordinators, &config.gateways, &config.witnesses}) {
    for (size_t index = 0; index < nodes->size(); ++index) (*nodes)[index].zone = get_name(index);
  }
}

void append_groups(const ClusterOptions& options, PoolId pool, uint32_t group_count, ClusterConfig& config) {
  const auto layout = get_pool_layout(config.get_pool(pool));
  for (; group_count > 0; --group_count) {
    const GroupId group = config.group_count++;
    if (!options.later_pools.empty()) config.group_pools.push_back(pool);
    append_nodes(config.servers, "server", group,
                 layout->get_parameters().position_count + options.spares_per_group);
    append_nodes(config.coordinators, "coordinator", group, options.coordinators_per_group);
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
  ClusterConfig config{.cluster_id = "simulated"};
  config.timing = options.timing;
  config.limits = options.limits;
  std::vector<PoolOptions> pools{{options.code, options.layout_server_count, options.read_budget}};
  pools.insert(pools.end(), options.later_pools.begin(), options.later_pools.end());
  std::vector<PoolConfig> pool_configs;
  for (const PoolOptions& pool : pools) {
    const PoolId id = pool_configs.size();
    const uint32_t position_count =
        get_layout({.code = pool.code, .layout_server_count = pool.layout_server_count})
            ->get_parameters()
            .position_count;
    const uint32_t server_count = std::max(pool.layout_server_count, position_count);
    pool_configs.push_back({id == 0 ? kDefaultPoolName : "pool" + std::to_string(id), pool.code,
                            pool.read_budget, server_count});
    config.set_pools(pool_configs);
    append_groups(options, id, server_count / position_count, config);
    if (pools.size() > 1 && !pool.is_added) config.initial_group_count = config.group_count;
  }
  append_groups(options, options.added_group_pool, options.added_group_count, config);
  append_nodes(config.gateways, "gateway", 0, options.gateway_count);
  append_nodes(config.witnesses, "witness", 0, options.witness_count);
  if (options.zone_count != 0) assign_zones(options, config);
  return config;
}

}  // namespace batchstore::simulation
