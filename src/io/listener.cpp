#include "io/listener.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <cerrno>

#include "common/check.h"

namespace batchstore {
namespace {

// Bounds the handshakes of a turn, so that a crowd of new clients delays other input by a few milliseconds.
constexpr int kMaxAcceptsPerTurn = 8;
constexpr Duration kExhaustionPause = std::chrono::milliseconds(100);

}  // namespace

Listener::Listener(EventLoop& loop, AcceptCallback on_accept)
    : loop_(loop),
      on_accept_(std::move(on_accept)),
      resume_timer_(loop.create_timer([this] { loop_.set_watched_events(socket_.get(), EPOLLIN, *this); })) {}

Listener::~Listener() {
  if (socket_.is_open()) loop_.unwatch_descriptor(socket_.get(), *this);
}

absl::Status Listener::start_listening(const IpAddress& address, uint16_t port, Duration dead_peer_timeout) {
  absl::StatusOr<FileDescriptor> socket = open_listening_socket(address, port, dead_peer_timeout);
  if (!socket.ok()) return socket.status();
  absl::Status status = loop_.watch_descriptor(socket->get(), EPOLLIN, *this);
  if (status.ok()) socket_ = *std::move(socket);
  return status;
}

void Listener::on_ready(uint32_t /*events*/) {
  for (int i = 0; i < kMaxAcceptsPerTurn; ++i) {
    FileDescriptor accepted(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (accepted.is_open()) {
      is_exhausted_ = false;
      on_accept_(std::move(accepted));
      continue;
    }
    const int error_number = errno;
    if (error_number == EAGAIN) return;
    if (error_number == ECONNABORTED) continue;
    // The connection stays in the backlog and the socket readable, so polling on would spin.
    BATCHSTORE_PROBE("accept_paused");
    if (!std::exchange(is_exhausted_, true)) {
      spdlog::warn("{}", std::string(make_socket_error("cannot accept connections", error_number).message()));
    }
    loop_.set_watched_events(socket_.get(), 0, *this);
    resume_timer_->set_deadline(loop_.get_time() + kExhaustionPause);
    return;
  }
}

}  // namespace batchstore
