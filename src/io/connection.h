// One TCP connection: its handshake, its incomplete input frame and its output queue.
#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <memory>
#include <vector>

#include "io/datagram_channels.h"
#include "io/frame.h"
#include "io/handshake_thread.h"
#include "io/output_queue.h"
#include "io/resolver.h"
#include "io/secure_stream.h"
#include "io/socket.h"
#include "io/tcp_network.h"

namespace batchstore {

class Connection;

// Counts the bytes that a connection has sent, for another thread to read.
using SentByteCounter = std::shared_ptr<std::atomic<uint64_t>>;

// What the threads of one network share.
struct SharedNetworkState {
  const TcpOptions options;
  KeyStore keys;
  std::atomic<size_t> client_count = 0;  // Against TcpOptions::max_client_connections.
  // Of the last outgoing connection or session. It reflects the round trip, and the load of both ends.
  std::atomic<Duration> last_handshake_duration{};
};

// What the connections of one thread share.
struct ConnectionContext {
  static constexpr size_t kReadBufferBytes = DatagramSocket::kReadBufferBytes;
  static constexpr size_t kPlaintextBufferBytes = size_t{64} << 10U;

  EventLoop& loop;
  SharedNetworkState& shared;
  const TcpOptions& options = shared.options;
  std::unique_ptr<Timer> flush_timer;  // Set whenever one of the two lists below grows.
  std::vector<Connection*> unflushed_connections;
  std::vector<std::pair<ConnectionId, absl::Status>> failures;
  absl::btree_set<ConnectionId> anonymous_connections;  // Accepted, with no valid ClientHello yet.
  ChunkPool pool;
  ChunkPointer read_buffer = pool.allocate_chunk(kReadBufferBytes);
  ChunkPointer plaintext_buffer = pool.allocate_chunk(kPlaintextBufferBytes);
  DatagramChannels datagrams{loop, read_buffer->get_data(), options};
  Resolver resolver{loop};
  HandshakeThread handshakes{loop};
  size_t buffered_input_bytes = 0;
  size_t output_bytes = 0;
  size_t accepted_output_bytes = 0;
  Duration next_warning_time{};
};

// A failure closes the socket and is appended to ConnectionContext::failures. Only on_frame is called from
// here; the owner reports disconnections, and destroys connections outside their own calls.
class Connection final : private DescriptorHandler {
 public:
  Connection(ConnectionContext& context, ConnectionId id, NetworkHandler& handler);
  ~Connection() override;

  // An outgoing connection starts with prepare_outgoing, and gets its socket later.
  void prepare_outgoing(const std::string& address, SentByteCounter sent_bytes);
  void start_outgoing(absl::StatusOr<FileDescriptor> socket);
  // `callback` runs once the peer is authenticated.
  void set_open_callback(Callback callback);
  // With a `sent_bytes` counter, the handler is taken to know the connection before its first frame.
  void start_accepted(FileDescriptor socket, SentByteCounter sent_bytes);

  // Returns null if the frame is to be discarded.
  std::byte* append_frame(size_t size, FrameHeader flags = 0);
  // If the stream is cleartext and no output is queued, offers a prefix of `frames` to the socket, without a
  // copy. Returns the number of frames that it has taken; the unsent end of the last one is queued.
  size_t try_send_frames(std::span<const SplitFrame> frames);
  // Sends as much of the queued output as the socket takes, if the connection is authenticated.
  void flush_output();
  // Has the contract of Network::prioritize_connection.
  void prioritize_input();
  // Proves the outgoing key of `key_ring` to the acceptor, unless the acceptor has proven it already.
  void renew_credential(const KeyRing& key_ring);
  // Aborts the connection unless the credential that its peer has proven satisfies `is_valid`.
  void check_credential(CredentialPredicate is_valid);
  // Also tries to tell the peer the cause.
  void abort_connection(const absl::Status& cause);
  void close_socket();

  // Has the contract of Network::get_handshake_duration.
  Duration get_handshake_duration() const;
  NetworkHandler& get_handler() const { return handler_; }
  size_t get_queued_bytes() const { return output_.size(); }
  size_t get_buffered_input_bytes() const { return is_closed() ? 0 : reader_.get_buffered_bytes(); }
  bool is_accepted() const { return is_accepted_; }
  bool is_known_to_handler() const { return is_known_to_handler_; }
  bool is_closed() const { return state_ == State::kClosed; }

 private:
  enum class State : uint8_t { kConnecting, kAuthenticating, kOpen, kClosed };
  struct Setup;

  void begin_setup(std::string address);
  void attach_socket(FileDescriptor socket, uint32_t events);
  void on_ready(uint32_t events) override;
  std::unique_ptr<SecureStream> create_stream() const;
  void send_hello();
  void read_input();
  void decrypt_input(Bytes input);
  void dispatch_frames(Bytes input);
  void start_handshake_step(Bytes input);
  void finish_handshake_step(const HandshakeStep& step);
  absl::Status admit_initiator();
  void handle_renewal_frame(Bytes payload);
  void append_renewal_frame(Bytes payload);
  void schedule_flush();
  void discard_output(size_t size);
  void report_failure(const absl::Status& cause);

  ConnectionContext& context_;
  NetworkHandler& handler_;
  const ConnectionId id_;
  FileDescriptor socket_;
  State state_ = State::kConnecting;
  Role peer_role_ = Role::kNode;
  bool is_accepted_ = false;
  bool is_counted_as_client_ = false;
  bool is_known_to_handler_ = true;
  bool is_prioritized_ = false;
  bool is_flush_scheduled_ = false;
  bool is_awaiting_writable_ = false;
  bool has_more_input_ = false;           // Behind the frame that is being dispatched.
  std::unique_ptr<SecureStream> stream_;  // Null before the handshake, and while the handshake thread has it.
  FrameReader reader_;
  OutputQueue output_;
  std::shared_ptr<Setup> setup_;  // Null once authenticated. Its expiry cancels a handshake step.
  SentByteCounter sent_bytes_;
  Duration handshake_duration_{};  // Once it has ended.
};

// Whether this end waives encryption towards `peer`.
bool allows_cleartext(Encryption encryption, const IpAddress& peer);
absl::Status make_retired_secret_error();
absl::Status make_outdated_peer_error();

// Checks that a frame of `frame_size` bytes may be appended to `queued_bytes` of output.
absl::Status check_output_limits(size_t frame_size, size_t queued_bytes, const TcpOptions& options);

}  // namespace batchstore
