// A Network that records what the client sends, and delivers only what the test injects.
#pragma once

#include <gtest/gtest.h>

#include <list>
#include <map>

#include "simulation/cluster/plan_frames.h"

namespace batchstore::client {

template <typename Message>
struct Sent {
  ConnectionId connection = 0;
  std::string host;
  Message message;
};

class ScriptedNetwork final : public Network {
 public:
  absl::Status listen(const std::string& /*address*/, NetworkHandler& /*handler*/) override {
    return absl::UnimplementedError("a client does not listen");
  }
  ConnectionId connect(const std::string& address, NetworkHandler& handler) override {
    const std::string host = address.substr(0, address.find(':'));
    ++connect_counts[host];
    peers_[++last_connection_] = {host, &handler};
    return last_connection_;
  }
  std::byte* append_frame(ConnectionId connection, size_t size) override {
    frames_.push_back({connection, peers_.at(connection).host, Buffer(size)});
    return frames_.back().message.data();
  }
  Role get_role() const override { return role; }
  size_t get_queued_bytes(ConnectionId /*connection*/) override { return 0; }
  Duration get_handshake_duration(ConnectionId connection) override {
    return connection == find_connection(host_without_handshake) ? Duration{} : handshake_duration;
  }
  void close(ConnectionId connection) override { peers_.erase(connection); }
  size_t get_datagram_capacity(ConnectionId /*connection*/) override { return datagram_capacity; }
  bool try_send_datagram(ConnectionId connection, std::span<const SplitFrame> frames,
                         Urgency urgency) override {
    last_urgency = urgency;
    send_frames(connection, frames);
    return true;
  }
  void suspend_datagrams(ConnectionId /*connection*/, size_t /*awaited_frame_count*/) override {
    datagram_capacity = 0;
  }

  // Removes and returns the frames of one type, in the order sent.
  template <std::same_as<PlanRequest> Message>
  std::vector<Sent<PlanRequest>> take_messages() {
    std::vector<Sent<PlanRequest>> requests;
    for (const auto& [connection, host, batch] : take_messages<PlanRequestBatch>()) {
      requests.push_back({connection, host});
      EXPECT_TRUE(decode_plan_request(batch.requests.at(0), batch.first_request_id, requests.back().message));
    }
    return requests;
  }
  template <typename Message>
  std::vector<Sent<Message>> take_messages() {
    std::vector<Sent<Message>> messages;
    for (auto frame = frames_.begin(); frame != frames_.end();) {
      const auto current = frame++;
      if (get_message_type(current->message) != Message::kType) continue;
      messages.push_back({current->connection, current->host});
      EXPECT_TRUE(decode_message(current->message, messages.back().message));
      taken_frames_.splice(taken_frames_.end(), frames_, current);
    }
    return messages;
  }

  template <typename Message>
  void deliver_message(ConnectionId connection, const Message& message) {
    deliver_frame(connection, wire::encode(Message::kType, message));
  }
  void deliver_message(ConnectionId connection, const PlanReply& plan) {
    deliver_frame(connection, simulation::encode_plan_frame(plan));
  }
  void deliver_frame(ConnectionId connection, Bytes frame) {
    const auto peer = peers_.find(connection);
    if (peer != peers_.end()) peer->second.handler->on_frame(connection, Role::kNode, frame);
  }

  // Returns 0 if there is none.
  ConnectionId find_connection(const std::string& host) const {
    for (const auto& [connection, peer] : peers_) {
      if (peer.host == host) return connection;
    }
    return 0;
  }

  void disconnect_host(const std::string& host, const absl::Status& cause = absl::UnavailableError("reset")) {
    for (const auto& [connection, peer] : std::map(peers_)) {
      if (peer.host == host && peers_.erase(connection) != 0) peer.handler->on_disconnect(connection, cause);
    }
  }

  std::map<std::string, size_t> connect_counts;
  Role role = Role::kNode;
  Urgency last_urgency = Urgency::kImmediate;
  Duration handshake_duration{};
  std::string host_without_handshake;  // `handshake_duration` does not apply to it.
  size_t datagram_capacity = 0;

 private:
  struct Peer {
    std::string host;
    NetworkHandler* handler = nullptr;
  };

  ConnectionId last_connection_ = 0;
  std::map<ConnectionId, Peer> peers_;
  std::list<Sent<Buffer>> frames_;
  std::list<Sent<Buffer>> taken_frames_;  // The Bytes members of taken messages alias these.
};

}  // namespace batchstore::client
