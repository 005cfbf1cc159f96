// The local address to which a node binds.
#pragma once

#include <absl/status/statusor.h>

#include <string>

namespace batchstore {

// Replaces the host name of "host:port" with its first IP address. Debian maps a machine's own name to
// 127.0.1.1, which other hosts cannot reach, so a name with that address yields 0.0.0.0.
absl::StatusOr<std::string> resolve_listen_address(const std::string& address);

}  // namespace batchstore
