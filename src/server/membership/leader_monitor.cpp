#include "server/membership/leader_monitor.h"

#include <spdlog/spdlog.h>

namespace batchstore {

void LeaderMonitor::record_leader_message(ConnectionId connection, const LeaderStamp& stamp) {
  if (stamp.health == LeaderHealth::kIsolated) return;
  const Duration usual_timeout = environment_.config.timing.get_takeover_timeout();
  const Duration now = environment_.runtime.get_time();
  const bool was_overdue =
      leader_stamp_.takeover.is_short(usual_timeout) && now - leader_time_ >= leader_stamp_.takeover.timeout;
  leader_time_ = now;
  leader_connection_ = connection;
  leader_stamp_ = stamp;
  has_leader_closed_ = false;
  stamp.takeover.is_short(usual_timeout) ? silence_timer_->set_deadline(leader_time_ + stamp.takeover.timeout)
                                         : silence_timer_->cancel();
  if (was_overdue) notify_standbys();
}

void LeaderMonitor::handle_probe(ConnectionId connection, const LeaderProbe& probe) {
  environment_.network.prioritize_connection(connection);
  if (probe.stamp.term == 0) standby_connections_.insert(connection);
  if (probe.stamp.term >= replica_.get_state().get_view().term)
    record_leader_message(connection, probe.stamp);
  send_probe_reply(connection, probe.stamp.send_time, probe.padding);
}

void LeaderMonitor::send_probe_reply(ConnectionId connection, Duration request_time, std::string padding) {
  const ReplicaState& state = replica_.get_state();
  const std::vector<Branch>& branches = state.get_view().branches;
  const Epoch branch_epoch = branches.empty() ? 0 : branches.back().first_epoch;
  if (std::exchange(branch_epoch_, branch_epoch) != branch_epoch) answered_connections_.clear();
  const bool is_first_reply = answered_connections_.insert(connection).second;
  const bool has_refused_catalog = refused_term_ == leader_stamp_.term;
  const bool is_disk_stalled = replica_.get_sync_delay() > environment_.config.timing.lag_timeout;
  send_message(environment_.network, connection,
               LeaderProbeReply{
                   .server = environment_.id,
                   .request_time = request_time,
                   .epoch = state.get_view().epoch,
                   .term = state.get_view().term,
                   .is_ready = !is_stopping_ && !is_disk_stalled && !has_refused_catalog,
                   .leader_silence = environment_.runtime.get_time() - leader_time_,
                   .leader_stamp = leader_stamp_,
                   .has_leader_closed = has_leader_closed_,
                   .disk_state = replica_.get_disk_state(),
                   .catalog_version = state.get_tables().get_catalog().get_version(),
                   .lineage = is_first_reply ? state.get_view().get_lineage() : Lineage{},
                   .history_id = state.get_view().history_id,
                   .log_stamp = state.get_log_stamp(),
                   .durable_stamp = session_.has_checked_disk() ? replica_.get_durable_stamp() : LogStamp{},
                   .keeps_dropped_snapshot = state.keeps_dropped_snapshot(),
                   .has_refused_catalog = has_refused_catalog,
                   .padding = std::move(padding)});
}

void LeaderMonitor::refuse_catalog(Epoch term) {
  if (std::exchange(refused_term_, term) == term) return;
  spdlog::error("the catalog of term {} does not descend from this server's; {}", term, kDivergenceAdvice);
}

void LeaderMonitor::handle_disconnect(ConnectionId connection) {
  standby_connections_.erase(connection);
  answered_connections_.erase(connection);
  if (connection != leader_connection_) return;
  has_leader_closed_ = true;
  notify_standbys();
}

void LeaderMonitor::notify_standbys() {
  for (const ConnectionId standby : standby_connections_) send_probe_reply(standby);
}

}  // namespace batchstore
