#include "io/connection.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <cerrno>
#include <cstring>

namespace batchstore {
namespace {

constexpr Duration kWarningInterval = std::chrono::seconds(1);

Nonce generate_nonce() { return generate_node_secret().bytes; }

}  // namespace

struct Connection::Setup {
  Handshake handshake;
  std::string address;  // Of an outgoing connection, for error messages.
  std::unique_ptr<Timer> timeout_timer;
};

Connection::Connection(ConnectionContext& context, ConnectionId id, NetworkHandler& handler)
    : context_(context), handler_(handler), id_(id) {}

Connection::~Connection() { close_socket(); }

void Connection::prepare_outgoing(const std::string& address, SentByteCounter sent_bytes) {
  sent_bytes_ = std::move(sent_bytes);
  begin_setup(Handshake::create_initiator(context_.role, context_.secret, generate_nonce()), address);
}

void Connection::start_outgoing(absl::StatusOr<FileDescriptor> socket) {
  if (is_closed()) return;
  if (!socket.ok()) return report_failure(socket.status());
  attach_socket(*std::move(socket), EPOLLOUT);
}

void Connection::start_accepted(FileDescriptor socket, SentByteCounter sent_bytes) {
  is_accepted_ = true;
  is_known_to_handler_ = sent_bytes != nullptr;
  sent_bytes_ = std::move(sent_bytes);
  state_ = State::kAuthenticating;
  begin_setup(Handshake::create_acceptor(context_.secret, generate_nonce()), "");
  attach_socket(std::move(socket), EPOLLIN);
}

void Connection::begin_setup(const Handshake& handshake, std::string address) {
  auto timer = context_.loop.create_timer([this] {
    abort_connection(absl::UnavailableError(fmt::format(
        "no handshake within {} ms", context_.options.handshake_timeout / std::chrono::milliseconds(1))));
  });
  timer->set_deadline(context_.loop.get_time() + context_.options.handshake_timeout);
  setup_ = std::make_unique<Setup>(Setup{handshake, std::move(address), std::move(timer)});
}

void Connection::attach_socket(FileDescriptor socket, uint32_t events) {
  const absl::Status status = context_.loop.watch_descriptor(socket.get(), events, *this);
  if (!status.ok()) return report_failure(status);
  socket_ = std::move(socket);
}

void Connection::on_ready(uint32_t events) {
  if (state_ == State::kConnecting) return send_hello();
  if ((events & EPOLLOUT) != 0) schedule_flush();
  if (events != EPOLLOUT) read_input();
}

// If the connection attempt failed, so does the send, with the same errno.
void Connection::send_hello() {
  const absl::Status status = send_immediately(socket_.get(), encode_frame(setup_->handshake.encode_hello()));
  if (!status.ok()) return report_failure(status);
  state_ = State::kAuthenticating;
  context_.loop.set_watched_events(socket_.get(), EPOLLIN, *this);
}

void Connection::read_input() {
  std::byte* buffer = context_.read_buffer->get_data();
  const ssize_t size = recv(socket_.get(), buffer, ConnectionContext::kReadBufferBytes, 0);
  if (size > 0) {
    dispatch_frames({buffer, static_cast<size_t>(size)});
  } else if (size == 0) {
    report_failure(absl::UnavailableError("closed by the peer"));
  } else if (errno != EAGAIN) {
    report_failure(make_socket_error("connection lost", errno));
  }
}

void Connection::dispatch_frames(Bytes input) {
  while (!is_closed()) {
    const size_t max_size = state_ == State::kOpen ? kMaxFrameBytes : kMaxControlFrameBytes;
    context_.buffered_input_bytes -= reader_.get_buffered_bytes();
    const absl::StatusOr<Bytes> frame = reader_.read_frame(input, max_size, context_.pool);
    context_.buffered_input_bytes += reader_.get_buffered_bytes();
    if (!frame.ok()) {
      return reader_.has_error_frame() ? report_failure(frame.status()) : abort_connection(frame.status());
    }
    if (frame->empty()) break;
    if (state_ == State::kOpen) {
      is_known_to_handler_ = true;
      has_more_input_ = !input.empty();
      handler_.on_frame(id_, peer_role_, *frame);
      has_more_input_ = false;
    } else {
      advance_handshake(*frame);
    }
  }
  if (context_.buffered_input_bytes > context_.options.max_buffered_input_bytes) {
    context_.flush_timer->set_deadline({});
  }
}

void Connection::advance_handshake(Bytes payload) {
  const absl::StatusOr<Buffer> reply = setup_->handshake.handle_payload(payload);
  if (!reply.ok()) return abort_connection(reply.status());
  if (!reply->empty()) {
    const absl::Status status = send_immediately(socket_.get(), encode_frame(*reply));
    if (!status.ok()) return report_failure(status);
  }
  if (!setup_->handshake.is_complete()) return;
  if (is_accepted_) peer_role_ = setup_->handshake.get_initiator_role();
  context_.datagrams.add_channel(
      {id_, &handler_, setup_->handshake.derive_datagram_keys(), socket_.get(), peer_role_, is_accepted_});
  setup_.reset();
  state_ = State::kOpen;
  if (!output_.empty()) schedule_flush();
}

std::byte* Connection::append_frame(size_t size) {
  if (is_closed()) return nullptr;
  const size_t framed_size = sizeof(FrameHeader) + size;
  if (absl::Status status = check_output_limits(size, output_.size(), context_.options); !status.ok()) {
    abort_connection(status);
    return nullptr;
  }
  context_.output_bytes += framed_size;
  if (is_accepted_) context_.accepted_output_bytes += framed_size;
  if (state_ == State::kOpen && !is_awaiting_writable_) schedule_flush();
  if (context_.accepted_output_bytes > context_.options.max_total_queued_bytes) {
    context_.flush_timer->set_deadline({});
  }
  std::byte* frame = output_.append_bytes(context_.pool, framed_size);
  const auto header = static_cast<FrameHeader>(size);
  std::memcpy(frame, &header, sizeof header);
  return frame + sizeof header;
}

size_t Connection::try_send_frames(std::span<const SplitFrame> frames) {
  // Merging with the replies to the remaining input saves more than avoiding the copy.
  if (state_ != State::kOpen || !output_.empty() || has_more_input_) return 0;
  GatheredFrames gathered;
  for (const SplitFrame& frame : frames.first(std::min(frames.size(), kMaxFramesPerSend))) {
    if (!check_output_limits(frame.size(), 0, context_.options).ok()) break;
    gathered.append_frame(frame);
  }
  const std::span<iovec> pieces = gathered.get_pieces();
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  // After an error the frames are queued, and flush_output handles it.
  auto sent_size = static_cast<size_t>(std::max<ssize_t>(sendmsg(socket_.get(), &message, MSG_NOSIGNAL), 0));
  size_t frame_count = 0;
  while (sent_size > 0) {
    const SplitFrame& frame = frames[frame_count++];
    const size_t framed_size = sizeof(FrameHeader) + frame.size();
    if (sent_size < framed_size) {
      frame.copy_to(append_frame(frame.size()));
      discard_output(sent_size);
      break;
    }
    sent_size -= framed_size;
    if (sent_bytes_) sent_bytes_->fetch_add(framed_size, std::memory_order_relaxed);
  }
  return frame_count;
}

void Connection::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  if (context_.unflushed_connections.empty()) context_.flush_timer->set_deadline({});
  context_.unflushed_connections.push_back(this);
}

