// A listening node and a client on one event loop. The parameter is the io_thread_count of both.
#pragma once

#include <gmock/gmock.h>

#include <cstring>
#include <map>

#include "io/tcp_network.h"
#include "unit/io/loop_fixture.h"

namespace batchstore {

struct ReceivedFrame {
  ConnectionId connection = 0;
  Role peer_role = Role::kClient;
  std::string text;
};

struct RecordingHandler final : NetworkHandler {
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override {
    frames.push_back({connection, peer_role, {reinterpret_cast<const char*>(frame.data()), frame.size()}});
    if (after_frame) after_frame(frames.back());
  }
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override {
    EXPECT_TRUE(disconnects.emplace(connection, cause).second);
  }

  std::vector<ReceivedFrame> frames;
  std::map<ConnectionId, absl::Status> disconnects;
  std::function<void(const ReceivedFrame&)> after_frame;
};

// std::ranges::copy would copy byte by byte, which under TSan can block the loop past the handshake timeout.
inline void send_text(Network& network, ConnectionId connection, const std::string& text) {
  std::memcpy(network.append_frame(connection, text.size()), text.data(), text.size());
}

MATCHER_P2(is_error, code, text, "") {
  return arg.code() == code && arg.ToString().find(text) != std::string::npos;
}

class NetworkTest : public LoopTest, public testing::WithParamInterface<uint32_t> {
 protected:
  void start_node(TcpOptions options = {}) {
    options.io_thread_count = GetParam();
    node_ = create_tcp_network(*loop_, Role::kNode, node_secret_, options);
    ASSERT_EQ(node_->listen(port_.get_address(), node_handler_), absl::OkStatus());
  }

  ConnectionId connect_client() { return client_->connect(port_.get_address(), client_handler_); }

  // Sends a frame on `connection` of the client, and returns the node's id of the connection.
  ConnectionId introduce_connection(ConnectionId connection) {
    const size_t frame_count = node_handler_.frames.size();
    send_text(*client_, connection, "first");
    BATCHSTORE_CHECK(run_until([&] { return node_handler_.frames.size() > frame_count; }));
    return node_handler_.frames.back().connection;
  }

  absl::Status wait_for_disconnect(RecordingHandler& handler, ConnectionId connection) {
    EXPECT_TRUE(run_until([&] { return handler.disconnects.contains(connection); }));
    return handler.disconnects[connection];
  }

  const Secret node_secret_ = generate_node_secret();
  const Secret client_secret_ = derive_client_secret(node_secret_);
  const ReservedPort port_;
  RecordingHandler node_handler_;
  RecordingHandler client_handler_;
  std::unique_ptr<Network> node_;
  std::unique_ptr<Network> client_ =
      create_tcp_network(*loop_, Role::kClient, client_secret_, {.io_thread_count = GetParam()});
};

}  // namespace batchstore
