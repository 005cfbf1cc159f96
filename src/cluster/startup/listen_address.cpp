#include "cluster/startup/listen_address.h"

#include "cluster/node.h"
#include "common/errors.h"
#include "config/config_validation.h"
#include "io/socket.h"

namespace batchstore {
namespace {

// Returns no address if the cluster has no host beyond loopback.
absl::StatusOr<std::optional<IpAddress>> find_routed_address(const ClusterConfig& config) {
  absl::Status first_failure;
  for (const std::string& host : list_hosts(config)) {
    absl::StatusOr<IpAddress> address = resolve_host(host);
    if (address.ok() && is_loopback(*address)) continue;
    if (address.ok()) address = find_source_address(*address);
    if (address.ok()) return *address;
    first_failure.Update(address.status());
  }
  BATCHSTORE_RETURN_IF_ERROR(first_failure);
  return std::nullopt;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> list_bind_addresses(const ClusterConfig& config,
                                                             const NodeConfig& node,
                                                             const std::string& address) {
  BATCHSTORE_ASSIGN_OR_RETURN(HostAndPort local, parse_node_address(address));
  if (!node.listen_address.empty()) {
    BATCHSTORE_ASSIGN_OR_RETURN(const HostAndPort replacement, parse_node_address(node.listen_address));
    local = {replacement.host, address == node.address ? replacement.port : local.port};
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const IpAddress resolved, resolve_host(local.host));
  std::vector addresses{format_node_address(format_ip_address(resolved), local.port)};
  if (!node.listen_address.empty() || is_ip_literal(local.host) || !is_loopback(resolved)) return addresses;
  const absl::StatusOr<std::optional<IpAddress>> result = find_routed_address(config);
  BATCHSTORE_RETURN_IF_ERROR(add_error_context(
      fmt::format("{} resolves to the loopback address {}, and node '{}' has no listen_address", local.host,
                  format_ip_address(resolved), node.name),
      result.status()));
  if (const std::optional<IpAddress>& routed = *result) {
    addresses.push_back(format_node_address(format_ip_address(*routed), local.port));
  }
  return addresses;
}

}  // namespace batchstore
