// Socket addresses, and non-blocking, close-on-exec TCP and UDP sockets.
#pragma once

#include <absl/status/statusor.h>
#include <netinet/in.h>

#include <optional>
#include <string>

#include "common/host_and_port.h"
#include "common/types.h"
#include "io/file_descriptor.h"

namespace batchstore {

// An IPv4 or IPv6 address. Functions with a `port` parameter ignore the port in it.
union IpAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

inline constexpr uint32_t kPacketHeaderBytes = 48;  // IPv6 and UDP.
inline constexpr uint32_t kMaxUdpPayloadBytes = 65535 - kPacketHeaderBytes;

// The ends of a connected socket, with their ports.
struct NetworkPath {
  IpAddress local{};
  IpAddress peer{};
  uint32_t max_datagram_bytes = 0;  // The largest UDP payload that is not fragmented.
};

// Ignores the ports.
bool is_same_host(const IpAddress& left, const IpAddress& right);
bool is_loopback(const IpAddress& address);
IpAddress replace_port(IpAddress address, uint16_t port);
std::string format_ip_address(const IpAddress& address);

// Accepts "host:port" and "[IPv6 address]:port".
absl::StatusOr<HostAndPort> parse_address(const std::string& address);
// Never blocks. Returns nothing for a host name.
std::optional<IpAddress> parse_ip_address(const std::string& host);
// May block. Returns the first IPv4 address of `host` if it has one, so that all processes choose alike.
absl::StatusOr<IpAddress> resolve_host(const std::string& host);
// Returns the local address of the route to `destination`. Sends nothing.
absl::StatusOr<IpAddress> find_source_address(IpAddress destination);

// Returns whether `host` is an address of this machine, "localhost", or its name up to the first dot.
bool is_local_host(const std::string& host);

// Accepted sockets inherit the options of the listening socket.
absl::StatusOr<FileDescriptor> open_listening_socket(IpAddress address, uint16_t port,
                                                     Duration dead_peer_timeout);
// The socket becomes writable when the connection attempt has ended.
absl::StatusOr<FileDescriptor> open_connecting_socket(IpAddress address, uint16_t port,
                                                      Duration dead_peer_timeout);

// The socket's datagrams are never fragmented, and its buffers are as large as the system permits, up to 8
// MiB. It has a port of the kernel's choice, and queues ICMP errors (IP_RECVERR).
absl::StatusOr<FileDescriptor> open_datagram_socket(IpAddress address);
// Opens `count` such sockets on one port, without the error queue. The byte at `selector_offset` of a
// datagram is the index of the socket that receives it. Returns a single socket if the kernel cannot steer
// datagrams.
absl::StatusOr<std::vector<FileDescriptor>> open_steered_datagram_sockets(const IpAddress& address,
                                                                          uint16_t port, size_t count,
                                                                          uint32_t selector_offset);

// Returns 0 on failure.
uint32_t get_socket_option(int socket, int level, int name);
// Returns nothing if `socket` is no longer connected.
std::optional<NetworkPath> get_network_path(int socket);
// Asks the routing table, and sends nothing. Returns nothing without a route or a free descriptor.
std::optional<NetworkPath> find_network_path(const IpAddress& peer);
std::optional<IpAddress> get_peer_address(int socket);
// Returns the IP address of the peer as text, or "an unknown host".
std::string get_peer_host(int socket);

// Sends a few bytes past any output queue. Fails unless the kernel takes all of them.
absl::Status send_immediately(int socket, Bytes data);

// Returns ResourceExhausted for a lack of descriptors, and otherwise Unavailable. A mapping by errno would
// turn a firewall's EACCES into PermissionDenied, which is reserved for failed authentication.
absl::Status make_socket_error(std::string_view action, int error_number);
absl::Status prefix_with_address(const std::string& address, const absl::Status& error);

}  // namespace batchstore
