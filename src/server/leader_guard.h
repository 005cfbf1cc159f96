// Decides which leader a server follows, and keeps its lease promises.
#pragma once

#include <optional>

#include "protocol/leader_messages.h"
#include "server/server_context.h"

namespace batchstore {

class LeaderGuard {
 public:
  // `on_fence` adopts a Fence that this guard has let through.
  LeaderGuard(const ServerContext& context, absl::AnyInvocable<void(const Fence&)> on_fence);

  void handle_probe(ConnectionId connection, const LeaderProbe& probe);
  // Returns false if the Fence is not for this server.
  bool handle_fence(ConnectionId connection, Fence fence);
  // Returns whether the server follows this heartbeat. If so, the promise is renewed, unless the leader is
  // isolated.
  bool accept_heartbeat(ConnectionId connection, const Heartbeat& heartbeat);
  Duration get_remaining_promise() const;
  void handle_release(ConnectionId connection);
  void handle_disconnect(ConnectionId connection);

 private:
  void record_leader_message(ConnectionId connection, LeaderHealth health);
  bool can_adopt(Epoch term) const;
  void adopt_waiting_fence();
  void send_probe_reply(ConnectionId connection, Epoch term);

  const ServerContext& context_;
  absl::AnyInvocable<void(const Fence&)> on_fence_;
  std::unique_ptr<Timer> timer_;
  Epoch highest_epoch_;
  Duration last_leader_time_;
  ConnectionId last_leader_connection_ = 0;  // 0 once it is closed.
  LeaderHealth last_leader_health_ = LeaderHealth::kHealthy;
  Duration promise_end_time_;
  std::optional<std::pair<ConnectionId, Fence>> waiting_fence_;
};

}  // namespace batchstore
