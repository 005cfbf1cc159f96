// A process that sends protocol messages directly, with the role of a node.
#pragma once

#include <map>

#include "protocol/message.h"
#include "simulation/world/world.h"

namespace batchstore::simulation {

class MessageClient : private NetworkHandler {
 public:
  explicit MessageClient(World& world) : process_(world, "operator", Role::kNode) {}

  template <typename Message>
  void send(const std::string& address, const Message& message) {
    ConnectionId& connection = connections_[address];
    if (connection == 0) connection = process_.get_network().connect(address, *this);
    send_message(process_.get_network(), connection, message);
  }

  // Optional. Receives each reply.
  std::function<void(Bytes frame)> on_reply;

 private:
  void on_frame(ConnectionId /*connection*/, Role /*peer_role*/, Bytes frame) override {
    if (on_reply) on_reply(frame);
  }
  void on_disconnect(ConnectionId connection, const absl::Status& /*cause*/) override {
    std::erase_if(connections_, [&](const auto& entry) { return entry.second == connection; });
  }

  Process process_;
  std::map<std::string, ConnectionId> connections_;
};

}  // namespace batchstore::simulation
