// Socket addresses, and non-blocking, close-on-exec TCP sockets.
#pragma once

#include <absl/status/statusor.h>
#include <netinet/in.h>

#include <optional>
#include <string>

#include "common/types.h"
#include "io/file_descriptor.h"

namespace batchstore {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// An IPv4 or IPv6 address. The port is supplied separately.
union IpAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

// Accepts "host:port" and "[IPv6 address]:port".
absl::StatusOr<HostAndPort> parse_address(const std::string& address);
// Never blocks. Returns nothing for a host name.
std::optional<IpAddress> parse_ip_address(const std::string& host);
// May block. Returns the first IPv4 address of `host` if it has one, so that all processes choose alike.
absl::StatusOr<IpAddress> resolve_host(const std::string& host);

// Accepted sockets inherit the options of the listening socket.
absl::StatusOr<FileDescriptor> open_listening_socket(IpAddress address, uint16_t port,
                                                     Duration dead_peer_timeout);
// The socket becomes writable when the connection attempt has ended.
absl::StatusOr<FileDescriptor> open_connecting_socket(IpAddress address, uint16_t port,
                                                      Duration dead_peer_timeout);

// Returns the IP address of the peer as text, or "an unknown host".
std::string get_peer_host(int socket);

// Sends a few bytes past any output queue. Fails unless the kernel takes all of them.
absl::Status send_immediately(int socket, Bytes data);

// Returns Unavailable with the text of `error_number`. A mapping by errno would turn a firewall's EACCES into
// PermissionDenied, which is reserved for failed authentication.
absl::Status make_socket_error(std::string_view action, int error_number);
absl::Status prefix_with_address(const std::string& address, const absl::Status& error);

}  // namespace batchstore
