// One process's connections, with the semantics of TCP: frames arrive in order, and the receiver gets a
// prefix of what was sent. Datagrams can be lost, duplicated and reordered.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "io/network.h"
#include "simulation/world/links.h"
#include "simulation/world/simulated_runtime.h"

namespace batchstore::simulation {

class Connection;
class LazyConnection;

class SimulatedNetwork final : public Network {
 public:
  // `role` is what the peers of outgoing connections see.
  SimulatedNetwork(Links& links, Host& host, std::shared_ptr<SimulatedRuntime> runtime, Role role);
  ~SimulatedNetwork() override;

  Role get_role() const override { return role_; }
  bool is_local_address(const std::string& address) const override {
    return address.starts_with(host_.name + ":");
  }
  absl::Status listen(const std::string& address, NetworkHandler& handler) override;
  ConnectionId connect(const std::string& address, NetworkHandler& handler) override;
  // Is an ordinary connection if the network carries no datagrams.
  ConnectionId connect_lazily(const std::string& address, NetworkHandler& handler) override;
  std::byte* append_frame(ConnectionId connection, size_t size) override;
  std::byte* append_session_frame(ConnectionId connection, size_t size) override;
  Duration get_handshake_duration(ConnectionId connection) override;
  void probe_peer(ConnectionId connection) override;
  size_t get_queued_bytes(ConnectionId connection) override;
  void close(ConnectionId connection) override;
  void prioritize_connection(ConnectionId connection) override;
  size_t get_datagram_capacity(ConnectionId connection) override;
  bool try_send_datagram(ConnectionId connection, std::span<const SplitFrame> frames,
                         Urgency urgency) override;
  void suspend_datagrams(ConnectionId connection, size_t /*awaited_frame_count*/) override;

  // Ends all connections after a crash of the runtime. Each peer receives a random prefix of the frames in
  // transit and then a reset; with `is_silent`, it gets the reset only in response to a later frame.
  void abort_connections(bool is_silent);
  // Resets each connection with `probability`. Both ends see on_disconnect.
  void reset_connections(double probability);

 private:
  friend class Connection;
  friend class LazyConnection;

  struct Socket {
    std::shared_ptr<Connection> connection;
    size_t side = 0;
    Duration datagram_resume_time{};
  };

  ConnectionId add_socket(Socket socket);
  LazyConnection* find_lazy_connection(ConnectionId connection) const;

  Links& links_;
  Host& host_;
  std::shared_ptr<SimulatedRuntime> runtime_;
  Role role_;
  std::map<std::string, NetworkHandler*> listen_handlers_;
  absl::btree_map<ConnectionId, Socket> sockets_;
  std::vector<std::unique_ptr<LazyConnection>> lazy_connections_;  // By id; null for any other connection.
  std::set<std::string> blocked_addresses_;  // Their next lazy connections start with the stream.
  bool has_received_welcome_ = false;
  ConnectionId last_connection_id_ = 0;
  Buffer discarded_frame_;
};

}  // namespace batchstore::simulation
