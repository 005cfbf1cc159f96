// A connection to one node that is opened on demand, with backoff after failures.
#pragma once

#include "client/client_context.h"
#include "protocol/read_messages.h"

namespace batchstore::client {

class PeerLink final : private NetworkHandler {
 public:
  // Called from the event loop, never inside a call to the link.
  class Observer {
   public:
    virtual ~Observer() = default;
    // Returns false if `frame` is malformed, which fails the connection.
    virtual bool on_peer_frame(PeerLink& peer, Bytes frame) = 0;
    // No request sent so far will be answered.
    virtual void on_peer_failure(PeerLink& peer) = 0;
  };

  // `index` identifies the peer to the observer.
  PeerLink(ClientContext& context, const NodeConfig& node, uint32_t index, Duration max_reconnect_delay,
           Observer& observer);
  PeerLink(const PeerLink&) = delete;
  PeerLink& operator=(const PeerLink&) = delete;
  ~PeerLink() override { close(); }

  // Connects if necessary. Returns false during the backoff after a failure.
  bool open() { return connection_ != 0 || connect(); }
  void close();
  // Closes the connection, starts the backoff and notifies the observer. May be called from
  // Observer::on_peer_frame.
  void fail_connection(const absl::Status& cause);
  // Applies to the next connection.
  void set_address(const std::string& address) { address_ = address; }
  const std::string& get_address() const { return address_; }

  // Requires a successful open().
  template <typename Message>
  void send(const Message& message) {
    send_message(context_.network, connection_, message);
  }

  // Like send, for symbols of `symbol_bytes`. Uses a datagram, and sets ReadRequest::is_datagram, if
  // `allows_datagram` is set and all the replies that the server then owes fit in one. That bounds the load
  // on the network without congestion control. With `should_hold`, the datagram waits for flush_held_read,
  // and later requests at the same snapshot are merged into it.
  void send_read(ReadRequest& request, size_t symbol_bytes, bool allows_datagram, Urgency urgency,
                 bool should_hold);
  void flush_held_read();
  // Makes reads use the stream for a while.
  void report_datagram_loss();
  // The server may only be paused, so this counts as a loss only the second time without a frame in between.
  void report_late_datagram() {
    if (std::exchange(has_late_datagram_, true)) report_datagram_loss();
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
  // a new connection recovers sooner than TCP's retransmission backoff.
  void report_silence();

  uint32_t get_index() const { return index_; }
  Duration get_reconnect_time() const { return reconnect_time_; }
  const absl::Status& get_last_error() const { return last_error_; }
  // Returns the node's name and address, and the cause of its last failure if it has not answered since.
  std::string describe_peer() const;

 private:
  void send_datagram(ReadRequest& request, Urgency urgency);
  bool connect();
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

  ClientContext& context_;
  Observer& observer_;
  ConnectionId connection_ = 0;
  uint32_t index_;
  uint32_t failure_count_ = 0;
  bool has_late_datagram_ = false;
  size_t unanswered_read_count_ = 0;      // Approximate after losses and duplicates.
  std::unique_ptr<Timer> silence_timer_;  // Exists while a reply is overdue.
  std::string name_;
  std::string address_;
  Duration max_reconnect_delay_;
  Duration reconnect_time_ = Duration::min();
  absl::Status last_error_;
  ReadRequest held_read_;  // Has no items unless a datagram is held.
  Urgency held_urgency_ = Urgency::kImmediate;
};

}  // namespace batchstore::client
