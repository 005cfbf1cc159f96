// The unreliable UDP channel beside each authenticated connection. See docs/formats/wire.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/datagram_socket.h"
#include "io/handshake.h"

namespace batchstore {

class DatagramChannels final : private DatagramSocket::Receiver {
 public:
  // What a channel needs of its connection.
  struct Endpoint {
    ConnectionId id = 0;
    NetworkHandler* handler = nullptr;
    DatagramKeys keys;
    int stream_socket = -1;
    Role peer_role = Role::kNode;
    bool is_accepted = false;
  };

  // See DatagramSocket for `read_buffer`.
  DatagramChannels(EventLoop& loop, std::byte* read_buffer) : loop_(loop), read_buffer_(read_buffer) {}

  absl::Status start_listening(const IpAddress& address, uint16_t port);
  void add_channel(const Endpoint& endpoint);
  // Must precede closing the stream socket. Unknown ids are ignored.
  void remove_channel(ConnectionId id);

  // These have the contracts of the Network functions with the same names.
  size_t get_datagram_capacity(ConnectionId id);
  bool try_send_datagram(ConnectionId id, std::span<const SplitFrame> frames, Urgency urgency);
  void suspend_datagrams(ConnectionId id);

 private:
  static constexpr Duration kMinProbeInterval = std::chrono::seconds(1);

  struct Channel {
    Endpoint endpoint;
    DatagramSocket* socket = nullptr;  // Null until the first probe.
    IpAddress peer{};
    uint32_t capacity = 0;
    bool is_confirmed = false;  // A probe has arrived since the last suspension.
    Duration next_probe_time{};
    Duration probe_interval = kMinProbeInterval;
  };

  struct OutgoingSocket {
    std::unique_ptr<DatagramSocket> socket;
    IpAddress address{};
    size_t unreserved_bytes = 0;  // Of its receive buffer.
  };

  Channel* find_channel(ConnectionId id);
  void send_probe(Channel& channel);
  void postpone_probe(Channel& channel);
  DatagramSocket* reserve_socket(const IpAddress& address, size_t buffer_bytes);
  static bool send_frames(const Channel& channel, std::span<const SplitFrame> frames, Urgency urgency);
  void on_datagram(DatagramSocket& socket, const IpAddress& source, Bytes datagram) override;
  static void handle_probe(Channel& channel, DatagramSocket& socket, const IpAddress& source);

  EventLoop& loop_;
  std::byte* read_buffer_;
  absl::flat_hash_map<uint64_t, Channel> channels_;  // By DatagramKeys::incoming.
  absl::flat_hash_map<ConnectionId, uint64_t> incoming_keys_;
  Channel* last_channel_ = nullptr;  // Saves the lookups for a reply. Null once channels_ has changed.
  std::vector<std::unique_ptr<DatagramSocket>> listening_sockets_;
  std::vector<OutgoingSocket> outgoing_sockets_;
};

}  // namespace batchstore
