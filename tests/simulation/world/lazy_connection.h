// The initiator's end of Network::connect_lazily: a session for datagrams, and a stream once one is needed.
#pragma once

#include "simulation/world/connection.h"

namespace batchstore::simulation {

// Its id is that of the session's socket.
class LazyConnection final : private NetworkHandler {
 public:
  LazyConnection(SimulatedNetwork& network, const std::string& address, NetworkHandler& handler);

  ConnectionId get_id() const { return id_; }
  // Is 0 until open_stream.
  ConnectionId get_stream() const { return stream_; }
  ConnectionId open_stream();
  // Is 0 until the first frame of the session stream.
  ConnectionId get_session_stream() const { return session_stream_; }
  std::byte* append_session_frame(size_t size);
  void probe_peer();
  Duration get_handshake_duration() const;
  // Whether datagrams wait for the session's handshake. May repeat a handshake that has failed.
  bool holds_datagrams();
  void hold_datagram(std::vector<Buffer> frames) { held_datagrams_.push_back(std::move(frames)); }

 private:
  void send_hello();
  void handle_timeout();
  void finish_handshake(bool is_accepted);
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

  SimulatedNetwork& network_;
  const std::string address_;
  NetworkHandler& handler_;
  std::shared_ptr<Connection> session_;
  ConnectionId id_ = 0;
  ConnectionId stream_ = 0;
  ConnectionId session_stream_ = 0;
  bool holds_datagrams_ = true;
  std::vector<Buffer> held_frames_;
  std::vector<std::vector<Buffer>> held_datagrams_;
  Duration start_time_;
  Duration handshake_duration_{};  // Once it has ended.
  uint32_t hello_count_ = 0;
  Duration next_hello_time_{};  // After a failed handshake.
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore::simulation
