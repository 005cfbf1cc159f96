#include "simulation/simulate/cluster_expansion.h"

#include <spdlog/spdlog.h>

#include "config/cluster_layout.h"
#include "protocol/catalog_messages.h"
#include "simulation/cluster/final_checks.h"

namespace batchstore::simulation {

using namespace std::chrono_literals;

ClusterExpansion::ClusterExpansion(SimulatedCluster& cluster) : cluster_(cluster) {
  if (is_finished()) return;
  ClusterConfig config = cluster.config;
  config.group_count = get_active_group_count(config, cluster.layout->get_parameters(), 0);
  config.group_pools.resize(std::min<size_t>(config.group_pools.size(), config.group_count));
  if (config.list_groups(config.count_pools() - 1).empty()) config.other_pools.pop_back();
  const auto is_added = [&](const NodeConfig& node) { return node.group >= config.group_count; };
  std::erase_if(config.servers, is_added);
  std::erase_if(config.coordinators, is_added);
  for (size_t index = 0; index < config.coordinators.size(); ++index) {
    cluster.coordinators[index].restart_with_config(config);
    outdated_nodes_.push_back(&cluster.coordinators[index]);
  }
  for (ServerId id = 0; id < config.servers.size(); ++id) cluster.servers[id].restart_with_config(config);
  for (GatewayNode& gateway : cluster.gateways) gateway.restart_with_config(config);
  for (ClientNode& client : cluster.clients) client.restart_with_config(config);
  random_.shuffle_elements(outdated_nodes_);
}

bool ClusterExpansion::is_finished() const {
  return get_active_group_count(cluster_.config, cluster_.layout->get_parameters(),
                                cluster_.get_catalog().group_count) == cluster_.config.group_count;
}

void ClusterExpansion::start_steps() {
  if (!std::exchange(is_started_, true)) schedule_step();
}

void ClusterExpansion::schedule_step() {
  if (is_finished()) return;
  cluster_.world.events.schedule_after(random_.draw_log_duration(5ms, 500ms), [this] {
    run_step();
    schedule_step();
  });
}

void ClusterExpansion::run_step() {
  if (!outdated_nodes_.empty()) {
    spdlog::info("restart {} with the added group", outdated_nodes_.back()->get_name());
    outdated_nodes_.back()->restart_with_config(cluster_.config);
    return outdated_nodes_.pop_back();
  }
  spdlog::info("activate the added group");
  cluster_.message_client.send(
      random_.draw_element(cluster_.config.coordinators).address,
      CatalogRequest{.command = AddGroups{cluster_.config.group_count}, .change_id = random_.draw_bits()});
}

bool ClusterExpansion::wait_for_started_steps() {
  return cluster_.wait_until_clear(
      [&]() -> std::optional<std::string> {
        if (!is_started_ || is_finished()) return std::nullopt;
        return "the added group is not active";
      },
      kRecoveryTimeout);
}

}  // namespace batchstore::simulation
