#include "cluster/plan/pool_request.h"
#include "cluster/status/status_format.h"

namespace batchstore {
namespace {

template <typename Value>
Json convert_optional(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

Json convert_node(const NodeStatus& node) {
  const NodeConfig& config = *node.node.config;
  const ServerStatus* server = node.get_server_status();
  Json json = {{"name", config.name},
               {"role", get_role_name(node.node.role)},
               {"group", has_group(node.node.role) ? Json(config.group) : Json()},
               {"pid", convert_optional(node.pid)},
               {"data_dir", config.data_directory.empty() ? Json() : Json(config.data_directory.string())},
               {"state", get_state_name(node.state)},
               {"symbols_served", server == nullptr ? 0 : server->symbols_served},
               {"address", config.address}};
  if (!config.metrics_address.empty()) json["metrics_address"] = config.metrics_address;
  if (!config.rack.empty()) json["rack"] = config.rack;
  if (!config.zone.empty()) json["zone"] = config.zone;
  if (!node.reply.ok()) json["error"] = std::string(node.reply.status().message());
  if (node.has_other_file) json["error"] = "its cluster.toml differs from its leader's";
  if (node.node.role == NodeRole::kServer) {
    json.update({{"position", convert_optional(node.position)}, {"drained", node.is_drained}});
  }
  if (const GatewayStatus* gateway = node.get_gateway_status()) {
    json.update({{"client_count", gateway->client_count},
                 {"plan_requests", gateway->plan_requests},
                 {"leader_messages", gateway->leader_messages},
                 {"unserved_groups", gateway->unserved_groups}});
  }
  if (server != nullptr) {
    json.update({{"maintenance_tokens", server->maintenance_tokens},
                 {"busy_replies", server->busy_replies},
                 {"queued_reads", server->queued_reads},
                 {"symbol_count", server->symbol_count},
                 {"disk_capacity_bytes", server->disk_capacity_bytes},
                 {"disk_writable_bytes", server->disk_writable_bytes},
                 {"corrupt_symbols", server->corrupt_symbols},
                 {"symbols_repaired", server->symbols_repaired},
                 {"pending_repairs", server->pending_repairs},
                 {"unscanned_buckets", server->unscanned_buckets},
                 {"catch_up_percent", server->catch_up_percent},
                 {"max_catch_up_seconds", server->max_catch_up_seconds}});
  }
  return json;
}

Json convert_group(GroupId id, const GroupStatus& group) {
  const CoordinatorStatus& leader = group.leader_status;
  Json json = {{"group", id},
               {"leader", group.leader ? Json(group.leader->get_name()) : Json()},
               {"closed", false},
               {"epoch", leader.view.epoch},
               {"accepts_reads", leader.accepts_reads && !group.unreadable_table},
               {"accepts_writes", group.accepts_all_writes()},
               {"paused_tables", leader.paused_tables},
               {"in_sync", group.in_sync_count},
               {"current_t", group.current_batch_size},
               {"direct_reads", leader.direct_reads},
               {"coded_reads", leader.coded_reads},
               {"copy_reads", leader.copy_reads},
               {"hot_copies", leader.hot_copies},
               {"busy_replies", leader.busy_replies},
               {"token_use_percent", leader.token_use_percent},
               {"token_limited", group.is_token_limited()},
               {"commits", leader.commits},
               {"view_changes", leader.view_changes},
               {"evictions", leader.evictions},
               {"valid_witness_count", leader.valid_witness_count}};
  if (leader.group_use != GroupUse::kOpen)
    json.update({{"closed", true}, {"remaining_tables", leader.remaining_table_count}});
  if (!group.metadata_error.empty()) json["error"] = group.metadata_error;
  json.update(convert_tolerance_to_json(group.tolerance));
  return json;
}

// Returns the budget of a server that enforces another one than the file has, or else the file's.
uint32_t find_read_budget(const ClusterConfig& config, PoolId pool, const ClusterStatus& status) {
  for (const NodeStatus& node : status.nodes) {
    const ServerStatus* server = node.get_server_status();
    if (server == nullptr) continue;
    if (config.get_pool_id(node.node.config->group) != pool) continue;
    if (node.state == NodeState::kInSync && server->read_budget != config.get_read_budget(pool))
      return server->read_budget;
  }
  return config.get_read_budget(pool);
}

Json convert_layout(const ClusterConfig& config, PoolId pool, const Layout& layout,
                    const ClusterStatus& status) {
  const LayoutParameters& parameters = layout.get_parameters();
  return {{"code", config.get_pool(pool).code},
          {"n", parameters.position_count},
          {"t", parameters.batch_size},
          {"f", parameters.fault_limit},
          {"read_budget", find_read_budget(config, pool, status)}};
}

Json convert_pool(const ClusterConfig& config, PoolId pool, const Layout& layout,
                  const ClusterStatus& status) {
  const std::vector<GroupId> groups = config.list_groups(pool);
  const auto is_serving = [&](GroupId group) {
    return status.groups[group].is_serving() && !status.groups[group].unreadable_table;
  };
  Json json = {{"name", config.get_pool(pool).pool_name}};
  json.update(convert_layout(config, pool, layout, status));
  json.update({{"servers", count_pool_servers(config, pool)},
               {"groups", groups},
               {"serving", !groups.empty() && std::ranges::all_of(groups, is_serving)}});
  return json;
}

}  // namespace

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Json convert_tolerance_to_json(const GroupTolerance& tolerance) {
  const auto convert_losses = [](const LossTolerance& losses) -> Json {
    return {{"survived", losses.get_survived_count()},
            {"servers", losses.servers},
            {"writes", losses.writes},
            {"coordinators", losses.coordinators},
            {"data", losses.data}};
  };
  return {{"host_losses", convert_losses(tolerance.hosts)},
          {"rack_losses", tolerance.racks ? convert_losses(*tolerance.racks) : Json()},
          {"zone_losses", tolerance.zones ? convert_losses(*tolerance.zones) : Json()}};
}

Json convert_zone_losses_to_json(const std::vector<ZoneLoss>& losses) {
  Json json = Json::array();
  for (const ZoneLoss& loss : losses) {
    json.push_back({{"zone", loss.zone},
                    {"positions", loss.position_count},
                    {"service", get_service_name(loss.service)},
                    {"residual_distance", loss.residual_distance},
                    {"f", loss.fault_limit},
                    {"proven_t", loss.proven_batch_size},
                    {"sampled_t", loss.sampled_batch_size}});
  }
  return json;
}

Json convert_status_to_json(const ClusterConfig& config, const PoolLayouts& layouts,
                            const ClusterStatus& status) {
  const PoolId default_pool = find_pool(config, "").value();
  Json json = {{"cluster_id", config.cluster_id}};
  json.update(convert_layout(config, default_pool, *layouts[default_pool], status));
  const absl::Status service = check_cluster_serving(status);
  json["serving"] = service.ok();
  if (!service.ok()) json["error"] = std::string(service.message());
  json["warnings"] = list_token_warnings(config, status);
  json["etcd"] = {{"failed_endpoints", status.etcd.failed_endpoints}, {"alarms", status.etcd.alarms}};
  for (PoolId pool = 0; pool < layouts.size(); ++pool)
    json["pools"].push_back(convert_pool(config, pool, *layouts[pool], status));
  const auto get_pool_name = [&](GroupId group) {
    return config.get_pool(config.get_pool_id(group)).pool_name;
  };
  json["removed_groups"] = config.removed_groups;
  for (const GroupId id : list_remaining_groups(config)) {
    json["groups"].push_back(convert_group(id, status.groups[id]));
    json["groups"].back()["pool"] = get_pool_name(id);
  }
  for (const NodeStatus& node : status.nodes) {
    if (node.node.config->is_removed) continue;
    json["nodes"].push_back(convert_node(node));
    json["nodes"].back()["pool"] =
        has_group(node.node.role) ? Json(get_pool_name(node.node.config->group)) : Json();
  }
  return json;
}

}  // namespace batchstore
