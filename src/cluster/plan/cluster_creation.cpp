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

}  // namespace

absl::StatusOr<ClusterConfig> make_cluster_config(const std::filesystem::path& directory,
                                                  const std::vector<Host>& hosts,
                                                  const ClusterOptions& options, TopologyOptions topology) {
  const uint32_t server_count = count_servers(hosts);
  if (server_count == 0) return make_invalid_argument("a cluster needs at least one server");
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string spec,
                              options.code ? *options.code : choose_default_spec(server_count));
  BATCHSTORE_ASSIGN_OR_RETURN(const auto layout, make_layout(spec, server_count));

  std::random_device random;
  ClusterConfig config;
  config.cluster_id = fmt::format("{:08x}{:08x}", random(), random());
  config.code = layout->get_parameters().spec;
  config.read_budget = options.read_budget.value_or(kDefaultReadBudget);
  config.audit_log = options.audit_log;
  for (const std::string& assignment : options.overrides) {
    BATCHSTORE_RETURN_IF_ERROR(apply_config_override(assignment, config));
  }
  topology.position_count = layout->get_parameters().position_count;
  topology.coordinators_per_group = options.coordinators_per_group.value_or(topology.coordinators_per_group);
  topology.gateways = options.gateways;
  if (!topology.gateways.count) topology.gateways.count = choose_gateway_count(server_count);
  BATCHSTORE_RETURN_IF_ERROR(place_nodes(hosts, topology, config));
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

std::string describe_layout(const ClusterConfig& config, const LayoutParameters& parameters) {
  const size_t server_count = std::ranges::count(config.servers, false, &NodeConfig::is_removed);
  return fmt::format(
      "code {}: n = {}, k = {}, t = {}, f = {}, t' = {}, storage {:.2f}x\n"
      "servers {}, groups {}, spares {}, coordinators {}, gateways {}, read budget {}\n",
      parameters.spec, parameters.position_count, parameters.slot_count, parameters.batch_size,
      parameters.fault_limit, parameters.degraded_batch_size, parameters.storage_overhead, server_count,
      config.group_count, server_count - size_t{config.group_count} * parameters.position_count,
      config.coordinators.size(), config.gateways.size(),
      config.read_budget == 0 ? "unlimited" : fmt::format("{} symbols/s per server", config.read_budget));
}

}  // namespace batchstore
