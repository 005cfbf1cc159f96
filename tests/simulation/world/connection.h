// One simulated TCP connection, one session, which has only datagrams, or the stream of a session. Side 0
// connected and side 1 accepted.
#pragma once

#include <array>
#include <list>
#include <optional>

#include "simulation/world/simulated_network.h"

namespace batchstore::simulation {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Starts the handshake and returns the connection's id in `network`.
  static ConnectionId open(SimulatedNetwork& network, const std::string& address, NetworkHandler& handler);
  // `on_answer` tells the initiator that a hello was accepted, or that nothing listens.
  static std::shared_ptr<Connection> create_session(SimulatedNetwork& network, const std::string& address,
                                                    NetworkHandler& handler,
                                                    std::function<void(bool)> on_answer);
  // Opens the stream of this established session.
  ConnectionId open_session_stream(NetworkHandler& handler);

  ConnectionId get_initiator_id() const { return endpoints_[0].id; }
  Duration draw_round_trip() { return 2 * links_->draw_delay(*endpoints_[0].host, *endpoints_[1].host); }
  void send_hello();
  // The initiator of a session gets a reset if the acceptor has ended.
  void probe_acceptor();

  std::byte* append_frame(size_t side, size_t size);
  size_t get_unsent_bytes(size_t side) const { return endpoints_[side].unsent_bytes; }
  void prioritize(size_t side) { endpoints_[side].is_prioritized = true; }
  bool is_established() const { return is_established_; }
  // The datagram is lost in a partition, and a frame that the hook does not deliver is dropped.
  void send_datagram(size_t side, const std::vector<Buffer>& frames);

  // The peer sees on_disconnect after the frames that fit in the socket buffer.
  void close(size_t side);
  // See SimulatedNetwork::abort_connections.
  void abort(size_t side, bool is_silent);
  // Drops the frames in transit. Both sides see on_disconnect.
  void reset(const absl::Status& cause);

 private:
  struct Segment {
    Duration arrival_time{};
    Buffer frame;  // Empty for the end of the stream.
  };

  struct Endpoint {
    Host* host = nullptr;
    SimulatedNetwork* network = nullptr;  // Null before the accept and after the close.
    NetworkHandler* handler = nullptr;
    ConnectionId id = 0;
    bool is_known_to_handler = false;
    bool is_prioritized = false;

    // What this side sends.
    std::list<Segment> segments;
    size_t unsent_bytes = 0;
    Duration packet_end_time{};        // Frames until then share the last one's packet.
    bool is_delivery_pending = false;  // An event or a retry will call deliver_segments.
    bool is_stalled = false;
    uint64_t stall_count = 0;
  };

  static std::shared_ptr<Connection> create(SimulatedNetwork& network, const std::string& address,
                                            NetworkHandler& handler);
  void attempt_handshake();
  bool try_accept();
  bool is_session() const { return on_answer_ != nullptr; }
  // Returns nothing if the frame is lost so often that the initiator gives the session up.
  std::optional<Duration> draw_retransmission_delay();
  // Runs `on_arrival` on the other side's host, unless the packet is lost.
  void send_packet(size_t side, Callback on_arrival);
  // Runs `callback` in the process of `side`, if that end is still open then.
  void run_in_process(size_t side, Callback callback);
  void answer_hello();
  void send_session_reset(size_t side);
  void push_segment(size_t side, Buffer frame, Duration extra_delay = {});
  void truncate_segments(size_t side, size_t byte_limit);
  void schedule_delivery(size_t side);
  void deliver_segments(size_t side);
  // Returns false if delivery in this direction is suspended or over.
  bool deliver_first_segment(size_t side);
  void deliver_datagram(size_t side, const std::vector<Buffer>& frames);
  void deliver_frame(size_t side, Bytes frame);
  void hold_segments(size_t side, bool is_partitioned);
  void start_stall_timeout(size_t side);
  void abandon_stalled_side(size_t side);
  void start_keepalive_timeout();
  void detach_endpoint(size_t side);
  void report_disconnect(size_t side, const absl::Status& cause);

  Links* links_ = nullptr;
  std::string address_;
  Role client_role_ = Role::kAdministrator;
  std::function<void(bool)> on_answer_;
  bool is_session_stream_ = false;
  bool is_established_ = false;
  bool is_reset_ = false;
  std::array<Endpoint, 2> endpoints_;
};

}  // namespace batchstore::simulation
