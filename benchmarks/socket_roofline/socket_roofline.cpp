// The cost of the read path's messages alone: one request and one reply per row, to a random server, over
// epoll and loopback TCP. There is no coordinator, storage, decoding or verification.
#include "bench/random.h"
#include "reference_harness/harness.h"

namespace batchstore::reference {
namespace {

constexpr size_t kRequestBytes = 32;
constexpr size_t kReplyBytes = 4096 + 64;
constexpr size_t kMaxMergedRequests = 128;

void serve_requests(int listener) {
  Poller poller;
  poller.watch_socket(listener, listener);
  std::string buffer(kMaxMergedRequests * kReplyBytes, 'r');
  while (true) {
    for (const epoll_event& event : poller.wait_for_input()) {
      const auto ready_socket = static_cast<int>(event.data.u32);
      if (ready_socket == listener) {
        const int connection = accept(listener, nullptr, nullptr);
        poller.watch_socket(connection, connection);
        continue;
      }
      // The reply is proportional to the bytes received, so a request that TCP splits needs no state.
      static_assert(kReplyBytes % kRequestBytes == 0);
      const ssize_t request_bytes = recv(ready_socket, buffer.data(), kMaxMergedRequests * kRequestBytes, 0);
      const size_t reply_bytes = request_bytes * (kReplyBytes / kRequestBytes);
      if (request_bytes <= 0 || send(ready_socket, buffer.data(), reply_bytes, MSG_NOSIGNAL) < 0) {
        close(ready_socket);
      }
    }
  }
}

// Returns the port of a new server process.
uint16_t start_server(ProcessGroup& servers) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address = make_loopback_address(0);
  socklen_t address_bytes = sizeof address;
  check_result(bind(listener, reinterpret_cast<sockaddr*>(&address), address_bytes), "bind");
  check_result(listen(listener, SOMAXCONN), "listen");
  check_result(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &address_bytes), "getsockname");
  servers.start_process([listener] { serve_requests(listener); });
  close(listener);
  return ntohs(address.sin_port);
}

void request_rows(const ClosedLoopOptions& options, const std::vector<uint16_t>& ports, uint32_t index,
                  uint64_t& completed_rows) {
  Poller poller;
  std::vector<int> connections;
  for (const uint16_t port : ports) {
    connections.push_back(connect_loopback(port));
    poller.watch_socket(connections.back(), connections.back());
  }
  RandomSource random(derive_seed(1, index));
  std::string buffer(kMaxMergedRequests * kReplyBytes, 'q');
  const size_t batch_bytes = options.batch_size * kReplyBytes;
  size_t received_bytes = 0;
  for (size_t sent_batches = 0;;) {
    for (; sent_batches < received_bytes / batch_bytes + options.in_flight; ++sent_batches) {
      for (uint32_t row = 0; row < options.batch_size; ++row) {
        send_bytes(connections[random.draw_below(connections.size())], {buffer.data(), kRequestBytes});
      }
    }
    for (const epoll_event& event : poller.wait_for_input()) {
      received_bytes +=
          check_result(recv(static_cast<int>(event.data.u32), buffer.data(), buffer.size(), 0), "recv");
    }
    raise_atomically(completed_rows, received_bytes / kReplyBytes);
  }
}

int run_roofline(int argc, char** argv) {
  CLI::App app("Measures plain sockets with the message pattern of batchstore's read path.");
  ClosedLoopOptions options;
  uint32_t server_count = 8;
  add_closed_loop_options(app, options);
  app.add_option("--servers", server_count, "Server processes")->check(CLI::Range(1, 4096));
  return run_main(app, argc, argv, [&] {
    ProcessGroup servers;
    std::vector<uint16_t> ports(server_count);
    for (uint16_t& port : ports) port = start_server(servers);
    measure_load(options, servers, [&](uint32_t index, uint64_t& completed_rows) {
      request_rows(options, ports, index, completed_rows);
    });
  });
}

}  // namespace
}  // namespace batchstore::reference

int main(int argc, char** argv) { return batchstore::reference::run_roofline(argc, argv); }
