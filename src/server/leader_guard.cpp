#include "server/leader_guard.h"

namespace batchstore {

LeaderGuard::LeaderGuard(const ServerContext& context, absl::AnyInvocable<void(const Fence&)> on_fence)
    : context_(context),
      on_fence_(std::move(on_fence)),
      timer_(context.environment.runtime.create_timer([this] { adopt_waiting_fence(); })),
      highest_epoch_(context.get_epoch()),
      last_leader_time_(context.get_time()),
      // The previous process may have made a promise just before it ended.
      promise_end_time_(context.get_time() + context.get_timing().lease_duration) {}

bool LeaderGuard::can_adopt(Epoch term) const {
  // A term is logged only after the leases of all earlier terms have expired.
  return term == context_.state.get_view().term || context_.get_time() >= promise_end_time_;
}

void LeaderGuard::record_leader_message(ConnectionId connection, LeaderHealth health) {
  if (health == LeaderHealth::kIsolated) return;
  last_leader_health_ = health;
  last_leader_time_ = context_.get_time();
  last_leader_connection_ = connection;
}

void LeaderGuard::handle_release(ConnectionId connection) {
  if (connection != context_.session.leader_connection) return;  // The promise is to another coordinator.
  promise_end_time_ = context_.get_time();
  if (!waiting_fence_) return;
  BATCHSTORE_PROBE("server.fence_adopted_on_release");
  adopt_waiting_fence();
}

void LeaderGuard::handle_disconnect(ConnectionId connection) {
  if (connection == last_leader_connection_) last_leader_connection_ = 0;
}

void LeaderGuard::handle_probe(ConnectionId connection, const LeaderProbe& probe) {
  if (probe.term >= context_.state.get_view().term) record_leader_message(connection, probe.health);
  send_probe_reply(connection, probe.term);
}

void LeaderGuard::send_probe_reply(ConnectionId connection, Epoch term) {
  const bool is_disk_stalled = context_.replica.get_sync_delay() > context_.get_timing().eviction_timeout / 2;
  LeaderProbeReply reply{context_.environment.id,
                         highest_epoch_,
                         (context_.get_time() - last_leader_time_).count(),
                         can_adopt(term) && !context_.session.is_stopping && !is_disk_stalled,
                         context_.state.get_view().term,
                         last_leader_connection_ != 0,
                         last_leader_health_};
  reply.catalog_version = context_.state.get_tables().get_catalog().get_version();
  context_.send(connection, reply);
}

bool LeaderGuard::handle_fence(ConnectionId connection, Fence fence) {
  const ServerEnvironment& environment = context_.environment;
  const auto& members = fence.view.members;
  if (fence.cluster_id != environment.config.cluster_id || fence.server != environment.id ||
      members.size() != environment.layout->get_parameters().position_count ||
      !context_.state.find_own_position(fence.view) ||
      std::any_of(members.begin(), members.end(),
                  [&](const Member& member) { return member.server >= environment.config.servers.size(); })) {
    return false;
  }
  if (fence.view.epoch <= highest_epoch_) {
    BATCHSTORE_PROBE("server.old_fence_refused");
    send_probe_reply(connection, fence.view.term);
    return true;
  }
  if (!fence.catalog.descends_from(context_.state.get_tables().get_catalog().get_version())) return false;
  highest_epoch_ = fence.view.epoch;
  record_leader_message(connection, LeaderHealth::kHealthy);
  const bool must_wait = !fence.has_fenced_majority && !can_adopt(fence.view.term);
  waiting_fence_.emplace(connection, std::move(fence));
  if (must_wait) {
    BATCHSTORE_PROBE("server.fence_waited_for_promise");
    timer_->set_deadline(promise_end_time_);
  } else {
    adopt_waiting_fence();
  }
  return true;
}

void LeaderGuard::adopt_waiting_fence() {
  timer_->cancel();
  const auto [connection, fence] = std::exchange(waiting_fence_, std::nullopt).value();
  context_.session.leader_connection = connection;
  on_fence_(fence);
}

bool LeaderGuard::accept_heartbeat(ConnectionId connection, const Heartbeat& heartbeat) {
  if (heartbeat.epoch >= highest_epoch_) record_leader_message(connection, heartbeat.health);
  if (waiting_fence_ || connection != context_.session.leader_connection ||
      heartbeat.epoch != context_.get_epoch()) {
    send_probe_reply(connection, 0);
    return false;
  }
  // An isolated leader would not receive the promise, but its successor would have to wait for it.
  if (heartbeat.health != LeaderHealth::kIsolated) {
    promise_end_time_ = context_.get_time() + context_.get_timing().lease_duration;
  }
  return true;
}

Duration LeaderGuard::get_remaining_promise() const {
  return std::max(promise_end_time_ - context_.get_time(), Duration{});
}

}  // namespace batchstore
