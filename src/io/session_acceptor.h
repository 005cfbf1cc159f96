// The sessions that a listening node has accepted. Its handler sees the datagrams and the stream of each as
// two connections.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "io/connection.h"

namespace batchstore {

class SessionAcceptor final : private DatagramChannels::SessionHandler {
 public:
  // Sessions get the ids after `last_id`.
  SessionAcceptor(ConnectionContext& context, NetworkHandler& handler, ConnectionId last_id);
  // Resets all sessions.
  ~SessionAcceptor() override;

  // These have the contracts of the Network functions with the same names, except that append_frame returns
  // null if the frame is to be discarded.
  std::byte* append_frame(ConnectionId id, size_t size);
  void send_frames(ConnectionId id, std::span<const SplitFrame> frames);
  size_t get_queued_bytes(ConnectionId id);
  void close(ConnectionId id);

  void end_retired_sessions(CredentialPredicate is_valid);

 private:
  void on_handshake_packet(DatagramSocket& socket, const IpAddress& source, const HandshakeHeader& header,
                           Bytes packet) override;
  void on_session_lost(ConnectionId id, const absl::Status& cause) override;
  bool try_accept_session(DatagramSocket& socket, const IpAddress& source, Bytes hello);
  SessionStream* find_stream(ConnectionId id);
  // Returns the ids under which the handler has got frames of the session `id`.
  absl::InlinedVector<ConnectionId, 2> list_known_ids(ConnectionId id);
  bool try_evict_unused_session();
  void end_sessions(absl::FunctionRef<bool(ConnectionId, CredentialId)> should_end,
                    const absl::Status& cause);
  void end_idle_sessions();
  void send_queued_frames();
  void report_orphans(const absl::Status& cause);

  ConnectionContext& context_;
  DatagramChannels& channels_ = context_.datagrams;
  NetworkHandler& handler_;
  ConnectionId last_id_;
  ConnectionId last_used_id_ = 0;  // No session up to this one can be evicted.
  absl::btree_map<ConnectionId, CredentialId> sessions_;
  std::vector<std::pair<ConnectionId, Buffer>> queued_frames_;
  std::vector<ConnectionId> orphaned_ids_;  // Their sessions have ended, and the handler is yet to learn it.
  std::unique_ptr<Timer> flush_timer_ = context_.loop.create_flush_timer([this] { send_queued_frames(); });
  std::unique_ptr<Timer> orphan_timer_ = context_.loop.create_timer(
      [this] { report_orphans(absl::UnavailableError("the session was closed")); });
  std::unique_ptr<Timer> idle_timer_ = context_.loop.create_timer([this] { end_idle_sessions(); });
};

}  // namespace batchstore
