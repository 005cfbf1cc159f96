#include "config/config_validation.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/errors.h"
#include "config/cluster_layout.h"

namespace batchstore {
namespace {

constexpr size_t kMaxNameLength = 63;
constexpr size_t kMaxHostLength = 253;

bool is_identifier(std::string_view text, size_t max_length) {
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '_' || c == '-'; };
  return !text.empty() && text.size() <= max_length && absl::ascii_isalnum(text.front()) &&
         std::ranges::all_of(text, is_allowed);
}

// Rejects a name, address or data directory that two nodes share.
class NodeChecker {
 public:
  absl::Status check_node(const NodeConfig& node) {
    if (!is_valid_name(node.name)) return make_invalid_argument("the name must be {}", kNameRule);
    BATCHSTORE_RETURN_IF_ERROR(claim_resource("name " + node.name, node));
    if (node.is_removed) return parse_node_address(node.address).status();
    for (const std::string& address : {node.address, node.metrics_address, node.peer_address}) {
      if (address.empty()) continue;
      BATCHSTORE_RETURN_IF_ERROR(parse_node_address(address).status());
      BATCHSTORE_RETURN_IF_ERROR(claim_resource("address " + address, node));
    }
    if (!node.listen_address.empty()) {
      BATCHSTORE_RETURN_IF_ERROR(parse_node_address(node.listen_address).status());
    }
    BATCHSTORE_ASSIGN_OR_RETURN(const HostAndPort address, parse_node_address(node.address));
    if (node.data_directory.empty()) return absl::OkStatus();
    const std::string directory = (node.data_directory / "").lexically_normal().string();
    return claim_resource(fmt::format("data_directory {} on {}", directory, address.host), node);
  }

 private:
  absl::Status claim_resource(const std::string& description, const NodeConfig& node) {
    const auto [entry, is_new] = owners_.emplace(description, node.name);
    if (is_new) return absl::OkStatus();
    return make_invalid_argument("{} is also used by node '{}'", description, entry->second);
  }

  absl::flat_hash_map<std::string, std::string> owners_;
};

absl::Status validate_nodes(const ClusterConfig& config) {
  constexpr size_t kMaxWitnessCount = 64;  // The capacity of a WitnessSet.
  if (config.witnesses.size() > kMaxWitnessCount)
    return make_invalid_argument("{} witnesses are listed, but the limit is {}", config.witnesses.size(),
                                 kMaxWitnessCount);
  NodeChecker checker;
  for (const auto* nodes :
       {&config.etcd.members, &config.witnesses, &config.coordinators, &config.gateways, &config.servers}) {
    for (const NodeConfig& node : *nodes) {
      absl::Status status = checker.check_node(node);
      if (node.group >= config.group_count) {
        status.Update(
            make_invalid_argument("group {} is not below group_count {}", node.group, config.group_count));
      }
      if (!status.ok()) return add_error_context(fmt::format("node '{}'", node.name), status);
    }
  }
  return absl::OkStatus();
}

absl::Status validate_pool(const ClusterConfig& config, PoolId id) {
  const PoolConfig pool = config.get_pool(id);
  if (!is_valid_name(pool.pool_name)) return make_invalid_argument("the name must be {}", kNameRule);
  if (std::ranges::count(config.list_pools(), pool.pool_name, &PoolConfig::pool_name) != 1)
    return make_invalid_argument("two pools have this name");
  const auto server_count = std::ranges::count_if(
      config.servers, [&](const NodeConfig& server) { return config.get_pool_id(server.group) == id; });
  if (server_count < pool.layout_server_count) {
    return make_invalid_argument("layout_server_count is {}, but only {} servers are listed",
                                 pool.layout_server_count, server_count);
  }
  return make_pool_layout(config, id).status();
}

absl::Status validate_groups(const ClusterConfig& config) {
  BATCHSTORE_RETURN_IF_ERROR(check_group_pools(config));
  if (config.initial_group_count > config.group_count ||
      (config.initial_group_count == 0 && config.count_pools() > 1)) {
    return make_invalid_argument("initial_group_count is {}; it must be from 1 to group_count {}",
                                 config.initial_group_count, config.group_count);
  }
  std::vector<uint32_t> coordinator_counts(config.group_count);
  for (const NodeConfig& coordinator : config.coordinators)
    coordinator_counts[coordinator.group] += coordinator.is_removed ? 0 : 1;
  for (const auto* nodes : {&config.coordinators, &config.servers}) {
    for (const NodeConfig& node : *nodes) {
      if (config.is_group_removed(node.group) && !node.is_removed)
        return make_invalid_argument("group {} is in removed_groups, but has node '{}'", node.group,
                                     node.name);
    }
  }
  for (const GroupId group : list_remaining_groups(config)) {
    if (coordinator_counts[group] == 0) return make_invalid_argument("group {} has no coordinator", group);
  }
  for (PoolId pool = 0; pool < config.count_pools(); ++pool) {
    BATCHSTORE_RETURN_IF_ERROR(add_error_context(fmt::format("pool '{}'", config.get_pool(pool).pool_name),
                                                 validate_pool(config, pool)));
  }
  return absl::OkStatus();
}

absl::Status validate_etcd(const EtcdConfig& etcd) {
  if (etcd.endpoints.empty()) return make_invalid_argument("etcd.endpoints is empty");
  for (const std::string& endpoint : etcd.endpoints) {
    if (!endpoint.starts_with("https://") && !endpoint.starts_with("http://")) {
      return make_invalid_argument("etcd endpoint '{}' must start with https:// or http://", endpoint);
    }
  }
  if (etcd.certificate_file.empty() != etcd.key_file.empty()) {
    return make_invalid_argument("etcd.certificate_file and etcd.key_file must be given together");
  }
  if (!etcd.members.empty() &&
      (etcd.ca_file.empty() || etcd.member_certificate_file.empty() || etcd.member_key_file.empty())) {
    return make_invalid_argument(
        "etcd.members requires ca_file, member_certificate_file and member_key_file");
  }
  return absl::OkStatus();
}

absl::Status validate_timing(const Timing& timing) {
  if (std::min(timing.eviction_timeout, timing.lease_duration) >= 2 * timing.heartbeat_interval) {
    return absl::OkStatus();
  }
  constexpr std::chrono::milliseconds kUnit(1);
  return make_invalid_argument(
      "eviction_timeout_ms ({}) and lease_duration_ms ({}) must be at least twice heartbeat_interval_ms ({})",
      timing.eviction_timeout / kUnit, timing.lease_duration / kUnit, timing.heartbeat_interval / kUnit);
}

}  // namespace

