#include "io/connection.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <cerrno>
#include <cstring>

#include "io/fork_guard.h"

namespace batchstore {
namespace {

constexpr Duration kWarningInterval = std::chrono::seconds(1);
// Of one connection, beyond the frame that is incomplete.
constexpr size_t kMaxInputBytesPerTurn = size_t{64} << 10U;

}  // namespace

struct Connection::Setup {
  std::string address;  // Of an outgoing connection, for error messages.
  std::unique_ptr<Timer> timeout_timer;
  Duration connect_time{};
  Duration accept_time{};  // When the peer's host had accepted an outgoing connection.
  Callback on_open;
  bool is_step_pending = false;
};

Connection::Connection(ConnectionContext& context, ConnectionId id, NetworkHandler& handler)
    : context_(context), handler_(handler), id_(id) {}

Connection::~Connection() { close_socket(); }

void Connection::prepare_outgoing(const std::string& address, SentByteCounter sent_bytes) {
  sent_bytes_ = std::move(sent_bytes);
  begin_setup(address);
}

void Connection::start_outgoing(absl::StatusOr<FileDescriptor> socket) {
  if (is_closed()) return;
  if (!socket.ok()) return report_failure(socket.status());
  setup_->connect_time = context_.loop.get_time();
  attach_socket(*std::move(socket), EPOLLOUT);
}

void Connection::set_open_callback(Callback callback) {
  if (setup_) setup_->on_open = std::move(callback);
}

Duration Connection::get_handshake_duration() const {
  return state_ == State::kAuthenticating ? context_.loop.get_time() - setup_->accept_time
                                          : handshake_duration_;
}

void Connection::start_accepted(FileDescriptor socket, SentByteCounter sent_bytes) {
  is_accepted_ = true;
  is_known_to_handler_ = sent_bytes != nullptr;
  sent_bytes_ = std::move(sent_bytes);
  state_ = State::kAuthenticating;
  context_.anonymous_connections.insert(id_);
  begin_setup("");
  attach_socket(std::move(socket), EPOLLIN);
}

void Connection::begin_setup(std::string address) {
  auto timer = context_.loop.create_timer([this] {
    abort_connection(absl::UnavailableError(fmt::format(
        "no handshake within {} ms", context_.options.handshake_timeout / std::chrono::milliseconds(1))));
  });
  timer->set_deadline(context_.loop.get_time() + context_.options.handshake_timeout);
  setup_ = std::make_shared<Setup>(Setup{std::move(address), std::move(timer)});
}

void Connection::attach_socket(FileDescriptor socket, uint32_t events) {
  const absl::Status status = context_.loop.watch_descriptor(socket.get(), events, *this);
  if (!status.ok()) return report_failure(status);
  socket_ = std::move(socket);
}

void Connection::on_ready(uint32_t events) {
  if (state_ == State::kConnecting) return send_hello();
  if (setup_ && setup_->is_step_pending) return;
  if ((events & EPOLLOUT) != 0) schedule_flush();
  if (events != EPOLLOUT) read_input();
}

std::unique_ptr<SecureStream> Connection::create_stream() const {
  const IpAddress peer = get_peer_address(socket_.get()).value_or(IpAddress{});
  return std::make_unique<SecureStream>(
      context_.pool, TlsParameters{.key_ring = context_.shared.keys.get_key_ring(),
                                   .is_acceptor = is_accepted_,
                                   .allows_cleartext = allows_cleartext(context_.options.encryption, peer),
                                   .wire_versions = context_.options.wire_versions});
}

void Connection::send_hello() {
  if (const uint32_t error_number = get_socket_option(socket_.get(), SOL_SOCKET, SO_ERROR)) {
    return report_failure(make_socket_error("cannot connect", static_cast<int>(error_number)));
  }
  state_ = State::kAuthenticating;
  setup_->accept_time = context_.loop.get_time();
  start_handshake_step({});
}

void Connection::read_input() {
  std::byte* buffer = context_.read_buffer->get_data();
  const size_t max_size =
      state_ == State::kOpen ? kMaxInputBytesPerTurn + reader_.get_missing_bytes() : kMaxHandshakeBytes;
  const ssize_t size =
      recv(socket_.get(), buffer, std::min(max_size, ConnectionContext::kReadBufferBytes), 0);
  if (size == 0) return report_failure(absl::UnavailableError("closed by the peer"));
  if (size < 0) {
    if (errno != EAGAIN) report_failure(make_socket_error("connection lost", errno));
    return;
  }
  const Bytes input(buffer, static_cast<size_t>(size));
  state_ == State::kOpen ? decrypt_input(input) : start_handshake_step(input);
}

void Connection::decrypt_input(Bytes input) {
  const MutableBytes plaintext_buffer(context_.plaintext_buffer->get_data(),
                                      ConnectionContext::kPlaintextBufferBytes);
  while (state_ == State::kOpen) {
    const absl::StatusOr<Bytes> plaintext = stream_->receive_bytes(input, plaintext_buffer);
    if (!plaintext.ok()) return abort_connection(plaintext.status());
    if (plaintext->empty()) break;
    dispatch_frames(*plaintext);
  }
}

void Connection::dispatch_frames(Bytes input) {
  while (!is_closed()) {
    context_.buffered_input_bytes -= reader_.get_buffered_bytes();
    const absl::StatusOr<Bytes> frame = reader_.read_frame(input, kMaxFrameBytes, context_.pool);
    context_.buffered_input_bytes += reader_.get_buffered_bytes();
    if (!frame.ok()) {
      return reader_.has_error_frame() ? report_failure(frame.status()) : abort_connection(frame.status());
    }
    if (frame->empty()) break;
    if (reader_.has_renewal_frame()) {
      handle_renewal_frame(*frame);
      continue;
    }
    is_known_to_handler_ = true;
    has_more_input_ = !input.empty();
    handler_.on_frame(id_, peer_role_, *frame);
    has_more_input_ = false;
  }
  if (context_.buffered_input_bytes > context_.options.max_buffered_input_bytes) {
    context_.flush_timer->set_deadline({});
  }
}

void Connection::start_handshake_step(Bytes input) {
  // Only the first step of a client may wait behind a crowd. All nodes name the same identity, in clear.
  const std::string identity = context_.shared.keys.get_key_ring()->get_outgoing_key().identity;
  const bool is_urgent =
      stream_ || !is_accepted_ || !std::ranges::search(input, std::as_bytes(std::span(identity))).empty();
  setup_->is_step_pending = true;
  context_.loop.set_watched_events(socket_.get(), EPOLLONESHOT, *this);  // Reports a hang-up only once.
  const absl::Status status = context_.handshakes.submit_job(
      [this, setup = std::weak_ptr(setup_), stream = stream_ ? std::move(stream_) : create_stream(),
       bytes = Buffer(input.begin(), input.end())](const TlsContext& tls) mutable -> Callback {
        if (setup.expired()) return nullptr;
        HandshakeStep step = stream->advance_handshake(tls, bytes);
        return [this, setup, stream = std::move(stream), step = std::move(step)]() mutable {
          if (setup.expired()) return;
          stream_ = std::move(stream);
          finish_handshake_step(step);
        };
      },
      is_urgent);
  if (!status.ok()) abort_connection(status);
}

void Connection::finish_handshake_step(const HandshakeStep& step) {
  absl::Status status = step.status;
  if (status.ok() && is_accepted_) status = admit_initiator();
  // A new socket has room for the few hundred bytes of a handshake.
  if (status.ok() && !step.output.empty()) status = send_immediately(socket_.get(), step.output);
  if (!status.ok()) return abort_connection(status);
  setup_->is_step_pending = false;
  context_.loop.set_watched_events(socket_.get(), EPOLLIN, *this);
  if (!step.keys) return;
  context_.datagrams.add_channel(
      {id_, &handler_, socket_.get(), peer_role_, is_accepted_, stream_->is_encrypted()}, *step.keys);
  if (!is_accepted_) {
    handshake_duration_ = get_handshake_duration();
    context_.shared.last_handshake_duration = context_.loop.get_time() - setup_->connect_time;
  }
  Callback on_open = std::move(setup_->on_open);
  setup_.reset();
  state_ = State::kOpen;
  if (!step.ticket.empty()) append_renewal_frame(step.ticket);
  if (!output_.empty()) schedule_flush();
  // The secrets may have changed during the handshake.
  const std::shared_ptr<const KeyRing> key_ring = context_.shared.keys.get_key_ring();
  const auto is_valid = [&](CredentialId id) { return key_ring->accepts_credential(id); };
  is_accepted_ ? check_credential(is_valid) : renew_credential(*key_ring);
  if (is_prioritized_) prioritize_input();
  if (on_open && !is_closed()) on_open();
  decrypt_input(step.unused_input);
}

void Connection::prioritize_input() {
  is_prioritized_ = true;
  if (state_ != State::kOpen) return;
  context_.loop.prioritize_descriptor(socket_.get(), *this);
  context_.datagrams.prioritize_connection(id_);
}

absl::Status Connection::admit_initiator() {
  const std::optional<Role> role = stream_->get_initiator_role();
  if (!role) return absl::OkStatus();
  peer_role_ = *role;
  context_.anonymous_connections.erase(id_);
  const size_t limit = context_.options.max_client_connections;
  if (peer_role_ == Role::kNode || std::exchange(is_counted_as_client_, true) ||
      ++context_.shared.client_count <= limit) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(
      fmt::format("the node has reached its limit of {} client connections; its hard limit on open file "
                  "descriptors (ulimit -Hn) is {}",
                  limit, raise_open_file_limit()));
}

void Connection::renew_credential(const KeyRing& key_ring) {
  const PresharedKey& key = key_ring.get_outgoing_key();
  if (state_ != State::kOpen || stream_->get_credential_id() == key.credential_id) return;
  // The acceptor has fixed the connection's role in the handshake.
  if (key.role != stream_->get_initiator_role())
    return abort_connection(absl::UnavailableError("the secret file has changed to another role"));
  append_renewal_frame(stream_->create_renewal(key));
}

void Connection::handle_renewal_frame(Bytes payload) {
  KeyStore& keys = context_.shared.keys;
  const std::shared_ptr<const KeyRing> key_ring = keys.get_key_ring();
  if (is_accepted_) {
    const Buffer reply = stream_->accept_renewal(*key_ring, payload);
    if (!reply.empty()) append_renewal_frame(reply);
  } else if (!stream_->accept_renewal_reply(key_ring->get_outgoing_key(), payload)) {
    keys.store_ticket(stream_->get_credential_id(), payload);
  }
}

void Connection::append_renewal_frame(Bytes payload) {
  std::byte* frame = append_frame(payload.size(), kRenewalFrameFlag);
  if (frame == nullptr) return;
  std::ranges::copy(payload, frame);
  // The counter's reader did not append this frame.
  if (sent_bytes_) sent_bytes_->fetch_sub(sizeof(FrameHeader) + payload.size(), std::memory_order_relaxed);
}

void Connection::check_credential(CredentialPredicate is_valid) {
  if (state_ != State::kOpen || is_valid(stream_->get_credential_id())) return;
  abort_connection(is_accepted_ ? make_retired_secret_error() : make_outdated_peer_error());
}

std::byte* Connection::append_frame(size_t size, FrameHeader flags) {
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
  const FrameHeader header = flags | static_cast<FrameHeader>(size);
  std::memcpy(frame, &header, sizeof header);
  return frame + sizeof header;
}

size_t Connection::try_send_frames(std::span<const SplitFrame> frames) {
  // Merging with the replies to the remaining input saves more than avoiding the copy.
  if (state_ != State::kOpen || !output_.empty() || has_more_input_ || stream_->is_encrypted()) return 0;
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
  for (ssize_t size = 1; size > 0 && !output_.empty();) {
    size = stream_->send_bytes(socket_.get(), output_);
    if (size >= 0) {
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
  if (state_ == State::kOpen && output_.empty()) {
    const Buffer frame = encode_error_frame(cause);
    OutputQueue last_output;
    std::ranges::copy(frame, last_output.append_bytes(context_.pool, frame.size()));
    stream_->send_bytes(socket_.get(), last_output);
  } else if (state_ == State::kAuthenticating && is_accepted_) {
    send_refusal(socket_.get(), cause, !stream_ || stream_->has_tls_peer());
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
  context_.anonymous_connections.erase(id_);
  if (is_counted_as_client_) --context_.shared.client_count;
  stream_.reset();
  setup_.reset();
  discard_output(output_.size());
  context_.buffered_input_bytes -= reader_.get_buffered_bytes();  // A handler may still be reading them.
  if (!socket_.is_open()) return;
  const ForkGuard guard;
  context_.loop.unwatch_descriptor(socket_.get(), *this);
  shutdown(socket_.get(), SHUT_WR);  // A child between vfork and exec holds a copy of the descriptor.
  socket_ = {};
}

bool allows_cleartext(Encryption encryption, const IpAddress& peer) {
  return encryption == Encryption::kNever || (encryption == Encryption::kExceptLoopback && is_loopback(peer));
}

absl::Status make_retired_secret_error() {
  return absl::PermissionDeniedError("authentication failed: the secret was retired");
}

// Not PermissionDenied, since the node may still prove the new secret in a new handshake.
absl::Status make_outdated_peer_error() {
  return absl::UnavailableError("the node has not proven the current secret");
}

absl::Status check_output_limits(size_t frame_size, size_t queued_bytes, const TcpOptions& options) {
  if (frame_size == 0 || frame_size > kMaxFrameBytes)
    return make_frame_size_error(frame_size, kMaxFrameBytes);
  if (queued_bytes + sizeof(FrameHeader) + frame_size <= options.max_queued_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("queued output exceeds the limit of {} bytes per connection", options.max_queued_bytes));
}

}  // namespace batchstore
