#include "io/tcp_network.h"

#include <fmt/core.h>

#include <functional>

#include "common/errors.h"
#include "io/connection_table.h"
#include "io/io_thread.h"
#include "io/lazy_connections.h"
#include "io/listener.h"
#include "io/session_acceptor.h"

namespace batchstore {
namespace {

// The top byte of a ConnectionId is 0 for the loop's own connections, and i + 1 for those of I/O thread i.
constexpr unsigned kThreadShift = 56;
// Connections that are no streams have one of these bits.
constexpr ConnectionId kLazyFlag = ConnectionId{1} << (kThreadShift - 1);
constexpr ConnectionId kAcceptedSessionFlag = ConnectionId{1} << (kThreadShift - 2);
static_assert(kSessionStreamFlag < kAcceptedSessionFlag);
constexpr uint32_t kMaxIoThreadCount = 64;
// An evicted connection is counted until its thread reports it, so eviction starts this far below the limit.
constexpr size_t kEvictionMargin = 32;

class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, NetworkIdentity identity, const TcpOptions& options)
      : loop_(loop),
        shared_{options, KeyStore(std::move(identity))},
        connections_(loop, shared_, [this](const KeyRing& key_ring, CredentialPredicate is_valid) {
          lazy_connections_.end_retired_sessions(is_valid);
          lazy_connections_.renew_sessions(key_ring);
          if (sessions_) sessions_->end_retired_sessions(is_valid);
        }) {}

  absl::Status listen(const std::string& address, NetworkHandler& handler) override {
    if (get_role() != Role::kNode) return absl::FailedPreconditionError("listening requires the node secret");
    BATCHSTORE_RETURN_IF_ERROR(start_io_threads());
    for (const std::string& local_address :
         options_.bind_addresses.empty() ? std::vector{address} : options_.bind_addresses) {
      BATCHSTORE_RETURN_IF_ERROR(add_error_context(local_address, start_listening(local_address, handler)));
    }
    return absl::OkStatus();
  }

  Role get_role() const override { return shared_.keys.get_role(); }

  bool is_local_address(const std::string& address) const override {
    const absl::StatusOr<HostAndPort> parsed = parse_address(address);
    return parsed.ok() && is_local_host(parsed->host);
  }

  ConnectionId connect(const std::string& address, NetworkHandler& handler) override {
    start_io_threads().IgnoreError();  // The loop's thread serves the connection if no I/O thread starts.
    // A node's heartbeats must not queue behind the requests of its clients.
    const ConnectionId id = get_role() == Role::kNode ? ++last_id_ : allocate_id();
    if (IoThread* thread = find_io_thread(id)) {
      thread->add_outgoing(id, handler, address);
    } else {
      connections_.add_outgoing(id, handler, address, nullptr);
    }
    return id;
  }

  ConnectionId connect_lazily(const std::string& address, NetworkHandler& handler) override {
    // Only TLS's key exchange keeps such a client's traffic from the others.
    if (shared_.keys.get_key_ring()->get_outgoing_key().is_known_to_other_clients)
      return connect(address, handler);
    return lazy_connections_.add_connection(address, handler);
  }

  void prioritize_connection(ConnectionId id) override {
    if (Connection* connection = connections_.find_connection(id)) connection->prioritize_input();
  }

  std::byte* append_frame(ConnectionId id, size_t size) override {
    if ((id & kLazyFlag) != 0) id = lazy_connections_.open_stream(id);
    std::byte* frame = nullptr;
    if ((id & kAcceptedSessionFlag) != 0) {
      frame = sessions_->append_frame(id, size);
    } else if (IoThread* thread = find_io_thread(id)) {
      frame = thread->append_frame(id, size);
    } else if (Connection* connection = connections_.find_connection(id)) {
      frame = connection->append_frame(size);
    }
    return frame != nullptr ? frame : allocate_discarded_frame(size);
  }

  std::byte* append_session_frame(ConnectionId id, size_t size) override {
    if ((id & kLazyFlag) == 0) return append_frame(id, size);
    std::byte* const frame = lazy_connections_.append_session_frame(id, size);
    return frame != nullptr ? frame : allocate_discarded_frame(size);
  }

  void probe_peer(ConnectionId id) override {
    if (SessionStream* stream = channels_.find_stream(id)) stream->probe_peer();
  }

  Duration get_handshake_duration(ConnectionId id) override {
    if ((id & kLazyFlag) != 0) return lazy_connections_.get_handshake_duration(id);
    const Connection* connection = connections_.find_connection(id);
    return connection == nullptr ? Duration{} : connection->get_handshake_duration();
  }

  void send_frames(ConnectionId id, std::span<const SplitFrame> frames) override {
    if ((id & kAcceptedSessionFlag) != 0) return sessions_->send_frames(id, frames);
    if ((id & kLazyFlag) != 0) id = lazy_connections_.open_stream(id);
    Connection* connection = connections_.find_connection(id);
    while (connection != nullptr && !frames.empty()) {
      const size_t sent_count = connection->try_send_frames(frames);
      if (sent_count == 0) break;
      frames = frames.subspan(sent_count);
    }
    Network::send_frames(id, frames);
  }

  size_t get_queued_bytes(ConnectionId id) override {
    if ((id & kAcceptedSessionFlag) != 0) return sessions_->get_queued_bytes(id);
    if ((id & kLazyFlag) != 0) id = lazy_connections_.find_stream(id);
    if (const IoThread* thread = find_io_thread(id)) return thread->get_queued_bytes(id);
    return connections_.get_queued_bytes(id);
  }

