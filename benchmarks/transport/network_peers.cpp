#include <fmt/core.h>

#include <cstring>

#include "common/check.h"
#include "io/tcp_network.h"
#include "workload.h"

namespace batchstore {
namespace {

template <typename Function>
class FrameHandler final : public NetworkHandler {
 public:
  explicit FrameHandler(Function function) : function_(function) {}
  void on_frame(ConnectionId connection, Role /*peer_role*/, Bytes frame) override {
    function_(connection, frame);
  }
  void on_disconnect(ConnectionId /*connection*/, const absl::Status& cause) override {
    fmt::print(stderr, "{}\n", cause.ToString());
    std::abort();
  }

 private:
  Function function_;
};

std::string format_address(uint32_t port) { return fmt::format("127.0.0.1:{}", port); }

}  // namespace

void run_network_server(const Workload& workload, uint16_t port) {
  const auto loop = EventLoop::create().value();
  const auto network = create_tcp_network(*loop, {.credentials = {{Role::kNode, workload.secret}}},
                                          {.encryption = Encryption::kNever,
                                           .handshake_timeout = std::chrono::minutes(1),
                                           .io_thread_count = workload.io_thread_count});
  const Buffer reply(workload.reply_bytes);
  FrameHandler handler([&](ConnectionId connection, Bytes /*request*/) {
    std::memcpy(network->append_frame(connection, reply.size()), reply.data(), reply.size());
  });
  BATCHSTORE_CHECK(network->listen(format_address(port), handler).ok());
  loop->run();
}

void run_network_client(const Workload& workload, RequestSource& source) {
  const auto loop = EventLoop::create().value();
  const auto network =
      create_tcp_network(*loop, {.credentials = {derive_client_credential(workload.secret, Role::kReader)}},
                         {.encryption = Encryption::kNever, .handshake_timeout = std::chrono::minutes(1)});
  std::vector<ConnectionId> connections;
  const auto send_request = [&](size_t server) {
    std::memset(network->append_frame(connections[server], workload.request_bytes), 0,
                workload.request_bytes);
  };
  FrameHandler handler([&](ConnectionId /*connection*/, Bytes reply) {
    BATCHSTORE_CHECK(reply.size() == workload.reply_bytes);
    source.add_replies(1);
    source.start_batches(send_request);
  });
  for (const uint16_t port : workload.ports) {
    connections.push_back(network->connect(format_address(port), handler));
  }
  source.start_batches(send_request);
  loop->run();
}

}  // namespace batchstore
