#include "witness/witness.h"

#include "common/check.h"
#include "node/frame_guard.h"

namespace batchstore {

void Witness::on_frame(ConnectionId connection, Role peer_role, Bytes frame) {
  if (!dispatch_guarded(network_, connection, peer_role, frame,
                        [&] { return dispatch_frame(connection, frame); }))
    end_session(connection);
}

void Witness::on_disconnect(ConnectionId connection, const absl::Status& /*cause*/) {
  end_session(connection);
}

bool Witness::dispatch_frame(ConnectionId connection, Bytes frame) {
  switch (get_message_type(frame)) {
    case MessageType::kTermProbe:
      return dispatch_message<TermProbe>(frame, [&](auto& probe) { return handle_probe(connection, probe); });
    case MessageType::kWitnessFence:
      return dispatch_message<WitnessFence>(frame,
                                            [&](auto& fence) { return handle_fence(connection, fence); });
    default:
      return dispatch_message<StatusRequest>(
          frame, [&](auto&) { send_message(network_, connection, get_status()); });
  }
}

bool Witness::handle_fence(ConnectionId connection, const WitnessFence& fence) {
  if (groups_.contains(connection)) return false;
  const auto entry = sessions_.find(fence.group);
  const Session previous = entry == sessions_.end() ? Session{} : entry->second;
  const bool has_session = fence.term >= previous.term;
  send_message(network_, connection, WitnessFenceReply{has_session});
  if (!has_session) return true;
  if (previous.connection != 0) {
    BATCHSTORE_PROBE("witness.session_revoked");
    end_session(previous.connection);
    network_.close(previous.connection);
  }
  sessions_[fence.group] = {connection, fence.term};
  groups_[connection] = fence.group;
  return true;
}

bool Witness::handle_probe(ConnectionId connection, const TermProbe& probe) {
  if (!groups_.contains(connection)) return false;
  ++probe_count_;
  send_term_probe(network_, connection, probe);
  return true;
}

void Witness::end_session(ConnectionId connection) {
  if (const auto entry = groups_.extract(connection)) sessions_.erase(entry.mapped());
}

}  // namespace batchstore
