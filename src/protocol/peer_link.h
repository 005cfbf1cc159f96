// A connection to one node that is opened on demand, with backoff after failures. Clients and nodes use it.
#pragma once

#include <functional>

#include "config/cluster_config.h"
#include "io/runtime.h"
#include "protocol/message.h"

namespace batchstore {

// Returns whether the peer has stopped reading. Messages that a later one replaces should then be dropped.
inline bool is_backlogged(Network& network, ConnectionId connection) {
  constexpr size_t kMaxQueuedBytes = size_t{1} << 20U;
  return network.get_queued_bytes(connection) > kMaxQueuedBytes;
}

// What the links of one owner share.
struct LinkContext {
  Runtime& runtime;
  Network& network;
  // Optional. Receives a failure that is neither an outage nor a timeout, with PeerLink::describe_peer as its
  // message.
  std::function<void(const absl::Status&)> on_refusal;
};

class PeerLink final : private NetworkHandler {
 public:
  // Selects Network::connect or Network::connect_lazily.
  enum class Kind : uint8_t { kStream, kLazy };

  // Called from the event loop, never inside a call to the link.
  class Observer {
   public:
    virtual ~Observer() = default;
    // Returns false if `frame` is malformed, which fails the connection.
    virtual bool on_peer_frame(PeerLink& peer, Bytes frame) = 0;
    // No request sent so far will be answered.
    virtual void on_peer_failure(PeerLink& peer) = 0;
  };

  // `context` must outlive the link. `index` identifies the peer to the observer.
  PeerLink(const LinkContext& context, const NodeConfig& node, uint32_t index, Observer& observer,
           Kind kind = Kind::kStream);
  PeerLink(const PeerLink&) = delete;
  PeerLink& operator=(const PeerLink&) = delete;
  ~PeerLink() override { close(); }

  // Passes the link and its connection to another owner. May be called from Observer::on_peer_frame.
  void transfer_link(const NodeConfig& node, uint32_t index, Observer& observer);

  // Connects if necessary. Returns false during the backoff after a failure.
  bool open() { return connection_ != 0 || connect(); }
  void close();
  // Closes the connection, starts the backoff and notifies the observer. May be called from
  // Observer::on_peer_frame.
  void fail_connection(const absl::Status& cause);
  // An open connection to another address fails in the next turn of the event loop: a replaced node may still
  // answer on it.
  void set_address(const std::string& address);
  const std::string& get_address() const { return address_; }

  // Requires a successful open().
  template <typename Message>
  void send(const Message& message) {
    send_message(context_.network, connection_, message);
  }

  // Like send, but with Network::append_session_frame.
  template <typename Message>
  void send_in_session(const Message& message) {
    const size_t size = wire::get_encoded_size(Message::kType, message);
    wire::encode_into(context_.network.append_session_frame(connection_, size), Message::kType, message);
  }

  // Like send, but does not copy `body` if the socket accepts it. `body` is the last field of `message`, and
  // is empty afterwards.
  template <typename Message>
  void send_with_body(Message& message, Bytes& body) {
    const Bytes content = std::exchange(body, {});
    Buffer head = wire::encode(Message::kType, message);
    wire::encode_into(&head[head.size() - sizeof(uint32_t)], static_cast<uint32_t>(content.size()));
    const SplitFrame frame{head, content};
    context_.network.send_frames(connection_, {&frame, 1});
  }

  // A reply is overdue. Unless a frame arrives within a few seconds the connection fails: after a partition,
  // a new connection recovers sooner than TCP's retransmission backoff. A peer with a slow handshake is
  // loaded, and another handshake would only add to that, so its first frame may take as much longer.
  void report_silence();

  // Returns the duration of the handshake so far, or 0 once a frame has arrived.
  Duration get_startup_delay() const;

  // Is 0 while the link is closed.
  ConnectionId get_connection() const { return connection_; }
  uint32_t get_index() const { return index_; }
  Duration get_reconnect_time() const { return reconnect_time_; }
  // Returns the number of failures since the peer's last frame.
  uint32_t get_failure_count() const { return failure_count_; }
  const absl::Status& get_last_error() const { return last_error_; }
  // Returns the node's name and address, and the cause of its last failure if it has not answered since.
  std::string describe_peer() const;

 private:
  bool connect();
  void check_silence(Duration deadline);
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

  const LinkContext& context_;
  Observer* observer_;
  ConnectionId connection_ = 0;
  uint32_t index_;
  Kind kind_;
  uint32_t failure_count_ = 0;
  bool has_received_frame_ = false;       // On this connection.
  std::unique_ptr<Timer> silence_timer_;  // Exists while a reply is overdue.
  std::unique_ptr<Timer> move_timer_;     // Exists while the connection is to an earlier address.
  std::string name_;
  std::string address_;
  Duration reconnect_time_ = Duration::min();
  absl::Status last_error_;
};

}  // namespace batchstore
