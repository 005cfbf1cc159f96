// Tells the standbys when this server last heard from a leader, and when that leader's connection closes or
// its heartbeat is overdue.
#pragma once

#include <absl/container/btree_set.h>

#include "protocol/leader_messages.h"
#include "server/membership/follower_state.h"
#include "server/state/replica.h"

namespace batchstore {

class LeaderMonitor {
 public:
  LeaderMonitor(const ServerEnvironment& environment, const Replica& replica, const FollowerState& session)
      : environment_(environment),
        replica_(replica),
        session_(session),
        leader_time_(environment.runtime.get_time()),
        silence_timer_(environment.runtime.create_timer([this] { notify_standbys(); })) {}

  void record_leader_message(ConnectionId connection, const LeaderStamp& stamp);
  void handle_probe(ConnectionId connection, const LeaderProbe& probe);
  void send_probe_reply(ConnectionId connection, Duration request_time = Duration::min(),
                        std::string padding = {});
  void handle_disconnect(ConnectionId connection);

  // Tells the leader of `term`, whose catalog has diverged from this server's, that the server is not ready.
  void refuse_catalog(Epoch term);

  void announce_shutdown() { is_stopping_ = true; }
  bool is_stopping() const { return is_stopping_; }

 private:
  void notify_standbys();

  const ServerEnvironment& environment_;
  const Replica& replica_;
  const FollowerState& session_;
  // Of the last message from a leader that is not isolated.
  Duration leader_time_;
  ConnectionId leader_connection_ = 0;
  LeaderStamp leader_stamp_;
  bool has_leader_closed_ = false;
  std::unique_ptr<Timer> silence_timer_;
  absl::btree_set<ConnectionId> standby_connections_;
  absl::btree_set<ConnectionId> answered_connections_;  // Since the view has had `branch_epoch_`.
  Epoch branch_epoch_ = 0;
  std::optional<Epoch> refused_term_;
  bool is_stopping_ = false;
};

}  // namespace batchstore
