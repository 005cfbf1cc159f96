// The steps that `cluster up` and `cluster plan` share to create a cluster directory.
#pragma once

#include <optional>

#include "cluster/plan/pool_request.h"
#include "cluster/plan/topology.h"
#include "config/cluster_layout.h"

namespace batchstore {

// The random reads per second of an ordinary SSD. Every cluster.toml states its budget, so only new clusters
// get it.
inline constexpr uint32_t kDefaultReadBudget = 100'000;
inline constexpr const char* kClusterFileName = "cluster.toml";
inline constexpr const char* kSecretsDirectoryName = "secrets";

// What the operator asked for. An absent value means the default, or the stored value of an existing cluster.
struct ClusterOptions {
  std::optional<std::string> code;
  std::optional<uint32_t> read_budget;
  std::optional<uint32_t> coordinators_per_group;
  GatewayOptions gateways;
  bool audit_log = false;
  bool encrypts = false;               // Implied by any host other than 127.0.0.1.
  std::vector<std::string> overrides;  // See apply_config_override.
  std::vector<PoolRequest> pools;      // The servers that they leave form the pool "default", with `code`.
};

// Builds the configuration of a new cluster in `directory`, which must be absolute. Writes nothing.
// `topology` needs no coordinators_per_group or gateways.
absl::StatusOr<ClusterConfig> make_cluster_config(const std::filesystem::path& directory,
                                                  const std::vector<Host>& hosts,
                                                  const ClusterOptions& options, TopologyOptions topology);

// Writes the secrets, the certificates of etcd.members, and last cluster.toml. Replaces no secret.
absl::Status write_cluster_directory(const std::filesystem::path& directory, const ClusterConfig& config);

// Returns two lines for each pool: the code's n, k, t, f, t' and storage cost, and the groups and spares.
std::string describe_pools(const ClusterConfig& config, const PoolLayouts& layouts);

}  // namespace batchstore
