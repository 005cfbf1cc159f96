#include "cluster/local/local_config.h"

#include "cluster/local/node_supervisor.h"
#include "cluster/local/port_owner.h"
#include "cluster/maintenance/witness_addition.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "config/config_validation.h"

namespace batchstore {
namespace {

absl::Status assign_free_ports(const std::vector<std::string*>& addresses, PortReservation& ports,
                               EtcdConfig& etcd) {
  BATCHSTORE_ASSIGN_OR_RETURN(uint16_t port, ports.reserve_port_range(addresses.size()));
  for (std::string* address : addresses) *address = format_node_address(kLoopbackHost, port++);
  update_etcd_endpoints(etcd);
  return absl::OkStatus();
}

template <typename Value>
absl::Status check_option(std::string_view name, const std::optional<Value>& requested, const Value& stored) {
  if (!requested || *requested == stored) return absl::OkStatus();
  return make_failed_precondition("{} {} conflicts with its stored value {}", name, *requested, stored);
}

absl::Status check_overrides(const std::vector<std::string>& overrides, const ClusterConfig& config) {
  for (const std::string& assignment : overrides) {
    ClusterConfig changed = config;
    BATCHSTORE_RETURN_IF_ERROR(apply_config_override(assignment, changed));
    if (format_cluster_config(changed, {}) != format_cluster_config(config, {})) {
      return make_failed_precondition("--set {} conflicts with its stored value", assignment);
    }
  }
  return absl::OkStatus();
}

absl::Status check_stored_pool(const PoolRequest& request, const ClusterConfig& config) {
  const absl::StatusOr<PoolId> pool = find_pool(config, request.name);
  if (!pool.ok())
    return make_failed_precondition("{}; add one with `cluster expand --pool`",
                                    std::string(pool.status().message()));
  BATCHSTORE_RETURN_IF_ERROR(check_pool_request(request, config.get_pool(*pool)));
  const uint32_t server_count = count_pool_servers(config, *pool);
  if (server_count == request.server_count) return absl::OkStatus();
  return make_failed_precondition("pool '{}' has {} servers, not {}", request.name, server_count,
                                  request.server_count);
}

absl::Status check_options(const LocalClusterOptions& options, const ClusterConfig& config) {
  BATCHSTORE_ASSIGN_OR_RETURN(const PoolId pool_id, find_pool(config, ""));
  const PoolConfig pool = config.get_pool(pool_id);
  std::optional<std::string> code = options.cluster.code;
  if (code) {
    const auto layout = make_layout(*code, pool.layout_server_count);
    if (layout.ok()) code = (*layout)->get_parameters().spec;
  }
  absl::Status status = check_option("--servers", options.server_count, count_pool_servers(config, pool_id));
  status.Update(check_option("--code", code, pool.code));
  const bool has_own_budget = std::ranges::any_of(options.cluster.pools, [&](const PoolRequest& request) {
    return request.name == pool.pool_name && request.read_budget;
  });
  if (!has_own_budget)
    status.Update(check_option("--read-budget", options.cluster.read_budget, pool.read_budget));
  for (const PoolRequest& request : options.cluster.pools) status.Update(check_stored_pool(request, config));
  status.Update(check_option("--coordinators", options.cluster.coordinators_per_group,
                             static_cast<uint32_t>(config.coordinators.size() / config.group_count)));
  status.Update(check_option("--gateways", options.cluster.gateways.count,
                             static_cast<uint32_t>(config.gateways.size())));
  if (options.cluster.audit_log)
    status.Update(check_option("--audit-log", std::optional(true), config.audit_log));
  if (options.cluster.encrypts) {
    status.Update(check_option("--encrypt", std::optional(true), config.encryption == "always"));
  }
  if (options.has_metrics) {
    status.Update(
        check_option("--metrics", std::optional(true), !config.servers.front().metrics_address.empty()));
  }
  status.Update(check_overrides(options.cluster.overrides, config));
  return add_error_context(options.directory.string() + " already holds a cluster", status);
}

absl::Status move_taken_ports(const std::filesystem::path& cluster_file, ClusterConfig& config,
                              PortReservation& ports, std::vector<std::string>& warnings) {
  std::vector<std::string*> taken_addresses = list_listen_addresses(config);
  std::erase_if(taken_addresses, [&](const std::string* address) {
    return ports.reserve_port(parse_node_address(*address).value().port);
  });
  BATCHSTORE_ASSIGN_OR_RETURN(const PortOwner owner, read_port_owner(cluster_file.parent_path()));
  // The original also needs the ports of its stopped nodes. They stay reserved, so none is assigned again.
  const bool may_be_copy = owner == PortOwner::kOtherDirectory ||
                           (owner == PortOwner::kUnknown && !taken_addresses.empty()) ||
                           is_unrecorded_copy(cluster_file.parent_path(), config.etcd);
  if (may_be_copy) taken_addresses = list_listen_addresses(config);
  if (taken_addresses.empty()) return absl::OkStatus();
  warnings.push_back(
      fmt::format("moved {} of the cluster's ports, starting with {}, because {}; clients must read {} again",
                  taken_addresses.size(), *taken_addresses.front(),
                  may_be_copy ? "the directory may be a copy of another cluster's" : "they are in use",
                  cluster_file.string()));
  BATCHSTORE_RETURN_IF_ERROR(assign_free_ports(taken_addresses, ports, config.etcd));
  return save_cluster_config(config, cluster_file);
}

}  // namespace

absl::Status create_local_config(const LocalClusterOptions& options, PortReservation& ports) {
  const uint64_t server_count =
      options.server_count.value_or(0) + count_requested_servers(options.cluster.pools);
  if (server_count > kMaxLocalServerCount)
    return make_invalid_argument("the pools have {} servers; one machine runs at most {}", server_count,
                                 kMaxLocalServerCount);
  if (server_count == 0) {
    return make_invalid_argument(
        "{} holds no cluster; --servers is required to create one, unless --pool is given",
        options.directory.string());
  }
  for (const char* name : {kNodesDirectoryName, kSecretsDirectoryName}) {
    std::error_code error;
    if (std::filesystem::exists(options.directory / name, error)) {
      return make_failed_precondition("{} exists without {}; restore that file or choose another directory",
                                      (options.directory / name).string(), kClusterFileName);
    }
  }
  const TopologyOptions topology{.etcd_member_count = 1,
                                 .has_metrics = options.has_metrics,
                                 .data_root = options.directory / kNodesDirectoryName};
  BATCHSTORE_ASSIGN_OR_RETURN(
      ClusterConfig config,
      make_cluster_config(options.directory, {{kLoopbackHost, static_cast<uint32_t>(server_count)}},
                          options.cluster, topology));
  BATCHSTORE_RETURN_IF_ERROR(assign_free_ports(list_listen_addresses(config), ports, config.etcd));
  BATCHSTORE_RETURN_IF_ERROR(write_cluster_directory(options.directory, config));
  return write_port_owner(options.directory);
}

absl::Status reuse_local_config(const LocalClusterOptions& options, PortReservation& ports,
                                std::vector<std::string>& warnings) {
  const std::filesystem::path cluster_file = options.directory / kClusterFileName;
  BATCHSTORE_ASSIGN_OR_RETURN(ClusterConfig config, load_cluster_config(cluster_file));
  if (!is_local_cluster(config)) {
    return make_failed_precondition(
        "{} has hosts other than {}; use `cluster deploy` or `cluster start-host`", cluster_file.string(),
        kLoopbackHost);
  }
  BATCHSTORE_RETURN_IF_ERROR(check_options(options, config));
  // A running node keeps the addresses that it read at its start.
  const NodeSupervisor supervisor(options.directory, config);
  BATCHSTORE_RETURN_IF_ERROR(supervisor.check_pid_namespace(list_nodes(config)));
  if (std::ranges::none_of(list_nodes(config),
                           [&](const Node& node) { return supervisor.find_pid(node).has_value(); })) {
    BATCHSTORE_RETURN_IF_ERROR(move_taken_ports(cluster_file, config, ports, warnings));
    if (config.witnesses.empty()) {
      BATCHSTORE_RETURN_IF_ERROR(add_witnesses(config, ports));
      BATCHSTORE_RETURN_IF_ERROR(save_cluster_config(config, cluster_file));
    }
  }
  return write_port_owner(options.directory);
}

}  // namespace batchstore