bool is_valid_name(std::string_view name) { return is_identifier(name, kMaxNameLength); }

bool is_ip_literal(std::string_view host) {
  const std::string text(host);
  in6_addr address{};
  return text.find('\0') == std::string::npos && (inet_pton(AF_INET, text.c_str(), &address) == 1 ||
                                                  inet_pton(AF_INET6, text.c_str(), &address) == 1);
}

// Digits and dots alone are a mistyped IPv4 address, not a name.
bool is_valid_host(std::string_view host) {
  return is_ip_literal(host) || (is_identifier(host, kMaxHostLength) &&
                                 host.find_first_not_of("0123456789.") != std::string_view::npos);
}

absl::StatusOr<HostAndPort> parse_node_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon != std::string_view::npos && absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) &&
      port != 0 && is_valid_host(host) && format_node_address(host, static_cast<uint16_t>(port)) == address) {
    return HostAndPort{std::string(host), static_cast<uint16_t>(port)};
  }
  return make_invalid_argument("address '{}' must be host:port or [IPv6]:port, with a port from 1 to 65535",
                               address);
}

std::string format_node_address(std::string_view host, uint16_t port) {
  const bool is_ipv6 = host.find(':') != std::string_view::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

absl::Status validate_cluster_config(const ClusterConfig& config) {
  if (config.node_secret_file == config.client_secret_file) {
    return make_invalid_argument("node_secret_file and client_secret_file must be different files");
  }
  BATCHSTORE_RETURN_IF_ERROR(validate_timing(config.timing));
  BATCHSTORE_RETURN_IF_ERROR(validate_etcd(config.etcd));
  BATCHSTORE_RETURN_IF_ERROR(validate_nodes(config));
  BATCHSTORE_RETURN_IF_ERROR(validate_groups(config));
  return validate_client_config(config);
}

absl::Status validate_client_config(const ClusterConfig& config) {
  if (!is_valid_name(config.cluster_id)) {
    return make_invalid_argument("cluster_id '{}' must be {}", config.cluster_id, kNameRule);
  }
  if (config.coordinators.empty()) return make_invalid_argument("coordinators is empty");
  for (const NodeConfig& node : config.coordinators)
    BATCHSTORE_RETURN_IF_ERROR(parse_node_address(node.address).status());
  return absl::OkStatus();
}

}  // namespace batchstore
