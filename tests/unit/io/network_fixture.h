// A listening node and a client on one event loop.
#pragma once

#include <gmock/gmock.h>

#include <cstring>
#include <map>

#include "io/tcp_network.h"
#include "unit/io/loop_fixture.h"

namespace batchstore {

struct ReceivedFrame {
  ConnectionId connection = 0;
  Role peer_role = Role::kAdministrator;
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

inline bool try_send_texts(Network& network, ConnectionId connection, const std::vector<std::string>& texts,
                           Urgency urgency = Urgency::kImmediate) {
  std::vector<SplitFrame> frames;
  frames.reserve(texts.size());
  for (const std::string& text : texts) frames.push_back({std::as_bytes(std::span(text))});
  return network.try_send_datagram(connection, frames, urgency);
}

MATCHER_P2(is_error, code, text, "") {
  return arg.code() == code && arg.ToString().find(text) != std::string::npos;
}

// The io_thread_count of both sides, and the client's encryption. The node leaves that choice to the client.
using NetworkParameters = std::tuple<uint32_t, Encryption>;

inline auto combine_with_encryptions(auto... io_thread_counts) {
  return testing::Combine(testing::Values(io_thread_counts...),
                          testing::Values(Encryption::kAlways, Encryption::kExceptLoopback));
}

inline NetworkIdentity make_identity(const Credential& credential) { return {"cluster", {credential}}; }

class NetworkTest : public LoopTest, public testing::WithParamInterface<NetworkParameters> {
 protected:
  void start_node(TcpOptions options = {}) {
    options.io_thread_count = std::get<uint32_t>(GetParam());
    options.encryption = Encryption::kExceptLoopback;
    node_ = create_tcp_network(*loop_, node_identity_, options);
    ASSERT_EQ(node_->listen(port_.get_address(), node_handler_), absl::OkStatus());
  }

  std::unique_ptr<Network> create_client(NetworkIdentity identity, TcpOptions options = {}) {
    std::tie(options.io_thread_count, options.encryption) = GetParam();
    client_handler_.disconnects.clear();
    return create_tcp_network(*loop_, std::move(identity), options);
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

  const Secret node_secret_ = generate_secret();
  NetworkIdentity node_identity_ = make_identity({Role::kNode, node_secret_});
  NetworkIdentity client_identity_ =
      make_identity(derive_client_credential(node_secret_, Role::kAdministrator));
  const ReservedPort port_;
  RecordingHandler node_handler_;
  RecordingHandler client_handler_;
  std::unique_ptr<Network> node_;
  std::unique_ptr<Network> client_ = create_client(client_identity_);
};

}  // namespace batchstore
