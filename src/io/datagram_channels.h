// Unreliable UDP channels: the one beside each authenticated stream, and sessions, which have no stream. See
// docs/formats/wire.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/backoff.h"
#include "io/datagram_format.h"
#include "io/datagram_socket.h"
#include "io/replay_window.h"
#include "io/session_handshake.h"
#include "io/session_stream.h"
#include "io/tcp_network.h"
#include "io/tls_session.h"

namespace batchstore {

// Between the attempts to use a path that has lost datagrams.
inline constexpr Backoff kPathProbeBackoff{std::chrono::seconds(2), std::chrono::seconds(64)};

// The handler of an accepted session sees its stream under the session's id with this bit.
inline constexpr ConnectionId kSessionStreamFlag = ConnectionId{1} << 53U;

class DatagramChannels final : private DatagramSocket::Receiver {
 public:
  // What a channel needs of its connection.
  struct Endpoint {
    ConnectionId id = 0;
    NetworkHandler* handler = nullptr;
    int stream_socket = -1;  // -1 for a session.
    Role peer_role = Role::kNode;
    bool is_accepted = false;
    bool is_encrypted = true;
  };

  // The owner of the sessions in one direction.
  class SessionHandler {
   public:
    virtual ~SessionHandler() = default;
    // Anything but a reset. A hello that could not be delivered appears as its refusal.
    virtual void on_handshake_packet(DatagramSocket& socket, const IpAddress& source,
                                     const HandshakeHeader& header, Bytes packet) = 0;
    virtual void on_session_lost(ConnectionId id, const absl::Status& cause) = 0;
    // The session's stream has had no acknowledgement for TcpOptions::stall_timeout or receives only probes,
    // or it makes progress again.
    virtual void on_stall_change(ConnectionId /*id*/, bool /*is_stalled*/) {}
  };

  // See DatagramSocket for `read_buffer`. `options` must outlive this object.
  DatagramChannels(EventLoop& loop, std::byte* read_buffer, const TcpOptions& options)
      : loop_(loop), read_buffer_(read_buffer), options_(options) {}

  absl::Status start_listening(const IpAddress& address, uint16_t port);
  void add_channel(const Endpoint& endpoint, const ExportedKeys& keys);
  // Must precede closing the stream socket. Unknown ids are ignored.
  void remove_channel(ConnectionId id);

  bool has_channel(ConnectionId id) { return find_channel(id) != nullptr; }

  void set_session_acceptor(SessionHandler& handler) { acceptor_ = &handler; }
  void set_session_initiator(SessionHandler& handler) { initiator_ = &handler; }
  uint16_t get_packet_bytes(const NetworkPath& route) const;
  // Channels share a socket only as far as its receive buffer holds a full window for each of them. The
  // result has no socket if none can be opened. A few more sockets widen the windows of session streams.
  DatagramPath reserve_path(const NetworkPath& route, bool is_session);
  void release_path(const DatagramPath& path);
  // If the connection has a session already, that one still receives until the next count_idle_period.
  void add_session(Endpoint endpoint, const SessionKeys& keys, DatagramPath path);
  // See SessionStreams::record_round_trip.
  void record_round_trip(Duration sample) { streams_.record_round_trip(sample); }
  // Tells the peer that the session has ended.
  void send_reset(ConnectionId id);
  // Returns whether a datagram has, as opposed to the stream.
  bool has_delivered_frame(ConnectionId id);
  // Both return null if the connection has no session, and the first also if that has no stream yet.
  SessionStream* find_stream(ConnectionId id);
  SessionStream* open_stream(ConnectionId id);
  // Returns the number of calls since the session last received a datagram, this one included.
  uint32_t count_idle_period(ConnectionId id);

  // These have the contracts of the Network functions with the same names.
  void set_polling_period(Duration period, absl::FunctionRef<bool()> should_poll);
  void prioritize_connection(ConnectionId id);
  size_t get_datagram_capacity(ConnectionId id);
  bool try_send_datagram(ConnectionId id, std::span<const SplitFrame> frames, Urgency urgency);
  void suspend_datagrams(ConnectionId id, size_t awaited_frame_count);

