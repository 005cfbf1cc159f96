// The unreliable UDP channel beside each authenticated connection. See docs/formats/wire.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/datagram_format.h"
#include "io/datagram_socket.h"
#include "io/replay_window.h"
#include "io/tls_session.h"

namespace batchstore {

class DatagramChannels final : private DatagramSocket::Receiver {
 public:
  // What a channel needs of its connection.
  struct Endpoint {
    ConnectionId id = 0;
    NetworkHandler* handler = nullptr;
    int stream_socket = -1;
    Role peer_role = Role::kNode;
    bool is_accepted = false;
    bool is_encrypted = true;
  };

  // See DatagramSocket for `read_buffer`, and TcpOptions for `max_packet_bytes`.
  DatagramChannels(EventLoop& loop, std::byte* read_buffer, uint32_t max_packet_bytes)
      : loop_(loop), read_buffer_(read_buffer), max_packet_bytes_(max_packet_bytes) {}

  absl::Status start_listening(const IpAddress& address, uint16_t port);
  void add_channel(const Endpoint& endpoint, const ExportedKeys& keys);
  // Must precede closing the stream socket. Unknown ids are ignored.
  void remove_channel(ConnectionId id);

  // These have the contracts of the Network functions with the same names.
  size_t get_datagram_capacity(ConnectionId id);
  bool try_send_datagram(ConnectionId id, std::span<const SplitFrame> frames, Urgency urgency);
  void suspend_datagrams(ConnectionId id, size_t awaited_frame_count);

 private:
  static constexpr Duration kMinProbeInterval = std::chrono::seconds(1);

  struct Channel {
    Endpoint endpoint;
    DatagramKey incoming_key;
    DatagramKey outgoing_key;
    uint64_t outgoing_id = 0;
    uint64_t sent_count = 0;
    ReplayWindow replay_window;
    DatagramSocket* socket = nullptr;  // Null until the first probe.
    IpAddress peer{};
    uint32_t capacity = 0;
    uint32_t max_segment_bytes = 0;
    bool is_confirmed = false;       // A probe has arrived, and the channel is not suspended.
    size_t awaited_frame_count = 0;  // Their arrival ends a suspension.
    Duration next_probe_time{};
    Duration probe_interval = kMinProbeInterval;
    SegmentAssembler assembler;
  };

  struct OutgoingSocket {
    std::unique_ptr<DatagramSocket> socket;
    IpAddress address{};
    size_t unreserved_bytes = 0;  // Of its receive buffer.
  };

  Channel* find_channel(ConnectionId id);
  void send_probe(Channel& channel);
  void set_capacity(Channel& channel, const NetworkPath& path) const;
  void send_padding(Channel& channel);
  void postpone_probe(Channel& channel);
  DatagramSocket* reserve_socket(const IpAddress& address, size_t buffer_bytes);
  bool send_frames(Channel& channel, std::span<const SplitFrame> frames, Urgency urgency);
  // Seals and sends the first `size` bytes of outgoing_body_.
  bool send_body(Channel& channel, size_t size, Urgency urgency);
  void on_packet(DatagramSocket& socket, const IpAddress& source, MutableBytes packet) override;
  void handle_probe(Channel& channel, DatagramSocket& socket, const IpAddress& source);

  EventLoop& loop_;
  std::byte* read_buffer_;
  const uint32_t max_packet_bytes_;
  std::unique_ptr<AesGcm> cipher_;  // Null until a channel is encrypted.
  ChunkPool pool_;
  ChunkPointer outgoing_body_ = pool_.allocate_chunk(DatagramSocket::kMaxDatagramBytes);
  absl::flat_hash_map<uint64_t, Channel> channels_;  // By the incoming channel id.
  absl::flat_hash_map<ConnectionId, uint64_t> incoming_ids_;
  Channel* last_channel_ = nullptr;  // Saves the lookups for a reply. Null once channels_ has changed.
  std::vector<std::unique_ptr<DatagramSocket>> listening_sockets_;
  std::vector<OutgoingSocket> outgoing_sockets_;
};

}  // namespace batchstore
