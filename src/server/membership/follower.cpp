#include "server/membership/follower.h"

#include <spdlog/spdlog.h>

#include "server/read/row_list.h"
#include "server/repair/digests.h"

namespace batchstore {
namespace {

// Returns whether `fence` changes the catalog entry of `table`, or the progress of a restore of its rows.
bool changes_table(const ReplicaState& state, const Fence& fence, TableId table) {
  const TableEntry* entry = state.get_tables().find_table(table);
  const auto spec = std::ranges::find(fence.catalog.tables, table, &TableSpec::id);
  if (entry == nullptr || spec == fence.catalog.tables.end() || spec->generation != entry->spec.generation)
    return true;
  const auto list_cuts = [&](const GroupView& view) {
    std::vector<RestoreCut> cuts = view.restore_cuts;
    std::erase_if(cuts, [&](const RestoreCut& cut) { return cut.table != spec->get_hash_id(); });
    return cuts;
  };
  return list_cuts(fence.view) != list_cuts(state.get_view());
}

}  // namespace

bool Follower::dispatch_frame(ConnectionId connection, Bytes frame) {
  switch (get_message_type(frame)) {
    case MessageType::kReadRequest:
      return reads_.handle_frame(connection, frame);
    case MessageType::kWriteRequest:
      return handle_write_frame(connection, frame);
    case MessageType::kImportRequest:
      return dispatch_message<ImportRequest>(
          frame, [&](auto& request) { imports_.handle_request(connection, request); });
    case MessageType::kRowListRequest:
      return dispatch_message<RowListRequest>(frame, [&](auto& request) {
        handle_row_list_request(context_, replica_.get_store(), repairs_, connection, request);
      });
    case MessageType::kMetadataRequest:
      return dispatch_message<MetadataRequest>(frame, [&](const MetadataRequest&) {
        context_.send(connection,
                      MetadataReply{context_.state.get_view(), context_.state.get_tables().get_catalog(),
                                    context_.state.get_complete_index(), context_.state.get_stable_index(),
                                    context_.state.get_log_stamp(), context_.state.get_applied_index()});
      });
    case MessageType::kLeaderProbe:
      return dispatch_message<LeaderProbe>(frame, [&](auto& probe) {
        // A spare gets no heartbeats, but needs the round clock for its hot copies.
        if (probe.stamp.term != 0)
          gate_.observe_heartbeat(probe.stamp.term, probe.stamp.send_time, probe.stamp.grant_end);
        monitor_.handle_probe(connection, probe);
      });
    case MessageType::kCopyLoad:
      return dispatch_message<CopyLoad>(
          frame, [&](auto& load) { return copies_.handle_load(connection, std::move(load)); });
    case MessageType::kFence:
      return dispatch_message<Fence>(frame, [&](auto& fence) { return handle_fence(connection, fence); });
    case MessageType::kCatalogNotice:
      return dispatch_message<CatalogNotice>(frame, [&](auto& notice) { handle_catalog_notice(notice); });
    case MessageType::kHeartbeat:
      return dispatch_message<Heartbeat>(frame,
                                         [&](auto& message) { handle_heartbeat(connection, message); });
    case MessageType::kTermProbe:
      return dispatch_message<TermProbe>(frame, [&](auto& probe) { handle_term_probe(connection, probe); });
    case MessageType::kPrepare:
      return dispatch_message<Prepare>(frame, [&](auto& prepare) {
        return prepare.forwardings.empty() ? receiver_.handle_prepare(connection, prepare)
                                           : replicator_.get_forwarder().handle_prepare(connection, prepare);
      });
    case MessageType::kDeltaRequest:
      return dispatch_message<DeltaRequest>(
          frame, [&](auto& request) { return receiver_.handle_delta_request(connection, request); });
    case MessageType::kCommitReply:
      return dispatch_message<CommitReply>(frame,
                                           [&](auto& reply) { replicator_.handle_commit_reply(reply); });
    case MessageType::kDigestRequest:
      return dispatch_message<DigestRequest>(frame, [&](auto& request) {
        return handle_digest_request(context_, replica_.get_store(), connection, request);
      });
    case MessageType::kTransferRequest:
      return dispatch_message<TransferRequest>(frame, [&](auto& request) {
        return transfer_source_.handle_request(connection, std::move(request));
      });
    case MessageType::kHistoryRequest:
      return dispatch_message<HistoryRequest>(
          frame, [&](auto& request) { history_query_.handle_request(connection, request); });
    default:
      return false;
  }
}

bool Follower::handle_write_frame(ConnectionId connection, Bytes frame) {
  RelayedWriteRequest message;
  Bytes fields = frame.subspan(1);
  if (!wire::consume_value(fields, message.request) ||
      (!fields.empty() && !wire::decode(fields, message.extension)))
    return false;
  if (ServerId primary = 0;
      wire::consume_value(message.extension, primary) && primary != context_.environment.id)
    return write_relay_.relay_request(connection, message.request, primary);
  primary_.handle_write(connection, message.request);
  return true;
}

bool Follower::dispatch_peer_reply(Position peer, Bytes frame) {
  return dispatch_message<PrepareReply>(
             frame, [&](auto& reply) { replicator_.handle_prepare_reply(peer, reply); }) ||
         dispatch_message<DeltaReply>(frame,
                                      [&](auto& reply) {
                                        fetcher_.handle_reply(peer, reply);
                                        return receiver_.log_fetched_deltas(reply.deltas);
                                      }) ||
         dispatch_message<HistoryReply>(frame,
                                        [&](auto& reply) { history_query_.handle_reply(peer, reply); }) ||
         dispatch_message<TransferReply>(frame,
                                         [&](auto& reply) { return transfers_.handle_reply(peer, reply); }) ||
         dispatch_message<DigestReply>(frame, [&](auto& reply) { comparison_.handle_reply(peer, reply); });
}

void Follower::handle_disconnect(ConnectionId connection) {
  imports_.handle_disconnect(connection);
  monitor_.handle_disconnect(connection);
}

bool Follower::is_valid_fence(const Fence& fence) const {
  const ServerEnvironment& environment = context_.environment;
  const auto is_known = [&](const Member& member) {
    return member.server < environment.config.servers.size();
  };
  return fence.cluster_id == environment.config.cluster_id &&
         fence.view.members.size() == environment.layout->get_parameters().position_count &&
         context_.state.find_own_position(fence.view) && std::ranges::all_of(fence.view.members, is_known);
}

bool Follower::handle_fence(ConnectionId connection, const Fence& fence) {
  if (!is_valid_fence(fence)) return false;
  const ReplicaState& state = context_.state;
  // A notice on a new connection can overtake the Fences of earlier views, and have a later catalog.
  const bool precedes_notice =
      fence.view.epoch <= notice_lineage_.epoch && !have_diverged(fence.view.get_lineage(), notice_lineage_);
  if (fence.view.epoch <= context_.get_epoch() || precedes_notice) {
    BATCHSTORE_PROBE("server.old_fence_refused");
    monitor_.send_probe_reply(connection);
    return true;
  }
  if (have_diverged(fence.view.get_lineage(), state.get_view().get_lineage())) return false;
  if (refuse_for_old_store(connection, fence)) return true;
  // A server that was out may have deleted a table in a discarded history. No catch-up restores a snapshot.
  if (!is_descendant(fence.catalog, state.get_tables().get_catalog(), context_.environment.config.own_pool)) {
    monitor_.refuse_catalog(fence.view.term);
    return false;
  }
  const Position position = *state.find_own_position(fence.view);
  const Member& member = fence.view.members[position];
  const bool begins_session = fence.new_sessions.contains(position);
  const bool keeps_session = !begins_session && member.is_active();
  const bool is_continuous = keeps_session && fence.view.restore_cuts == state.get_view().restore_cuts;
  if (!begins_session && connection != session_.get_leader_connection()) return false;
  if (member.state != state.get_member().state) {
    spdlog::info("epoch {}: position {} is {}", fence.view.epoch, position, get_state_name(member.state));
  }
  monitor_.record_leader_message(connection, {.term = fence.view.term, .health = LeaderHealth::kHealthy});
  session_.apply_fence(connection, fence.view.epoch, member.joined_epoch != state.get_member().joined_epoch);

  const bool keeps_comparison =
      is_continuous && fence.catalog.generation == state.get_tables().get_catalog().generation;
  const auto is_interrupted = [&](TableId table) {
    return !keeps_session || changes_table(state, fence, table);
  };
  repairer_.cancel_batches(is_interrupted);
  transfers_.cancel_transfers(is_interrupted);
  const bool has_new_catalog = fence.catalog.generation != state.get_tables().get_catalog().generation;
  replica_.adopt_view(fence.view, fence.catalog);
  if (has_new_catalog) repairer_.request_lost_symbols();
  if (!keeps_comparison) catch_up_.start_epoch();
  links_.close_outdated_links();
  replicator_.start_epoch(is_continuous);
  history_query_.start_epoch();
  primary_.start_epoch(is_continuous);
  if (begins_session) {
    fetcher_.clear_attempts();
    FenceReply report = make_report(fence.has_closed_rows);
    if (replica_.get_store().lacks_log_space()) {
      // Their rows would stay closed until this server has space for the roll-forward.
      const absl::btree_set<DeltaId> refused = receiver_.refuse_unsynced_prepares();
      std::erase_if(report.deltas, [&](const DeltaReport& delta) {
        return !delta.is_committed && refused.contains({delta.row, delta.version});
      });
    }
    context_.send(connection, report);
  }
  // A dropped source of a restore would otherwise keep its space, which the server may need for its return.
  if (member.state == MemberState::kOut && state.keeps_dropped_snapshot()) leave_group(fence.catalog);
  return true;
}

bool Follower::refuse_for_old_store(ConnectionId connection, const Fence& fence) {
  const ReplicaState& state = context_.state;
  const GroupView& view = fence.view;
  const Position position = *state.find_own_position(view);
  const Member& member = view.members[position];
  const bool is_rebuilt = member.state == MemberState::kCatchingUp;
  // The adoption has not checked the store of a server that it left out.
  const bool has_missed_adoption = view.history_id != state.get_view().history_id &&
                                   state.get_complete_index() != 0 &&
                                   member.joined_epoch > context_.get_epoch();
  const bool is_old =
      has_missed_adoption || (!session_.has_checked_disk() &&
                              is_old_store(member, state.get_complete_index(), state.get_log_stamp()));
  if (is_old && std::exchange(refused_history_id_, view.history_id) != view.history_id)
    spdlog::warn("epoch {}: the store lacks changes that this server has made durable", view.epoch);
  if (refused_history_id_ != view.history_id) return false;
  if (is_rebuilt) {
    BATCHSTORE_PROBE("server.old_store_moved_aside");
    on_old_store_();
    return true;
  }
  BATCHSTORE_PROBE("server.old_store_refused_fence");
  refused_connection_ = connection;
  if (!fence.new_sessions.contains(position)) return true;
  FenceReply report = make_report(/*includes_deltas=*/false);
  report.epoch = view.epoch;
  report.has_old_store = true;
  context_.send(connection, report);
  return true;
}

void Follower::handle_catalog_notice(const CatalogNotice& notice) {
  const Catalog& catalog = context_.state.get_tables().get_catalog();
  if (context_.get_epoch() == 0 || notice.lineage.epoch < context_.get_epoch() ||
      (notice.catalog.generation <= catalog.generation && !context_.state.keeps_dropped_snapshot()) ||
      !is_descendant(notice.catalog, catalog, context_.environment.config.own_pool)) {
    return;
  }
  BATCHSTORE_PROBE("server.catalog_adopted_while_out");
  notice_lineage_ = notice.lineage;
  leave_group(notice.catalog);
}

void Follower::leave_group(const Catalog& catalog) {
  session_.leave_group();
  repairer_.cancel_batches([](TableId) { return true; });
  transfers_.cancel_transfers([](TableId) { return true; });
  replica_.adopt_catalog(catalog);
  repairer_.request_lost_symbols();
  catch_up_.start_epoch();
  replicator_.start_epoch(/*is_continuous=*/false);
  history_query_.start_epoch();
  primary_.start_epoch(/*is_continuous=*/false);
}

FenceReply Follower::make_report(bool includes_deltas) const {
  const ReplicaState& state = context_.state;
  FenceReply report{
      .epoch = context_.get_epoch(),
      .complete_index = state.get_complete_index(),
      .caught_up_epoch = state.get_caught_up_epoch(),
      .is_restarted = session_.is_restarted(),
      .stable_index = state.get_stable_index(),
      .has_reverted_store = session_.is_restarted() && replica_.get_store().had_pending_replacement()};
  for (const Member& member : state.get_view().members)
    report.required_indexes.push_back(member.required_index);
  if (!includes_deltas) return report;
  state.get_ledger().visit_all_deltas([&](const RowKey& row, const Delta& delta) {
    if (delta.is_stable() || (delta.is_pending() && delta.bytes.empty())) return;
    if (delta.is_pending() && get_stamp_epoch(delta.version) < state.get_view().get_final_epoch(row.table))
      return;
    report.deltas.push_back({.row = row,
                             .base_version = delta.base_version,
                             .version = delta.version,
                             .prepare_epoch = delta.prepare_epoch,
                             .is_committed = !delta.is_pending(),
                             .has_bytes = !delta.bytes.empty(),
                             .anchor_table = delta.anchor_table});
  });
  return report;
}

void Follower::handle_term_probe(ConnectionId connection, const TermProbe& probe) {
  if (connection == session_.get_leader_connection() && probe.term == context_.state.get_view().term) {
    send_term_probe(context_.environment.network, connection, probe);
  } else {
    monitor_.send_probe_reply(connection);
  }
}

void Follower::handle_heartbeat(ConnectionId connection, const Heartbeat& heartbeat) {
  if (connection != session_.get_leader_connection() || heartbeat.epoch != context_.get_epoch()) {
    // A successor would be refused too.
    if (connection == refused_connection_) monitor_.record_leader_message(connection, heartbeat.stamp);
    return monitor_.send_probe_reply(connection, heartbeat.stamp.send_time);
  }
  if (!session_.accept_heartbeat(heartbeat.number)) return;
  monitor_.record_leader_message(connection, heartbeat.stamp);
  if (gate_.observe_heartbeat(context_.state.get_view().term, heartbeat.stamp.send_time,
                              heartbeat.stamp.grant_end)) {
    gate_.add_maintenance_rounds(heartbeat.rounds.idle, heartbeat.rounds.reserved);
  }
  if (heartbeat.log.commit_index != 0) follow_log(heartbeat);
  if (heartbeat.should_probe_peers) prober_.probe_all_peers();

  const HeartbeatReply reply = make_heartbeat_reply(heartbeat);
  if (!heartbeat.is_datagram || reply.needs_stream ||
      !try_send_control_datagram(context_.environment.network, connection, reply)) {
    context_.send(connection, reply);
  }
}

HeartbeatReply Follower::make_heartbeat_reply(const Heartbeat& heartbeat) {
  const uint64_t byte_limit = context_.environment.config.limits.retained_delta_bytes;
  HeartbeatReply reply{
      .epoch = heartbeat.epoch,
      .number = heartbeat.number,
      .request_time = heartbeat.stamp.send_time,
      .probe_sequence = heartbeat.probe_sequence,
      .needs_stream = replicator_.awaits_commit_reply(),
      .progress = {.is_serving = session_.is_serving(),
                   .needs_new_epoch = primary_.needs_new_epoch(),
                   .is_full = context_.state.get_ledger().get_retained_bytes() >= byte_limit ||
                              replica_.needs_write_pause(),
                   .lacks_symbols = replica_.lacks_durable_table() || catch_up_.has_unfinished_repairs() ||
                                    snapshots_.lacks_restore_source(),
                   .durable_index = session_.is_following() ? replica_.get_durable_index() : CommitIndex{},
                   .durable_stamp = session_.has_checked_disk() ? replica_.get_durable_stamp() : LogStamp{},
                   .caught_up_epoch = catch_up_.get_durable_epoch(),
                   .disk_state = replica_.get_disk_state()},
      .health = {.is_stopping = monitor_.is_stopping(),
                 .sync_delay = replica_.get_sync_delay(),
                 .fetch_delay = fetcher_.get_delay(),
                 .read_delay = replica_.get_store().measure_stalls().read_age,
                 .prepare_delay = replicator_.get_prepare_delay(),
                 .stalled_holders = replicator_.get_stalled_holders(),
                 .unreachable_peers = prober_.list_unreachable_peers()},
      .rounds = {.idle_round_demand = gate_.get_idle_round_demand(),
                 .reserved_round_demand = gate_.get_reserved_round_demand(folds_.count_overdue_folds()),
                 .queue_lag = gate_.count_lag_rounds(),
                 .newest_read_round = gate_.get_newest_read_round()}};
  reply.is_idle = context_.state.get_member().state == MemberState::kInSync && !replicator_.has_units() &&
                  !reply.progress.lacks_symbols && !reply.health.is_stopping &&
                  reply.health.sync_delay == Duration{} &&
                  context_.state.get_ledger().get_retained_bytes() == 0 &&
                  context_.state.get_unfinished_restores().empty() && !gate_.lacks_spare_rounds();
  return reply;
}

void Follower::follow_log(const Heartbeat& heartbeat) {
  ReplicaState& state = replica_.get_state();
  const LogUpdate& log = heartbeat.log;
  ProgressRecord progress{.applied_index = log.commit_index,
                          .stable_index = log.stable_index,
                          .aborted_epoch = FollowerState::get_aborted_epoch(heartbeat)};
  progress.commits.reserve(log.commits.size());
  for (const CommitEntry& entry : log.commits) {
    if (!state.get_tables().get_holders(entry.row).empty()) progress.add_commit(entry);
  }
  replica_.log_progress(progress);
  session_.apply_heartbeat(heartbeat, state.get_member().state);
  check_invariants();
  replicator_.follow_leader(log.settled_epoch);
  // While some rows are closed, this is not logged: a replay brings the deltas back until the next heartbeat.
  state.get_ledger().erase_aborted_deltas(
      log.settled_epoch, [&](const RowKey& row) { return session_.is_row_open(state.get_tables(), row); });
  fetcher_.schedule_requests();
  links_.open_next_links(log.readable);
  primary_.resume_blocked_rows();
  folds_.start_folds();
  snapshots_.continue_restore();
  repairer_.start_batches();
  catch_up_.advance_scan();
  scrubber_.update_schedule();
}

void Follower::check_invariants() const {
  const ReplicaState& state = context_.state;
  const Member& member = state.get_member();
  BATCHSTORE_CHECK(member.is_active() && get_stamp_epoch(state.get_applied_index()) == context_.get_epoch());
  BATCHSTORE_CHECK(std::max(state.get_stable_index(), replica_.get_durable_index()) <=
                   state.get_applied_index());
  if (member.state != MemberState::kInSync) return;
  BATCHSTORE_CHECK(state.get_caught_up_epoch() == member.joined_epoch);  // I6.
  if (!is_active_since(member, state.get_stable_index())) return;
  BATCHSTORE_CHECK(state.get_complete_index() >= state.get_stable_index());  // I2.
}

ServerStatus Follower::get_status() const {
  ServerStatus status = status_;
  status.epoch = context_.get_epoch();
  status.is_serving = session_.is_serving();
  status.queued_reads = gate_.get_queued_read_count();
  status.retained_delta_bytes = context_.state.get_ledger().get_retained_bytes();
  status.symbol_count = replica_.get_store().get_symbol_count();
  const StoreSpace space = replica_.get_store().get_space();
  status.disk_capacity_bytes = space.capacity_bytes;
  status.disk_writable_bytes = space.writable_bytes;
  status.disk_state = replica_.get_disk_state();
  status.missing_symbols = repairer_.list_missing_symbols();
  catch_up_.fill_status(status);
  return status;
}

}  // namespace batchstore