 private:
  struct Channel {
    Endpoint endpoint;
    DatagramKey incoming_key;
    DatagramKey outgoing_key;
    uint64_t outgoing_id = 0;
    uint64_t sent_count = 0;
    ReplayWindow replay_window;
    DatagramPath path;  // Has no socket until the first probe.
    uint32_t capacity = 0;
    uint8_t idle_period_count = 0;
    bool has_delivered_frame = false;
    bool is_prioritized = false;
    bool is_replaced = false;
    bool is_confirmed = false;       // A probe has arrived, and the channel is not suspended.
    size_t awaited_frame_count = 0;  // Their arrival ends a suspension.
    Duration next_probe_time{};
    uint32_t probe_count = 0;  // Recent probes and suspensions.
    uint64_t replaced_id = 0;  // The incoming id of the connection's previous session.
    SegmentAssembler assembler;
    SessionStreamPointer stream;  // Null until its first packet.
  };

  struct OutgoingSocket {
    std::unique_ptr<DatagramSocket> socket;
    IpAddress address{};
    size_t buffer_bytes = 0;
    size_t reserved_bytes = 0;
    size_t channel_count = 0;
  };

  Channel* find_channel(ConnectionId id);
  Channel* insert_channel(const Endpoint& endpoint, const DatagramSecret& incoming,
                          const DatagramSecret& outgoing);
  void create_stream(Channel& channel, DatagramSocket& socket);
  SessionHandler* find_session_handler(uint64_t incoming_id);
  void receive_stream_packet(Channel& channel, DatagramSocket& socket, const DatagramHeader& header,
                             MutableBytes body);
  static void update_peer_window(const OutgoingSocket& outgoing);
  static void set_path(Channel& channel, const DatagramPath& path);
  void send_probe(Channel& channel);
  void send_padding(Channel& channel);
  void postpone_probe(Channel& channel);
  bool send_frames(Channel& channel, std::span<const SplitFrame> frames, Urgency urgency);
  // Seals and sends the first `size` bytes of outgoing_body_.
  bool send_body(Channel& channel, size_t size, Urgency urgency);
  void on_packet(DatagramSocket& socket, const IpAddress& source, MutableBytes packet) override;
  void on_undeliverable_packet(DatagramSocket& socket, Bytes packet, int error_number) override;
  void handle_handshake_packet(DatagramSocket& socket, const IpAddress& source, const HandshakeHeader& header,
                               Bytes packet);
  void report_lost_session(uint64_t outgoing_id, const absl::Status& cause);
  bool is_listening(const DatagramSocket& socket) const;
  void deliver_frames(Channel& channel, Bytes body);
  void handle_probe(Channel& channel, DatagramSocket& socket, const IpAddress& source);

  EventLoop& loop_;
  std::byte* read_buffer_;
  const TcpOptions& options_;
  SessionHandler* acceptor_ = nullptr;
  SessionHandler* initiator_ = nullptr;
  std::unique_ptr<AesGcm> cipher_;  // Null until a channel is encrypted.
  ChunkPool pool_;
  ChunkPointer outgoing_body_ = pool_.allocate_chunk(DatagramSocket::kMaxDatagramBytes);
  SessionStreams streams_{loop_, options_};
  absl::flat_hash_map<uint64_t, Channel> channels_;  // By the incoming channel id.
  absl::flat_hash_map<ConnectionId, uint64_t> incoming_ids_;
  Channel* last_channel_ = nullptr;  // Saves the lookups for a reply. Null once channels_ has changed.
  PollingSchedule schedule_;
  std::vector<std::unique_ptr<DatagramSocket>> listening_sockets_;
  std::vector<OutgoingSocket> outgoing_sockets_;
};

}  // namespace batchstore
