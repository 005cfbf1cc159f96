// The rules that relate the keys of a cluster configuration to each other.
#pragma once

#include <absl/status/statusor.h>

#include <string_view>

#include "common/host_and_port.h"
#include "config/cluster_config.h"

namespace batchstore {

// Parses "host:port" or "[IPv6]:port". Does not resolve the host.
absl::StatusOr<HostAndPort> parse_node_address(std::string_view address);
std::string format_node_address(std::string_view host, uint16_t port);

bool is_ip_literal(std::string_view host);
// Returns whether `host` is a DNS name or an IPv4 or IPv6 literal.
bool is_valid_host(std::string_view host);
inline constexpr std::string_view kNameRule =
    "1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit";
// Returns whether `name` is safe as a file name, a systemd unit name and a command-line argument.
bool is_valid_name(std::string_view name);

absl::Status validate_cluster_config(const ClusterConfig& config);
absl::Status validate_client_config(const ClusterConfig& config);

}  // namespace batchstore
