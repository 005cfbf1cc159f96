#include "io/session_acceptor.h"

namespace batchstore {
namespace {

// An initiator stops using a session after 2 periods, so it never sends on one that has just expired.
constexpr uint32_t kAcceptorIdlePeriodCount = 4;

}  // namespace

SessionAcceptor::SessionAcceptor(ConnectionContext& context, NetworkHandler& handler, ConnectionId last_id)
    : context_(context), handler_(handler), last_id_(last_id) {
  channels_.set_session_acceptor(*this);
}

SessionAcceptor::~SessionAcceptor() {
  while (!sessions_.empty()) close(sessions_.begin()->first);
}

SessionStream* SessionAcceptor::find_stream(ConnectionId id) {
  return (id & kSessionStreamFlag) != 0 ? channels_.find_stream(id & ~kSessionStreamFlag) : nullptr;
}

absl::InlinedVector<ConnectionId, 2> SessionAcceptor::list_known_ids(ConnectionId id) {
  absl::InlinedVector<ConnectionId, 2> ids;
  if (channels_.has_delivered_frame(id)) ids.push_back(id);
  if (const SessionStream* stream = channels_.find_stream(id);
      stream != nullptr && stream->has_delivered_frame())
    ids.push_back(id | kSessionStreamFlag);
  return ids;
}

void SessionAcceptor::send_frames(ConnectionId id, std::span<const SplitFrame> frames) {
  if (SessionStream* stream = find_stream(id)) return stream->send_frames(frames);
  for (const SplitFrame& frame : frames) {
    if (std::byte* output = append_frame(id, frame.size())) frame.copy_to(output);
  }
}

size_t SessionAcceptor::get_queued_bytes(ConnectionId id) {
  const SessionStream* stream = find_stream(id);
  return stream == nullptr ? 0 : stream->get_queued_bytes();
}

std::byte* SessionAcceptor::append_frame(ConnectionId id, size_t size) {
  if ((id & kSessionStreamFlag) != 0) {
    SessionStream* stream = find_stream(id);
    return stream == nullptr ? nullptr : stream->append_frame(size);
  }
  flush_timer_->set_deadline({});
  return queued_frames_.emplace_back(id, size).second.data();
}

void SessionAcceptor::send_queued_frames() {
  for (const auto& [id, content] : queued_frames_) {
    const SplitFrame frame{content};
    channels_.try_send_datagram(id, {&frame, 1}, Urgency::kImmediate);
  }
  queued_frames_.clear();
}

void SessionAcceptor::close(ConnectionId id) {
  std::erase(orphaned_ids_, id);
  const ConnectionId session_id = id & ~kSessionStreamFlag;
  if (sessions_.erase(session_id) == 0) return;
  for (const ConnectionId known_id : list_known_ids(session_id)) {
    if (known_id == id) continue;
    orphaned_ids_.push_back(known_id);
    orphan_timer_->set_deadline({});
  }
  send_queued_frames();
  if (SessionStream* stream = channels_.find_stream(session_id)) stream->send_batch();
  channels_.send_reset(session_id);
  channels_.remove_channel(session_id);
}

// The handler may close one of them.
void SessionAcceptor::report_orphans(const absl::Status& cause) {
  while (!orphaned_ids_.empty()) {
    const ConnectionId id = orphaned_ids_.back();
    orphaned_ids_.pop_back();
    handler_.on_disconnect(id, cause);
  }
}

// After a refusal the initiator opens a stream, whose TLS handshake tells it the cause.
void SessionAcceptor::on_handshake_packet(DatagramSocket& socket, const IpAddress& source,
                                          const HandshakeHeader& header, Bytes packet) {
  if (header.type != HandshakeHeader::Type::kHello || try_accept_session(socket, source, packet)) return;
  socket.try_send_packet(
      source, wire::encode(HandshakeHeader{.id = header.id, .type = HandshakeHeader::Type::kRefusal}));
}

bool SessionAcceptor::try_accept_session(DatagramSocket& socket, const IpAddress& source, Bytes hello) {
  const std::optional<NetworkPath> route = context_.resolver.find_path(source);
  if (!route) return false;
  const TcpOptions& options = context_.options;
  const std::optional<SessionWelcome> welcome =
      answer_hello(hello, *context_.shared.keys.get_key_ring(),
                   {options.wire_versions, channels_.get_packet_bytes(*route),
                    allows_cleartext(options.encryption, source)});
  if (!welcome || (sessions_.size() >= options.max_accepted_sessions && !try_evict_unused_session())) {
    return false;
  }
  const SessionKeys& keys = welcome->keys;
  sessions_.emplace(++last_id_, keys.credential_id);
  // The channel id derives from the welcome, so only a peer that receives at `source` can cause a reply.
  channels_.add_session(
      {.id = last_id_, .handler = &handler_, .peer_role = keys.initiator_role, .is_accepted = true}, keys,
      {&socket, source});
  socket.try_send_packet(source, welcome->packet);
  if (!idle_timer_->is_set())
    idle_timer_->set_deadline(context_.loop.get_time() + options.session_idle_period);
  return true;
}

// A hello may be a replay, so a session that has carried no frame gives way to a new one.
bool SessionAcceptor::try_evict_unused_session() {
  for (auto entry = sessions_.upper_bound(last_used_id_); entry != sessions_.end(); ++entry) {
    last_used_id_ = entry->first;
    if (!list_known_ids(entry->first).empty()) continue;
    close(entry->first);
    return true;
  }
  return false;
}

void SessionAcceptor::on_session_lost(ConnectionId id, const absl::Status& cause) {
  for (const ConnectionId known_id : list_known_ids(id)) orphaned_ids_.push_back(known_id);
  sessions_.erase(id);
  channels_.remove_channel(id);
  report_orphans(cause);
}

void SessionAcceptor::end_sessions(absl::FunctionRef<bool(ConnectionId, CredentialId)> should_end,
                                   const absl::Status& cause) {
  std::vector<ConnectionId> ids;
  for (const auto& [id, credential_id] : sessions_) {
    if (should_end(id, credential_id)) ids.push_back(id);
  }
  for (const ConnectionId id : ids) on_session_lost(id, cause);
}

void SessionAcceptor::end_idle_sessions() {
  end_sessions([&](ConnectionId id,
                   CredentialId) { return channels_.count_idle_period(id) >= kAcceptorIdlePeriodCount; },
               absl::UnavailableError("the session is idle"));
  if (!sessions_.empty()) {
    idle_timer_->set_deadline(context_.loop.get_time() + context_.options.session_idle_period);
  }
}

void SessionAcceptor::end_retired_sessions(CredentialPredicate is_valid) {
  end_sessions([&](ConnectionId, CredentialId id) { return !is_valid(id); }, make_retired_secret_error());
}

}  // namespace batchstore
