// What the programs of this benchmark share.
#pragma once

#include <fmt/core.h>

#include "config/cluster_config.h"
#include "io/tcp_network.h"

namespace batchstore {

template <typename T>
T get_value_or_exit(absl::StatusOr<T> result) {
  if (result.ok()) return *std::move(result);
  fmt::print(stderr, "{}\n", result.status().ToString());
  std::quick_exit(1);
}

inline std::unique_ptr<Network> create_network(EventLoop& loop, const ClusterConfig& config, Role role) {
  const bool is_node = role == Role::kNode;
  return create_tcp_network(
      loop,
      get_value_or_exit(is_node ? NetworkIdentity::load_node(config.cluster_id, config.node_secret_file)
                                : NetworkIdentity::load_client(config.cluster_id, config.client_secret_file)),
      {.encryption = get_value_or_exit(parse_encryption(config.encryption)), .accepts_datagrams = is_node});
}

}  // namespace batchstore
