#include "simulation/world/lazy_connection.h"

#include <algorithm>

namespace batchstore::simulation {
namespace {

// As in src/io/lazy_connections.cpp.
constexpr Duration kHelloTimeout = std::chrono::milliseconds(50);
constexpr uint32_t kMaxHelloCount = 3;

}  // namespace

LazyConnection::LazyConnection(SimulatedNetwork& network, const std::string& address, NetworkHandler& handler)
    : network_(network),
      address_(address),
      handler_(handler),
      session_(Connection::create_session(network, address, *this,
                                          [this](bool is_accepted) { finish_handshake(is_accepted); })),
      id_(session_->get_initiator_id()),
      start_time_(network.runtime_->get_time()),
      timer_(network.runtime_->create_timer([this] { handle_timeout(); })) {
  network.blocked_addresses_.erase(address) == 0 ? send_hello() : finish_handshake(false);
}

ConnectionId LazyConnection::open_stream() {
  if (stream_ == 0) stream_ = network_.connect(address_, *this);
  return stream_;
}

std::byte* LazyConnection::append_session_frame(size_t size) {
  if (holds_datagrams()) return held_frames_.emplace_back(size).data();
  if (!session_->is_established()) return network_.append_frame(id_, size);
  if (session_stream_ == 0) session_stream_ = session_->open_session_stream(*this);
  return network_.append_frame(session_stream_, size);
}

void LazyConnection::probe_peer() {
  if (session_stream_ != 0) session_->probe_acceptor();
}

Duration LazyConnection::get_handshake_duration() const {
  return holds_datagrams_ ? network_.runtime_->get_time() - start_time_ : handshake_duration_;
}

bool LazyConnection::holds_datagrams() {
  const Duration now = network_.runtime_->get_time();
  if (!holds_datagrams_ && !session_->is_established() && now >= next_hello_time_) {
    next_hello_time_ = now + std::chrono::seconds(1);
    session_->send_hello();
  }
  return holds_datagrams_;
}

void LazyConnection::send_hello() {
  session_->send_hello();
  const Duration timeout = kHelloTimeout + 2 * session_->draw_round_trip();
  timer_->set_deadline(network_.runtime_->get_time() + timeout * (1U << 2 * hello_count_++));
}

void LazyConnection::handle_timeout() {
  network_.has_received_welcome_&& hello_count_ < kMaxHelloCount ? send_hello() : finish_handshake(false);
}

void LazyConnection::finish_handshake(bool is_accepted) {
  timer_->cancel();
  network_.has_received_welcome_ |= is_accepted;
  handshake_duration_ = get_handshake_duration();
  holds_datagrams_ = false;
  next_hello_time_ = network_.runtime_->get_time() + std::chrono::seconds(1);
  for (const std::vector<Buffer>& frames : std::exchange(held_datagrams_, {})) {
    if (is_accepted) {
      session_->send_datagram(0, frames);
      continue;
    }
    for (const Buffer& frame : frames) std::ranges::copy(frame, network_.append_frame(id_, frame.size()));
  }
  for (const Buffer& frame : std::exchange(held_frames_, {}))
    std::ranges::copy(frame, append_session_frame(frame.size()));
}

void LazyConnection::on_frame(ConnectionId /*connection*/, Role peer_role, Bytes frame) {
  handler_.on_frame(id_, peer_role, frame);
}

void LazyConnection::on_disconnect(ConnectionId /*connection*/, const absl::Status& cause) {
  NetworkHandler& handler = handler_;
  const ConnectionId id = id_;
  network_.close(id);  // Destroys this object.
  handler.on_disconnect(id, cause);
}

}  // namespace batchstore::simulation
