#include "simulation/world/simulated_network.h"

#include "simulation/world/lazy_connection.h"

namespace batchstore::simulation {

SimulatedNetwork::SimulatedNetwork(Links& links, Host& host, std::shared_ptr<SimulatedRuntime> runtime,
                                   Role role)
    : links_(links), host_(host), runtime_(std::move(runtime)), role_(role) {}

SimulatedNetwork::~SimulatedNetwork() = default;

absl::Status SimulatedNetwork::listen(const std::string& address, NetworkHandler& handler) {
  if (!address.starts_with(host_.name + ":")) {
    return absl::InvalidArgumentError("address " + address + " is not on host " + host_.name);
  }
  if (!host_.listeners.emplace(address, this).second) {
    return absl::AlreadyExistsError("address " + address + " is in use");
  }
  listen_handlers_.emplace(address, &handler);
  return absl::OkStatus();
}

ConnectionId SimulatedNetwork::connect(const std::string& address, NetworkHandler& handler) {
  return runtime_->is_crashed() ? ++last_connection_id_ : Connection::open(*this, address, handler);
}

ConnectionId SimulatedNetwork::connect_lazily(const std::string& address, NetworkHandler& handler) {
  if (runtime_->is_crashed() || links_.get_options().datagram_capacity == 0) return connect(address, handler);
  auto connection = std::make_unique<LazyConnection>(*this, address, handler);
  const ConnectionId id = connection->get_id();
  lazy_connections_.resize(last_connection_id_ + 1);
  lazy_connections_[id] = std::move(connection);
  return id;
}

LazyConnection* SimulatedNetwork::find_lazy_connection(ConnectionId connection) const {
  return connection < lazy_connections_.size() ? lazy_connections_[connection].get() : nullptr;
}

std::byte* SimulatedNetwork::append_frame(ConnectionId connection, size_t size) {
  if (LazyConnection* lazy = find_lazy_connection(connection)) connection = lazy->open_stream();
  const auto socket = sockets_.find(connection);
  if (socket != sockets_.end()) return socket->second.connection->append_frame(socket->second.side, size);
  discarded_frame_.resize(size);
  return discarded_frame_.data();
}

std::byte* SimulatedNetwork::append_session_frame(ConnectionId connection, size_t size) {
  LazyConnection* lazy = find_lazy_connection(connection);
  return lazy != nullptr ? lazy->append_session_frame(size) : append_frame(connection, size);
}

Duration SimulatedNetwork::get_handshake_duration(ConnectionId connection) {
  const LazyConnection* lazy = find_lazy_connection(connection);
  return lazy != nullptr ? lazy->get_handshake_duration() : Duration{};
}

void SimulatedNetwork::probe_peer(ConnectionId connection) {
  if (LazyConnection* lazy = find_lazy_connection(connection)) lazy->probe_peer();
}

size_t SimulatedNetwork::get_queued_bytes(ConnectionId connection) {
  if (const LazyConnection* lazy = find_lazy_connection(connection)) connection = lazy->get_stream();
  const auto socket = sockets_.find(connection);
  if (socket == sockets_.end()) return 0;
  const size_t unsent_bytes = socket->second.connection->get_unsent_bytes(socket->second.side);
  return unsent_bytes - std::min(unsent_bytes, links_.get_options().socket_buffer_bytes);
}

void SimulatedNetwork::close(ConnectionId connection) {
  if (find_lazy_connection(connection) != nullptr) {
    const std::unique_ptr<LazyConnection> lazy = std::move(lazy_connections_[connection]);
    close(lazy->get_stream());
    close(lazy->get_session_stream());
  }
  const auto socket = sockets_.find(connection);
  if (socket != sockets_.end()) socket->second.connection->close(socket->second.side);
}

void SimulatedNetwork::prioritize_connection(ConnectionId connection) {
  const auto socket = sockets_.find(connection);
  if (socket != sockets_.end()) socket->second.connection->prioritize(socket->second.side);
}

size_t SimulatedNetwork::get_datagram_capacity(ConnectionId connection) {
  LazyConnection* lazy = find_lazy_connection(connection);
  if (lazy != nullptr && lazy->holds_datagrams()) return links_.get_options().datagram_capacity;
  const auto socket = sockets_.find(connection);
  const bool is_usable = socket != sockets_.end() && socket->second.connection->is_established() &&
                         links_.get_events().get_time() >= socket->second.datagram_resume_time;
  return is_usable ? links_.get_options().datagram_capacity : 0;
}

bool SimulatedNetwork::try_send_datagram(ConnectionId connection, std::span<const SplitFrame> frames,
                                         Urgency /*urgency*/) {
  std::vector<Buffer> datagram;
  size_t size = 0;
  for (const SplitFrame& frame : frames) {
    frame.copy_to(datagram.emplace_back(frame.size()).data());
    size += kFrameOverheadBytes + frame.size();
  }
  if (size > get_datagram_capacity(connection)) return false;
  if (LazyConnection* lazy = find_lazy_connection(connection); lazy != nullptr && lazy->holds_datagrams()) {
    lazy->hold_datagram(std::move(datagram));
    return true;
  }
  const Socket& socket = sockets_.at(connection);
  socket.connection->send_datagram(socket.side, datagram);
  return true;
}

void SimulatedNetwork::suspend_datagrams(ConnectionId connection, size_t /*awaited_frame_count*/) {
  const auto socket = sockets_.find(connection);
  if (socket == sockets_.end()) return;
  socket->second.datagram_resume_time = links_.get_events().get_time() + std::chrono::seconds(1);
}

void SimulatedNetwork::abort_connections(bool is_silent) {
  lazy_connections_.clear();
  for (const auto& [address, handler] : std::exchange(listen_handlers_, {})) host_.listeners.erase(address);
  for (const auto& [id, socket] : std::exchange(sockets_, {})) {
    socket.connection->abort(socket.side, is_silent);
  }
}

void SimulatedNetwork::reset_connections(double probability) {
  for (const auto& [id, socket] : sockets_) {
    if (links_.get_events().get_random().draw_boolean(probability)) {
      socket.connection->reset(absl::UnavailableError("connection reset"));
    }
  }
}

ConnectionId SimulatedNetwork::add_socket(Socket socket) {
  sockets_.emplace(++last_connection_id_, std::move(socket));
  return last_connection_id_;
}

}  // namespace batchstore::simulation
