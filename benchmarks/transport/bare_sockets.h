// Blocking sockets that count messages of a fixed size.
#pragma once

#include <fcntl.h>

#include "common/check.h"
#include "io/frame.h"
#include "io/socket.h"
#include "workload.h"

namespace batchstore {

// Returns a blocking loopback socket from open_listening_socket or open_connecting_socket.
inline FileDescriptor open_blocking_socket(decltype(open_listening_socket) open_socket, uint32_t port) {
  FileDescriptor socket =
      open_socket(*parse_ip_address("127.0.0.1"), static_cast<uint16_t>(port), std::chrono::minutes(1))
          .value();
  BATCHSTORE_CHECK(fcntl(socket.get(), F_SETFL, 0) == 0);
  return socket;
}

struct BareSocket {
  // Returns how many messages of `payload_bytes` the next `received_bytes` complete.
  size_t count_messages(ssize_t received_bytes, size_t payload_bytes) {
    BATCHSTORE_CHECK(received_bytes > 0);
    const size_t total = incomplete_bytes + static_cast<size_t>(received_bytes);
    incomplete_bytes = total % (sizeof(FrameHeader) + payload_bytes);
    return total / (sizeof(FrameHeader) + payload_bytes);
  }

  FileDescriptor descriptor;
  size_t incomplete_bytes = 0;
};

inline Bytes get_messages(size_t count, size_t payload_bytes) {
  static const Buffer zeros(size_t{2} << 20U);
  const size_t size = count * (sizeof(FrameHeader) + payload_bytes);
  BATCHSTORE_CHECK(size <= zeros.size());
  return Bytes(zeros).first(size);
}

// Merges the requests to one server, as Network does, and calls send_bytes(server index, bytes).
template <typename Sender>
void send_merged_batches(const Workload& workload, RequestSource& source, Sender send_bytes) {
  static std::vector<size_t> request_counts(workload.server_count);
  static std::vector<size_t> servers;
  source.start_batches([&](size_t server) {
    if (request_counts[server]++ == 0) servers.push_back(server);
  });
  for (const size_t server : servers) {
    send_bytes(server, get_messages(std::exchange(request_counts[server], 0), workload.request_bytes));
  }
  servers.clear();
}

}  // namespace batchstore
