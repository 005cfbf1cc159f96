#include "io/socket.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstring>
#include <system_error>

#include "common/errors.h"
#include "io/open_file_limit.h"

namespace batchstore {
namespace {

// Long, because a large cluster has hundreds of thousands of idle connections to probe.
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kDatagramBufferBytes = 4 << 20;  // Linux doubles it, after applying rmem_max or wmem_max.
constexpr uint32_t kMinMtu = 552;

absl::StatusOr<IpAddress> look_up_address(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_family = AF_UNSPEC, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0) {
    return absl::UnavailableError(fmt::format("cannot resolve host {}: {}", host, gai_strerror(error)));
  }
  const addrinfo* chosen = results;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = results;
  IpAddress address{};
  std::memcpy(&address, chosen->ai_addr, chosen->ai_addrlen);
  freeaddrinfo(results);
  return address;
}

bool set_option(const FileDescriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

void set_port(IpAddress& address, uint16_t port) {
  (address.generic.sa_family == AF_INET ? address.ipv4.sin_port : address.ipv6.sin6_port) = htons(port);
}

// A client has a connection to every server, which the usual soft limit of 1,024 does not foresee. The limit
// is raised once half of it is in use, so that the application does not run out either.
FileDescriptor create_socket(int family, int type) {
  const int flags = SOCK_NONBLOCK | SOCK_CLOEXEC;
  FileDescriptor result(socket(family, type | flags, 0));
  if (!result.is_open() || result.get() >= getdtablesize() / 2) raise_open_file_limit();
  if (result.is_open()) return result;
  return FileDescriptor(socket(family, type | flags, 0));
}

// Also stores `port` in `address`.
absl::StatusOr<FileDescriptor> open_socket(IpAddress& address, uint16_t port, Duration dead_peer_timeout) {
  set_port(address, port);
  const auto timeout_ms = static_cast<int>(dead_peer_timeout / std::chrono::milliseconds(1));
  FileDescriptor result = create_socket(address.generic.sa_family, SOCK_STREAM);
  if (result.is_open() && set_option(result, IPPROTO_TCP, TCP_NODELAY, 1) &&
      set_option(result, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout_ms) &&
      set_option(result, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds) &&
      set_option(result, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds) &&
      set_option(result, SOL_SOCKET, SO_KEEPALIVE, 1)) {
    return result;
  }
  return make_socket_error("cannot create a socket", errno);
}

absl::StatusOr<FileDescriptor> bind_datagram_socket(IpAddress address, uint16_t port, bool shares_port) {
  set_port(address, port);
  const int family = address.generic.sa_family;
  FileDescriptor result = create_socket(family, SOCK_DGRAM);
  // An IPv6 socket may also have IPv4 peers.
  if (result.is_open() && set_option(result, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO) &&
      (family == AF_INET || set_option(result, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO)) &&
      set_option(result, SOL_SOCKET, SO_RCVBUF, kDatagramBufferBytes) &&
      set_option(result, SOL_SOCKET, SO_SNDBUF, kDatagramBufferBytes) &&
      (!shares_port || set_option(result, SOL_SOCKET, SO_REUSEPORT, 1)) &&
      bind(result.get(), &address.generic, sizeof address) == 0) {
    set_option(result, SOL_UDP, UDP_GRO, 1);  // Without it, segments arrive one by one.
    return result;
  }
  return make_socket_error("cannot bind the UDP port", errno);
}

}  // namespace

bool is_same_host(const IpAddress& left, const IpAddress& right) {
  if (left.generic.sa_family != right.generic.sa_family) return false;
  return left.generic.sa_family == AF_INET
             ? left.ipv4.sin_addr.s_addr == right.ipv4.sin_addr.s_addr
             : std::ranges::equal(left.ipv6.sin6_addr.s6_addr, right.ipv6.sin6_addr.s6_addr);
}

bool is_loopback(const IpAddress& address) {
  if (address.generic.sa_family == AF_INET)
    return ntohl(address.ipv4.sin_addr.s_addr) >> 24U == IN_LOOPBACKNET;
  const in6_addr& ipv6 = address.ipv6.sin6_addr;
  return IN6_IS_ADDR_LOOPBACK(&ipv6) || (IN6_IS_ADDR_V4MAPPED(&ipv6) && ipv6.s6_addr[12] == IN_LOOPBACKNET);
}

IpAddress replace_port(IpAddress address, uint16_t port) {
  set_port(address, port);
  return address;
}

std::string format_ip_address(const IpAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(&address.generic, sizeof address, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

absl::StatusOr<HostAndPort> parse_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || colon == 0 || !absl::SimpleAtoi(address.substr(colon + 1), &port) ||
      port == 0 || port > UINT16_MAX) {
    return absl::InvalidArgumentError("the address must be host:port, with a port from 1 to 65535");
  }
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostAndPort{std::move(host), static_cast<uint16_t>(port)};
}

std::optional<IpAddress> parse_ip_address(const std::string& host) {
  const absl::StatusOr<IpAddress> address = look_up_address(host, AI_NUMERICHOST);
  return address.ok() ? std::optional(*address) : std::nullopt;
}

absl::StatusOr<IpAddress> resolve_host(const std::string& host) { return look_up_address(host, 0); }

absl::StatusOr<IpAddress> find_source_address(IpAddress destination) {
  set_port(destination, 1);
  const FileDescriptor socket = create_socket(destination.generic.sa_family, SOCK_DGRAM);
  IpAddress source{};
  socklen_t size = sizeof source;
  if (connect(socket.get(), &destination.generic, sizeof destination) == 0 &&
      getsockname(socket.get(), &source.generic, &size) == 0) {
    return source;
  }
  const int error_number = errno;
  return make_socket_error("no route to " + format_ip_address(destination), error_number);
}

bool is_local_host(const std::string& host) {
  if (const std::optional<IpAddress> address = parse_ip_address(host)) {
    const absl::StatusOr<IpAddress> source = find_source_address(*address);
    return is_loopback(*address) || (source.ok() && is_same_host(*source, *address));
  }
  const auto remove_domain = [](std::string_view name) { return name.substr(0, name.find('.')); };
  std::array<char, HOST_NAME_MAX + 1> name{};
  return host == "localhost" || (gethostname(name.data(), name.size() - 1) == 0 &&
                                 remove_domain(name.data()) == remove_domain(host));
}

absl::StatusOr<FileDescriptor> open_listening_socket(IpAddress address, uint16_t port,
                                                     Duration dead_peer_timeout) {
  absl::StatusOr<FileDescriptor> socket = open_socket(address, port, dead_peer_timeout);
  if (!socket.ok()) return socket;
  if (!set_option(*socket, SOL_SOCKET, SO_REUSEADDR, 1) ||
      bind(socket->get(), &address.generic, sizeof address) != 0 || listen(socket->get(), SOMAXCONN) != 0) {
    return make_socket_error("cannot listen", errno);
  }
  return socket;
}

absl::StatusOr<FileDescriptor> open_connecting_socket(IpAddress address, uint16_t port,
                                                      Duration dead_peer_timeout) {
  absl::StatusOr<FileDescriptor> socket = open_socket(address, port, dead_peer_timeout);
  if (socket.ok() && connect(socket->get(), &address.generic, sizeof address) != 0 && errno != EINPROGRESS) {
    return make_socket_error("cannot connect", errno);
  }
  return socket;
}

absl::StatusOr<FileDescriptor> open_datagram_socket(IpAddress address) {
  BATCHSTORE_ASSIGN_OR_RETURN(FileDescriptor socket, bind_datagram_socket(address, 0, false));
  // Without them, a peer's exit is noticed only by a timeout.
  set_option(socket, IPPROTO_IP, IP_RECVERR, 1);
  if (address.generic.sa_family == AF_INET6) set_option(socket, IPPROTO_IPV6, IPV6_RECVERR, 1);
  return socket;
}

absl::StatusOr<std::vector<FileDescriptor>> open_steered_datagram_sockets(const IpAddress& address,
                                                                          uint16_t port, size_t count,
                                                                          uint32_t selector_offset) {
  std::vector<FileDescriptor> sockets(count);
  for (FileDescriptor& socket : sockets) {
    BATCHSTORE_ASSIGN_OR_RETURN(socket, bind_datagram_socket(address, port, true));
  }
  std::array<sock_filter, 2> instructions{
      {{.code = BPF_LD | BPF_B | BPF_ABS, .k = selector_offset}, {.code = BPF_RET | BPF_A}}};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (setsockopt(sockets[0].get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) != 0) {
    sockets.resize(1);
  }
  return sockets;
}

uint32_t get_socket_option(int socket, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  return getsockopt(socket, level, name, &value, &size) == 0 ? static_cast<uint32_t>(value) : 0;
}

std::optional<NetworkPath> get_network_path(int socket) {
  NetworkPath path;
  socklen_t local_size = sizeof path.local;
  socklen_t peer_size = sizeof path.peer;
  if (getsockname(socket, &path.local.generic, &local_size) != 0 ||
      getpeername(socket, &path.peer.generic, &peer_size) != 0) {
    return std::nullopt;
  }
  const uint32_t mtu = path.local.generic.sa_family == AF_INET
                           ? get_socket_option(socket, IPPROTO_IP, IP_MTU)
                           : get_socket_option(socket, IPPROTO_IPV6, IPV6_MTU);
  if (mtu < kMinMtu) return std::nullopt;
  path.max_datagram_bytes = std::min(mtu - kPacketHeaderBytes, kMaxUdpPayloadBytes);
  return path;
}

std::optional<NetworkPath> find_network_path(const IpAddress& peer) {
  const FileDescriptor socket = create_socket(peer.generic.sa_family, SOCK_DGRAM);
  if (connect(socket.get(), &peer.generic, sizeof peer) != 0) return std::nullopt;
  return get_network_path(socket.get());
}

std::optional<IpAddress> get_peer_address(int socket) {
  IpAddress address{};
  socklen_t size = sizeof address;
  return getpeername(socket, &address.generic, &size) == 0 ? std::optional(address) : std::nullopt;
}

std::string get_peer_host(int socket) {
  const std::optional<IpAddress> address = get_peer_address(socket);
  return address ? format_ip_address(*address) : "an unknown host";
}

absl::Status send_immediately(int socket, Bytes data) {
  const ssize_t sent_size = send(socket, data.data(), data.size(), MSG_NOSIGNAL);
  if (sent_size == std::ssize(data)) return absl::OkStatus();
  return make_socket_error("cannot connect", sent_size < 0 ? errno : ENOBUFS);
}

absl::Status make_socket_error(std::string_view action, int error_number) {
  const std::string text = fmt::format("{}: {}", action, std::generic_category().message(error_number));
  if (error_number == ENFILE) return absl::ResourceExhaustedError(text);
  if (error_number != EMFILE) return absl::UnavailableError(text);
  return absl::ResourceExhaustedError(
      fmt::format("{}; this process is limited to {} file descriptors (ulimit -n)", text, getdtablesize()));
}

absl::Status prefix_with_address(const std::string& address, const absl::Status& error) {
  return {error.code(), absl::StrCat(address, ": ", error.message())};
}

}  // namespace batchstore
