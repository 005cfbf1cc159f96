// The connections of Network::connect_lazily: a session for datagrams, and a stream once one is needed.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "io/connection.h"

namespace batchstore {

// A silent session does not tell a blocked path from a node that lacks CPU time, which TLS handshakes would
// slow down further. So only one stream at a time tests a path: UDP is blocked if it opens first.
class LazyConnections final : private DatagramChannels::SessionHandler {
 public:
  // Like Network::connect, and runs `on_open` once the peer is authenticated.
  using TestStreamOpener =
      absl::AnyInvocable<ConnectionId(const std::string& address, NetworkHandler& handler, Callback on_open)>;

  // The streams are connections of `network`. Lazy connections get the ids after `last_id`.
  LazyConnections(ConnectionContext& context, Network& network, ConnectionId last_id,
                  TestStreamOpener open_test_stream);
  ~LazyConnections() override;

  ConnectionId add_connection(const std::string& address, NetworkHandler& handler);
  void close_connection(ConnectionId id);
  // Both return 0 if there is no such stream.
  ConnectionId open_stream(ConnectionId id);
  ConnectionId find_stream(ConnectionId id) const;

  // As Network::get_handshake_duration.
  Duration get_handshake_duration(ConnectionId id) const;
  // As Network::append_session_frame, but returns null if the frame is to be discarded.
  std::byte* append_session_frame(ConnectionId id, size_t size);

  // For a connection that has no channel in DatagramChannels. They have the contracts of the Network
  // functions with the same names.
  size_t get_datagram_capacity(ConnectionId id);
  bool try_send_datagram(ConnectionId id, std::span<const SplitFrame> frames, Urgency urgency);

  // Replaces the sessions that another key than the outgoing one of `key_ring` has opened.
  void renew_sessions(const KeyRing& key_ring);
  // Fails the connections whose session has a credential that does not satisfy `is_valid`.
  void end_retired_sessions(CredentialPredicate is_valid);

 private:
  struct Handshake;
  class Entry;

  Entry* find_entry(ConnectionId id) const;
  void report_failure(const Entry& entry, const absl::Status& cause);
  void start_handshake(Entry& entry, bool holds_datagrams);
  void send_first_hello(Entry& entry, const IpAddress& address);
  void send_hello(Entry& entry);
  void handle_hello_timeout(Entry& entry);
  Duration get_hello_timeout() const;
  Duration get_repetition_time(const Handshake& handshake) const;
  void suspect_path(Entry& entry);
  void clear_suspicion(Entry& entry);
  void test_next_path();
  void start_path_tests(size_t max_count);
  void finish_path_test(Entry& entry);
  void fall_back_to_stream(Entry& entry);
  void postpone_handshake(Entry& entry);
  void finish_handshake(Entry& entry, const SessionKeys& keys);
  void on_handshake_packet(DatagramSocket& socket, const IpAddress& source, const HandshakeHeader& header,
                           Bytes packet) override;
  void on_session_lost(ConnectionId id, const absl::Status& cause) override;
  void on_stall_change(ConnectionId id, bool is_stalled) override;
  void end_idle_sessions();

  ConnectionContext& context_;
  DatagramChannels& channels_ = context_.datagrams;
  Network& network_;
  ConnectionId last_id_;
  const uint64_t hello_id_mask_ = context_.loop.generate_random();  // Makes a refusal hard to forge.
  absl::flat_hash_map<ConnectionId, std::unique_ptr<Entry>> entries_;
  bool has_received_welcome_ = false;
  bool has_found_blocked_path_ = false;
  TestStreamOpener open_test_stream_;
  std::deque<ConnectionId> suspected_ids_;  // They await the test of their paths.
  ConnectionId last_tested_id_ = 0;
  Duration next_test_time_{};
  uint32_t test_count_ = 0;  // Recent tests since the last that found a blocked path.
  absl::flat_hash_set<std::string> blocked_addresses_;  // Their next connections start with the stream.
  std::unique_ptr<Timer> test_timer_ = context_.loop.create_timer([this] { test_next_path(); });
  std::unique_ptr<Timer> idle_timer_ = context_.loop.create_timer([this] { end_idle_sessions(); });
};

}  // namespace batchstore
