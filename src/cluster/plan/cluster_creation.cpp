#include "cluster/plan/cluster_creation.h"

#include <sys/stat.h>

#include <random>

#include "cluster/node.h"
#include "cluster/plan/cluster_secrets.h"
#include "cluster/plan/etcd_certificates.h"
#include "config/config_file.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

void set_credential_paths(const std::filesystem::path& secrets, ClusterConfig& config) {
  config.node_secret_file = secrets / "node.secret";
  config.client_secret_file = secrets / "client.secret";
  if (config.etcd.members.empty()) return;
  config.etcd.ca_file = secrets / "etcd-ca.pem";
  config.etcd.certificate_file = secrets / "etcd-client.pem";
  config.etcd.key_file = secrets / "etcd-client.key";
  config.etcd.member_certificate_file = secrets / "etcd-member.pem";
  config.etcd.member_key_file = secrets / "etcd-member.key";
}

absl::Status write_cluster_files(const std::filesystem::path& directory, const ClusterConfig& config) {
  BATCHSTORE_RETURN_IF_ERROR(create_cluster_secrets(config));
  if (!config.etcd.members.empty()) {
    BATCHSTORE_RETURN_IF_ERROR(write_etcd_certificates(config.etcd));
  }
  return save_cluster_config(config, directory / kClusterFileName);
}

absl::StatusOr<std::vector<PoolRequest>> list_pool_requests(const ClusterOptions& options,
                                                            uint32_t server_count) {
  const uint64_t requested_count = count_requested_servers(options.pools);
  if (requested_count > server_count)
    return make_invalid_argument("the pools need {} servers, but the hosts have {}", requested_count,
                                 server_count);
  if (requested_count == server_count) {
    if (!options.code) return options.pools;
    return make_invalid_argument("--code is the code of the pool 'default', which has no servers");
  }
  if (std::ranges::count(options.pools, std::string(kDefaultPoolName), &PoolRequest::name) != 0) {
    return make_invalid_argument(
        "--pool names the pool 'default', but the {} servers that are in no --pool form it too",
        server_count - requested_count);
  }
  std::vector<PoolRequest> requests{
      {.server_count = static_cast<uint32_t>(server_count - requested_count), .code = options.code}};
  requests.insert(requests.end(), options.pools.begin(), options.pools.end());
  return requests;
}

std::string describe_pool(const ClusterConfig& config, PoolId pool, const LayoutParameters& parameters) {
  const uint32_t server_count = count_pool_servers(config, pool);
  const size_t group_count = config.list_groups(pool).size();
  const auto coordinator_count = std::ranges::count_if(config.coordinators, [&](const NodeConfig& node) {
    return !node.is_removed && config.get_pool_id(node.group) == pool;
  });
  const uint32_t read_budget = config.get_read_budget(pool);
  const bool is_named = config.count_pools() > 1 || config.pool_name != kDefaultPoolName;
  return fmt::format(
      "{}code {}: n = {}, k = {}, t = {}, f = {}, t' = {}, storage {:.2f}x\n"
      "servers {}, groups {}, spares {}, coordinators {}, gateways {}, read budget {}\n",
      is_named ? fmt::format("pool {}, ", config.get_pool(pool).pool_name) : "", parameters.spec,
      parameters.position_count, parameters.slot_count, parameters.batch_size, parameters.fault_limit,
      parameters.degraded_batch_size, parameters.storage_overhead, server_count, group_count,
      server_count - group_count * parameters.position_count, coordinator_count, config.gateways.size(),
      read_budget == 0 ? "unlimited" : fmt::format("{} symbols/s per server", read_budget));
}

}  // namespace

absl::StatusOr<ClusterConfig> make_cluster_config(const std::filesystem::path& directory,
                                                  const std::vector<Host>& hosts,
                                                  const ClusterOptions& options, TopologyOptions topology) {
  const uint32_t server_count = count_servers(hosts);
  if (server_count == 0) return make_invalid_argument("a cluster needs at least one server");
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<PoolRequest> requests,
                              list_pool_requests(options, server_count));

  std::random_device random;
  ClusterConfig config;
  config.cluster_id = fmt::format("{:08x}{:08x}", random(), random());
  config.audit_log = options.audit_log;
  for (const std::string& assignment : options.overrides) {
    BATCHSTORE_RETURN_IF_ERROR(apply_config_override(assignment, config));
  }
  topology.coordinators_per_group = options.coordinators_per_group.value_or(topology.coordinators_per_group);
  topology.gateways = options.gateways;
  if (!topology.gateways.count) topology.gateways.count = choose_gateway_count(server_count);
  std::vector<Host> free_hosts = hosts;
  for (const PoolRequest& request : requests) {
    BATCHSTORE_ASSIGN_OR_RETURN(
        const PoolId pool, append_pool(request, options.read_budget.value_or(kDefaultReadBudget), config));
    BATCHSTORE_RETURN_IF_ERROR(
        place_groups(take_servers(request.server_count, free_hosts), pool, topology, config));
  }
  if (requests.size() > 1) config.initial_group_count = config.group_count;
  BATCHSTORE_RETURN_IF_ERROR(place_shared_nodes(hosts, topology, config));
  BATCHSTORE_RETURN_IF_ERROR(place_witnesses(topology, config));
  if (options.encrypts || !is_local_cluster(config)) {
    config.encryption = "always";
  }
  set_credential_paths(directory / kSecretsDirectoryName, config);
  return config;
}

absl::Status write_cluster_directory(const std::filesystem::path& directory, const ClusterConfig& config) {
  BATCHSTORE_RETURN_IF_ERROR(create_directory_tree(directory));
  const std::filesystem::path secrets = directory / kSecretsDirectoryName;
  if (mkdir(secrets.c_str(), 0700) != 0)
    return absl::ErrnoToStatus(errno, "cannot create " + secrets.string());
  absl::Status status = write_cluster_files(directory, config);
  std::error_code ignored_error;
  if (!status.ok()) std::filesystem::remove_all(secrets, ignored_error);
  return status;
}

std::string describe_pools(const ClusterConfig& config, const PoolLayouts& layouts) {
  std::string text;
  for (PoolId pool = 0; pool < layouts.size(); ++pool)
    text += describe_pool(config, pool, layouts[pool]->get_parameters());
  return text;
}

}  // namespace batchstore