void Connection::flush_output() {
  is_flush_scheduled_ = false;
  if (state_ != State::kOpen) return;
  if (!output_.empty()) {
    if (const ssize_t size = output_.send_bytes(socket_.get()); size >= 0) {
      discard_output(static_cast<size_t>(size));
    } else if (errno != EAGAIN) {
      // The read path reports the failure, after the input that may hold the peer's reason for closing.
      shutdown(socket_.get(), SHUT_RDWR);
      discard_output(output_.size());
    }
  }
  if (is_awaiting_writable_ == output_.empty()) {
    is_awaiting_writable_ = !output_.empty();
    context_.loop.set_watched_events(socket_.get(), output_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT, *this);
  }
}

void Connection::discard_output(size_t size) {
  output_.discard_bytes(size);
  context_.output_bytes -= size;
  if (is_accepted_) context_.accepted_output_bytes -= size;
  if (sent_bytes_) sent_bytes_->fetch_add(size, std::memory_order_relaxed);
}

void Connection::abort_connection(const absl::Status& cause) {
  if (is_closed()) return;
  flush_output();
  // Behind unsent output, the error frame could land inside another frame.
  if (state_ == State::kAuthenticating || (state_ == State::kOpen && output_.empty())) {
    send_immediately(socket_.get(), encode_error_frame(cause)).IgnoreError();
  }
  if (const Duration now = context_.loop.get_time(); is_accepted_ && now >= context_.next_warning_time) {
    context_.next_warning_time = now + kWarningInterval;
    spdlog::warn("closing the connection from {}: {}", get_peer_host(socket_.get()),
                 std::string(cause.message()));
  }
  report_failure(cause);
}

void Connection::report_failure(const absl::Status& cause) {
  const bool has_address = setup_ && !is_accepted_;
  context_.failures.emplace_back(id_, has_address ? prefix_with_address(setup_->address, cause) : cause);
  context_.flush_timer->set_deadline({});
  close_socket();
}

void Connection::close_socket() {
  if (is_closed()) return;
  state_ = State::kClosed;
  context_.datagrams.remove_channel(id_);
  setup_.reset();
  discard_output(output_.size());
  context_.buffered_input_bytes -= reader_.get_buffered_bytes();  // A handler may still be reading them.
  if (!socket_.is_open()) return;
  context_.loop.unwatch_descriptor(socket_.get(), *this);
  shutdown(socket_.get(), SHUT_WR);  // A forked child may hold a copy of the descriptor.
  socket_ = {};
}

absl::Status check_output_limits(size_t frame_size, size_t queued_bytes, const TcpOptions& options) {
  if (frame_size == 0 || frame_size > kMaxFrameBytes)
    return make_frame_size_error(frame_size, kMaxFrameBytes);
  if (queued_bytes + sizeof(FrameHeader) + frame_size <= options.max_queued_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("queued output exceeds the limit of {} bytes per connection", options.max_queued_bytes));
}

}  // namespace batchstore
