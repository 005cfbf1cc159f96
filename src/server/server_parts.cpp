#include "server/server_parts.h"

#include <spdlog/spdlog.h>

#include "server/digests.h"

namespace batchstore {

bool ServerParts::dispatch_frame(ConnectionId connection, Bytes frame) {
  switch (get_message_type(frame)) {
    case MessageType::kReadRequest:
      return reads_.handle_frame(connection, frame);
    case MessageType::kWriteRequest:
      return dispatch_message<WriteRequest>(frame,
                                            [&](auto& write) { primary_.handle_write(connection, write); });
    case MessageType::kImportRequest:
      return dispatch_message<ImportRequest>(
          frame, [&](auto& request) { imports_.handle_request(connection, request); });
    case MessageType::kStatusRequest:
      return dispatch_message<StatusRequest>(frame, [&](auto&) { context_.send(connection, get_status()); });
    case MessageType::kMetadataRequest:
      return dispatch_message<MetadataRequest>(frame, [&](const MetadataRequest&) {
        context_.send(connection,
                      MetadataReply{context_.state.get_view(), context_.state.get_tables().get_catalog()});
      });
    case MessageType::kLeaderProbe:
      return dispatch_message<LeaderProbe>(frame,
                                           [&](auto& probe) { guard_.handle_probe(connection, probe); });
    case MessageType::kFence:
      return dispatch_message<Fence>(
          frame, [&](auto& fence) { return guard_.handle_fence(connection, std::move(fence)); });
    case MessageType::kHeartbeat:
      return dispatch_message<Heartbeat>(frame, [&](auto& heartbeat) {
        if (guard_.accept_heartbeat(connection, heartbeat)) handle_heartbeat(heartbeat);
      });
    case MessageType::kLeaseRelease:
      return dispatch_message<LeaseRelease>(frame, [&](auto&) { guard_.handle_release(connection); });
    case MessageType::kPrepare:
      return dispatch_message<Prepare>(
          frame, [&](auto& prepare) { return replicator_.handle_prepare(connection, prepare); });
    case MessageType::kCommitReply:
      return dispatch_message<CommitReply>(frame,
                                           [&](auto& reply) { replicator_.handle_commit_reply(reply); });
    case MessageType::kDigestRequest:
      return dispatch_message<DigestRequest>(
          frame, [&](auto& request) { return handle_digest_request(context_, connection, request); });
    case MessageType::kHistoryRequest:
      return dispatch_message<HistoryRequest>(
          frame, [&](auto& request) { history_lookup_.handle_request(connection, request); });
    default:
      const std::optional<Position> peer = links_.find_position(connection);
      return peer && dispatch_peer_reply(*peer, frame);
  }
}

bool ServerParts::dispatch_peer_reply(Position peer, Bytes frame) {
  return dispatch_message<PrepareReply>(
             frame, [&](auto& reply) { replicator_.handle_prepare_reply(peer, reply); }) ||
         dispatch_message<HistoryReply>(frame,
                                        [&](auto& reply) { history_lookup_.handle_reply(peer, reply); }) ||
         dispatch_message<DigestReply>(frame, [&](auto& reply) { comparison_.handle_reply(peer, reply); });
}

void ServerParts::handle_disconnect(ConnectionId connection) {
  imports_.handle_disconnect(connection);
  guard_.handle_disconnect(connection);
  if (const std::optional<Position> peer = links_.find_position(connection)) {
    links_.close_link(*peer);
    replicator_.handle_disconnect(*peer);
  }
}

void ServerParts::adopt_fence(const Fence& fence) {
  ReplicaState& state = context_.state;
  const Member previous = state.get_member();
  session_.is_fenced = true;
  session_.is_resolved = false;
  session_.accepts_writes = false;
  repairer_.cancel_batches();
  context_.replica.adopt_view(fence.view, fence.catalog);
  // An evicted server may finish the reads that were planned before, since it has their snapshots.
  if (state.get_member().joined_epoch != previous.joined_epoch) session_.is_serving = false;
  if (state.get_member().state != previous.state) {
    spdlog::info("epoch {}: position {} is {}", fence.view.epoch, state.get_position(),
                 get_state_name(state.get_member().state));
  }
  links_.close_outdated_links();
  replicator_.start_epoch();
  history_lookup_.start_epoch();
  primary_.start_epoch();
  catch_up_.start_epoch();

  FenceReply reply{fence.view.epoch, state.get_applied_index(), state.get_stable_index(),
                   state.get_caught_up_epoch()};
  reply.lacks_table = context_.lacks_durable_table();
  // Every recovery would commit these, so the leader need not hold their rows back for a roll-forward.
  const auto replicated_deltas = replicator_.take_replicated_deltas();
  state.get_ledger().visit_all_deltas([&](const RowKey& row, const Delta& delta) {
    if (delta.is_stable) return;
    const auto replicated = replicated_deltas.find(row);
    const bool is_replicated = replicated != replicated_deltas.end() && replicated->second == delta.version;
    if (is_replicated) BATCHSTORE_PROBE("recovery.replicated_delta_committed");
    reply.deltas.push_back({row, delta.base_version, delta.version, delta.prepare_epoch,
                            delta.is_committed || is_replicated, delta.index});
  });
  context_.send(session_.leader_connection, reply);
}

void ServerParts::handle_heartbeat(const Heartbeat& heartbeat) {
  gate_.observe_heartbeat(context_.state.get_view().term, Duration(heartbeat.leader_nanoseconds));
  gate_.add_maintenance_rounds(heartbeat.idle_rounds, heartbeat.reserved_rounds);
  if (heartbeat.is_resolved) follow_leader(heartbeat);
  if (heartbeat.should_probe_peers) prober_.probe_all_peers();
  const uint64_t byte_limit = context_.environment.config.limits.retained_delta_bytes;
  context_.send(session_.leader_connection,
                HeartbeatReply{
                    .epoch = heartbeat.epoch,
                    .leader_nanoseconds = heartbeat.leader_nanoseconds,
                    .promise_nanoseconds = guard_.get_remaining_promise().count(),
                    .is_serving = session_.is_serving && session_.is_resolved,
                    .is_stopping = session_.is_stopping,
                    .needs_new_epoch = primary_.needs_new_epoch() || replicator_.needs_new_epoch(),
                    .is_full = context_.state.get_ledger().get_retained_bytes() >= byte_limit ||
                               context_.replica.needs_write_pause(),
                    .durable_index = context_.replica.get_durable_index(),
                    .caught_up_epoch = catch_up_.get_durable_epoch(),
                    .sync_delay_nanoseconds = context_.replica.get_sync_delay().count(),
                    .stalled_holders = replicator_.get_stalled_holders(),
                    .idle_round_demand = gate_.get_idle_round_demand(),
                    .reserved_round_demand = gate_.get_reserved_round_demand(folds_.count_overdue_folds()),
                    .queue_lag = gate_.count_lag_rounds(),
                    .newest_read_round = gate_.get_newest_read_round(),
                    .lacks_table = context_.lacks_durable_table(),
                    .unreachable_peers = prober_.list_unreachable_peers(),
                    .durable_stable_index = context_.replica.get_durable_stable_index(),
                    .disk_state = context_.replica.get_disk_state(),
                });
}

void ServerParts::follow_leader(const Heartbeat& heartbeat) {
  context_.replica.log_progress({heartbeat.commits, heartbeat.commit_index, heartbeat.stable_index});
  session_.is_resolved = true;
  // A process that has been serving cannot have lost a write since, whatever a new leader knows.
  session_.is_serving = context_.state.get_member().state == MemberState::kInSync &&
                        (session_.is_serving || heartbeat.may_start_serving);
  session_.accepts_writes = heartbeat.accepts_writes;
  session_.readable = heartbeat.readable;
  for (const RowKey& row : heartbeat.roll_forwards) replicator_.roll_forward(row);
  for (const StripeKey stripe : context_.state.get_ledger().take_damaged_stripes()) {
    repairer_.request_repair(stripe);
  }
  links_.open_next_links(session_.readable);
  primary_.start_batches();
  folds_.confirm_stable_index(heartbeat.durable_stable_index);
  folds_.start_folds();
  repairer_.start_batches();
  catch_up_.advance_scan();
}

ServerStatus ServerParts::get_status() const {
  ServerStatus status = status_;
  status.epoch = context_.get_epoch();
  status.is_serving = session_.is_serving;
  status.queued_reads = gate_.get_queued_read_count();
  status.retained_delta_bytes = context_.state.get_ledger().get_retained_bytes();
  status.symbol_count = context_.replica.get_store().get_symbol_count();
  status.pending_repairs = repairer_.get_pending_count();
  status.unscanned_buckets = catch_up_.count_unscanned_buckets();
  return status;
}

}  // namespace batchstore
