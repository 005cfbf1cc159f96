#include "network_floor/floor_server.h"

#include <cstring>
#include <limits>

namespace batchstore::reference {

int open_datagram_socket() {
  const auto descriptor = static_cast<int>(check_result(socket(AF_INET, SOCK_DGRAM, 0), "socket"));
  const int buffer_bytes = std::numeric_limits<int>::max();
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    check_result(setsockopt(descriptor, SOL_SOCKET, option, &buffer_bytes, sizeof buffer_bytes),
                 "setsockopt");
  }
  return descriptor;
}

void serve_datagrams(const sockaddr_in& address) {
  const int descriptor = open_datagram_socket();
  check_result(bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  std::string buffer(kMaxDatagramBytes, 'r');
  while (true) {
    sockaddr_in peer{};
    socklen_t peer_bytes = sizeof peer;
    auto* const peer_address = reinterpret_cast<sockaddr*>(&peer);
    const size_t request_bytes = check_result(
        recvfrom(descriptor, buffer.data(), buffer.size(), 0, peer_address, &peer_bytes), "recvfrom");
    FloorHeader header;
    std::memcpy(&header, buffer.data(), sizeof header);
    if (request_bytes < sizeof header || header.reply_bytes > buffer.size()) continue;
    // The worker repeats a request whose reply could not be sent.
    sendto(descriptor, buffer.data(), header.reply_bytes, 0, peer_address, peer_bytes);
  }
}

}  // namespace batchstore::reference