  void close(ConnectionId id) override {
    if ((id & kAcceptedSessionFlag) != 0) return sessions_->close(id);
    if ((id & kLazyFlag) != 0) return lazy_connections_.close_connection(id);
    if (IoThread* thread = find_io_thread(id)) return thread->close_connection(id);
    connections_.close_connection(id);
  }

  size_t get_datagram_capacity(ConnectionId id) override {
    return channels_.has_channel(id) ? channels_.get_datagram_capacity(id)
                                     : lazy_connections_.get_datagram_capacity(id);
  }

  bool try_send_datagram(ConnectionId id, std::span<const SplitFrame> frames, Urgency urgency) override {
    return channels_.has_channel(id) ? channels_.try_send_datagram(id, frames, urgency)
                                     : lazy_connections_.try_send_datagram(id, frames, urgency);
  }

  void set_polling_period(Duration period, absl::FunctionRef<bool()> should_poll) override {
    channels_.set_polling_period(period, should_poll);
  }

  void suspend_datagrams(ConnectionId id, size_t awaited_frame_count) override {
    channels_.suspend_datagrams(id, awaited_frame_count);
  }

 private:
  std::byte* allocate_discarded_frame(size_t size) {
    discarded_frame_ = Buffer(size);
    return discarded_frame_.data();
  }

  ConnectionId open_test_stream(const std::string& address, NetworkHandler& handler, Callback on_open) {
    connections_.add_outgoing(++last_id_, handler, address, nullptr);
    connections_.find_connection(last_id_)->set_open_callback(std::move(on_open));
    return last_id_;
  }

  // Blocks while it resolves a host name.
  absl::Status start_listening(const std::string& address, NetworkHandler& handler) {
    BATCHSTORE_ASSIGN_OR_RETURN(const HostAndPort parsed, parse_address(address));
    BATCHSTORE_ASSIGN_OR_RETURN(const IpAddress ip_address, resolve_host(parsed.host));
    auto listener = std::make_unique<Listener>(
        loop_, [this, &handler](FileDescriptor socket) { admit_connection(std::move(socket), handler); });
    BATCHSTORE_RETURN_IF_ERROR(
        listener->start_listening(ip_address, parsed.port, options_.dead_peer_timeout));
    if (options_.accepts_datagrams) {
      BATCHSTORE_RETURN_IF_ERROR(channels_.start_listening(ip_address, parsed.port));
      if (!sessions_) sessions_.emplace(connections_.get_context(), handler, kAcceptedSessionFlag);
    }
    listeners_.push_back(std::move(listener));
    return absl::OkStatus();
  }

  IoThread* find_io_thread(ConnectionId id) const {
    const size_t number = id >> kThreadShift;
    return number == 0 || number > io_threads_.size() ? nullptr : io_threads_[number - 1].get();
  }

  absl::Status start_io_threads() {
    if (options_.io_thread_count > kMaxIoThreadCount) {
      return absl::InvalidArgumentError(fmt::format("io_thread_count is {}, but must be at most {}",
                                                    options_.io_thread_count, kMaxIoThreadCount));
    }
    while (io_threads_.size() < options_.io_thread_count) {
      absl::StatusOr<std::unique_ptr<EventLoop>> io_loop = EventLoop::create();
      if (!io_loop.ok()) return io_loop.status();
      io_threads_.push_back(std::make_unique<IoThread>(loop_, *std::move(io_loop), shared_));
    }
    return absl::OkStatus();
  }

  // Assigns connections to the I/O threads round-robin.
  ConnectionId allocate_id() {
    const ConnectionId id = ++last_id_;
    return io_threads_.empty() ? id : (id % io_threads_.size() + 1) << kThreadShift | id;
  }

  void admit_connection(FileDescriptor socket, NetworkHandler& handler) {
    size_t accepted_count = connections_.get_accepted_count();
    for (const auto& thread : io_threads_) accepted_count += thread->get_accepted_count();
    if (accepted_count >= options_.max_accepted_connections) {
      return send_refusal(socket.get(),
                          absl::ResourceExhaustedError(fmt::format("the limit of {} connections is reached",
                                                                   options_.max_accepted_connections)));
    }
    const bool should_evict = accepted_count + kEvictionMargin >= options_.max_accepted_connections;
    const ConnectionId id = allocate_id();
    if (IoThread* thread = find_io_thread(id)) {
      thread->add_accepted(id, handler, std::move(socket), should_evict);
    } else {
      if (should_evict) connections_.evict_anonymous_connection();
      connections_.add_accepted(id, handler, std::move(socket), nullptr);
    }
  }

  EventLoop& loop_;
  SharedNetworkState shared_;
  const TcpOptions& options_ = shared_.options;
  ConnectionTable connections_;
  DatagramChannels& channels_ = connections_.get_context().datagrams;
  LazyConnections lazy_connections_{connections_.get_context(), *this, kLazyFlag,
                                    std::bind_front(&TcpNetwork::open_test_stream, this)};
  std::optional<SessionAcceptor> sessions_;
  std::vector<std::unique_ptr<IoThread>> io_threads_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  Buffer discarded_frame_;
  ConnectionId last_id_ = 0;
};

}  // namespace

absl::StatusOr<Encryption> parse_encryption(std::string_view text) {
  if (text == "always") return Encryption::kAlways;
  if (text == "remote") return Encryption::kExceptLoopback;
  if (text == "never") return Encryption::kNever;
  return make_invalid_argument(R"(encryption must be "always", "remote" or "never", not "{}")", text);
}

std::unique_ptr<Network> create_tcp_network(EventLoop& loop, NetworkIdentity identity,
                                            const TcpOptions& options) {
  return std::make_unique<TcpNetwork>(loop, std::move(identity), options);
}

}  // namespace batchstore
