#include "cluster/local/port_reservation.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <fstream>
#include <random>

namespace batchstore {
namespace {

constexpr size_t kFirstPort = 10240;
constexpr size_t kEndPort = 32768;
constexpr size_t kMinPortCount = 6144;

// Returns how many ports from kFirstPort on lie below the ephemeral range, from which any outgoing connection
// may take a port before its node listens. If too few do, that risk must be taken.
size_t count_usable_ports() {
  size_t first_ephemeral_port = kEndPort;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port;
  return std::clamp(first_ephemeral_port, kFirstPort + kMinPortCount, kEndPort) - kFirstPort;
}

template <typename Address>
bool bind_socket(const FileDescriptor& descriptor, const Address& address) {
  return bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

// SO_REUSEADDR matches what a node does, so connections in TIME_WAIT do not count as use.
bool is_port_free(uint16_t port) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind_socket(probe, address) &&
         bind_socket(FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)), address);
}

}  // namespace

// The lock is an abstract Unix socket name: like a port it belongs to the network namespace, is shared by all
// users, and is released when its process exits.
bool PortReservation::reserve_port(uint16_t port) {
  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "batchstore-port-{}", port);
  if (!bind_socket(lock, address) || !is_port_free(port)) return false;
  locks_.push_back(std::move(lock));
  return true;
}

absl::StatusOr<uint16_t> PortReservation::reserve_port_range(size_t count) {
  const size_t previous_lock_count = locks_.size();
  const size_t port_count = count_usable_ports();
  const size_t start_offset = std::random_device()();
  for (size_t step = 0; step < port_count + count; ++step) {
    const auto port = static_cast<uint16_t>(kFirstPort + (start_offset + step) % port_count);
    if (port == kFirstPort) locks_.resize(previous_lock_count);
    if (!reserve_port(port)) locks_.resize(previous_lock_count);
    if (locks_.size() - previous_lock_count == count) return static_cast<uint16_t>(port + 1 - count);
  }
  return absl::ResourceExhaustedError(
      fmt::format("cannot reserve {} consecutive free ports from {} to {}; check the limit on open files too",
                  count, kFirstPort, kFirstPort + port_count - 1));
}

}  // namespace batchstore
