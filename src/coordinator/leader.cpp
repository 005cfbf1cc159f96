#include "coordinator/leader.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace batchstore {
namespace {

constexpr uint64_t kTicksPerCatalogRefresh = 4;
constexpr uint64_t kTicksPerViewCheck = 100;
constexpr Position kUnskippedPositionCount = 5;

}  // namespace

Leader::Leader(const CoordinatorContext& context, const ViewProposal& first_view, int64_t revision,
               Timer& on_deposed)
    : context_(context),
      on_deposed_(on_deposed),
      slice_timer_(context.environment.runtime.create_timer([this] { run_slice(); })),
      event_timer_(context.environment.runtime.create_timer([this] { apply_events(); })),
      group_(context.environment.layout, context.environment.config, first_view.view, context.get_time()),
      writer_(context, first_view.view, revision, *event_timer_),
      slice_count_(count_heartbeat_slices(context.links.get_servers().size())),
      slice_time_(context.get_time()),
      takeover_timeout_(context.get_timing(), first_view.backoff_level, context.get_time()) {
  spdlog::info("leading group {} in term {}", context.get_group(), first_view.view.term);
  context.environment.log_stamps.set_leader_id(first_view.view.leader_id);
  group_.previous_leader_id = first_view.previous_leader_id;
  install_view(first_view);
  send_heartbeats(group_.active | group_.unreachable);
  slice_timer_->set_deadline(slice_time_);
}

void Leader::step_down() {
  BATCHSTORE_PROBE("leader.deposed");
  spdlog::info("term {} is over", group_.view.term);
  group_.phase = LeaderPhase::kDeposed;
  slice_timer_->cancel();
  witnesses_.close_links();
  dispatcher_.end_sessions();
  confirmer_.release_requests();
  on_deposed_.set_deadline({});
}

WitnessLinks::Handlers Leader::make_witness_handlers() {
  return {.on_fence_accepted =
              [this](WitnessIndex witness) {
                group_.quorum.record_witness_fence(witness);
                group_.quorum.begin_witness_session(witness, confirmer_.get_next_sequence());
                event_timer_->set_deadline({});
              },
          .on_probe_reply =
              [this](WitnessIndex witness, uint64_t sequence) {
                group_.quorum.record_witness_reply(witness, sequence);
                confirmer_.release_requests();
              },
          .on_link_closed = [this](WitnessIndex witness) { group_.quorum.end_witness_session(witness); }};
}

bool Leader::awaits_witnesses() const {
  return group_.quorum.has_fenced_positions() && !group_.quorum.has_deposed_predecessor() &&
         context_.get_time() - group_.start_time > context_.get_timing().get_blocking_timeout();
}

void Leader::run_slice() {
  const Duration now = context_.get_time();
  if (handover_deadline_ && now >= *handover_deadline_) return step_down();
  const Duration interval = context_.get_timing().heartbeat_interval;
  takeover_timeout_.record_pause(now - slice_time_);
  if (now - slice_time_ > interval) {
    context_.links.discount_pause(now - slice_time_);
    slice_time_ = now;
  }
  // Where most heartbeats are skipped, several slices share a wake-up.
  const uint64_t stride = schedule_.get_stride(now);
  const uint64_t tick = slice_index_ / slice_count_;
  const size_t first_slice = slice_index_ % slice_count_;
  const size_t end_slice = std::min(first_slice + stride, slice_count_);
  slice_index_ += end_slice - first_slice;
  slice_time_ += interval * (end_slice - first_slice) / slice_count_;
  slice_timer_->set_deadline(slice_time_);

  if (first_slice == 0) run_tick(tick);
  const std::vector<ServerId>& servers = context_.links.get_servers();
  for (size_t slice = first_slice; slice < end_slice; ++slice) {
    for (size_t index = slice; index < servers.size() && !is_deposed(); index += slice_count_) {
      if ((tick + index) % stride == 0 || !can_skip_heartbeat(servers[index])) contact_server(servers[index]);
    }
  }
}

// Each step uses the results of the earlier ones.
void Leader::run_tick(uint64_t tick) {
  takeover_timeout_.decay_pauses();
  monitor_.update_failed_members();
  group_.lagging = monitor_.get_lagging();
  group_.advance_watermarks(context_.get_time());
  commits_.reset_volume();
  apply_events();
  if (is_deposed()) return;
  witnesses_.check_links(confirmer_.take_sequence());
  group_.check_invariants();
  plans_.observe_group();
  token_meter_.record_total(context_.get_time(), context_.status.granted_tokens,
                            uint64_t{group_.config.read_budget} * (group_.readable - group_.slow).size());
  health_ = compute_health();
  if (is_group_busy()) schedule_.record_activity(context_.get_time());
  if (health_ == LeaderHealth::kBlocked) {
    full_disks_ = monitor_.find_full_members();
    do_full_disks_await_eviction_ =
        !full_disks_.empty() && !monitor_.make_membership_input().full_outliers.empty();
  }
  propose_view();

  for (const uint64_t creation_id : snapshot_reaper_.list_abandoned_snapshots(
           context_.catalog.get_catalog(), group_.view, context_.get_time())) {
    spdlog::warn("abandoning a snapshot that a takeover interrupted, or that a group has not cut in time");
    context_.catalog.submit_command(AbandonOperation{creation_id});
  }
  if (tick % (kTicksPerCatalogRefresh * schedule_.get_stride(context_.get_time())) == 0)
    context_.catalog.refresh_if_idle();
  if ((tick + 1) % kTicksPerViewCheck == 0 || writer_.get_phase() == ViewWriter::Phase::kInDoubt) {
    writer_.check_stored_view();
  }
}

bool Leader::is_group_busy() const {
  const auto is_busy = [&](const Member& member, const MemberSession& session) {
    return session.connection != 0 &&
           (!session.reply.is_idle ||
            context_.links.get_link(member.server).get_silence(context_.get_time()) >
                context_.get_timing().heartbeat_interval);
  };
  for (Position position = 0; position < group_.sessions.size(); ++position) {
    if (is_busy(group_.view.members[position], group_.sessions[position])) return true;
  }
  return health_ != LeaderHealth::kHealthy || group_.phase != LeaderPhase::kOpen ||
         writer_.get_phase() != ViewWriter::Phase::kIdle || !group_.unsettled_epochs.empty() ||
         group_.commits.get_unstable_count() != 0 || !(group_.lagging | group_.slow).empty();
}

void Leader::apply_events() {
  if (is_deposed()) return;
  if (writer_.get_phase() == ViewWriter::Phase::kDeposed) return step_down();
  const bool has_new_view = writer_.get_phase() == ViewWriter::Phase::kStored;
  if (has_new_view) install_view(writer_.take_proposal());
  if (group_.quorum.has_fenced_positions()) witnesses_.begin_fencing();
  const LeaderPhase previous_phase = group_.phase;
  const PositionSet outdated_members = group_.advance_recovery(context_.get_time());
  if (group_.phase != previous_phase) {
    spdlog::info(
        "term {} is open after {} ms, with {} members, {} undecided rows and {} uncovered sets of holders",
        group_.view.term, (context_.get_time() - group_.start_time) / std::chrono::milliseconds(1),
        group_.joined.size(), group_.recovery.get_roll_forwards().size(),
        group_.recovery.get_uncovered_classes().size());
  }
  // A successor would have to roll the writes in progress forward before it serves their rows.
  accepts_writes_ = group_.accepts_writes() && !handover_deadline_;
  update_readable_positions();
  send_heartbeats(has_new_view ? group_.active | group_.unreachable : outdated_members);
  commits_.retry_deferred_units(group_);
  confirmer_.release_requests();
  dispatcher_.resume_planning();
  // Waiting for a tick would lengthen the write pause of a snapshot or restore.
  const Catalog& catalog = context_.catalog.get_catalog();
  if (catalog.generation != group_.tables.get_catalog().generation &&
      list_paused_tables(catalog, group_.view, group_.tables.get_pool()) != group_.paused_tables)
    propose_view();
}

LeaderHealth Leader::compute_health() const {
  if (!monitor_.hears_majority(context_.get_timing().get_blocking_timeout())) return LeaderHealth::kIsolated;
  if (handover_deadline_) return LeaderHealth::kStopping;
  const bool is_blocked = context_.catalog.is_store_unavailable() || awaits_witnesses() ||
                          writer_.get_blocked_duration() > context_.get_timing().get_blocking_timeout();
  return is_blocked ? LeaderHealth::kBlocked : LeaderHealth::kHealthy;
}

void Leader::update_readable_positions() {
  group_.responsive = monitor_.find_responsive_members();
  group_.set_readable_positions(monitor_.find_readable_members(), monitor_.find_slow_members());
  plans_.read_log();
}

bool Leader::needs_new_epoch() const {
  for (const Position position : group_.active | group_.unreachable) {
    const Member& member = group_.view.members[position];
    const MemberSession& session = group_.sessions[position];
    const bool awaits_session = session.connection == 0 && context_.links.get_link(member.server).has_replied;
    const bool has_new_disk =
        member.accepts_empty_disk() && group_.recovery.get_required_index(position) != 0;
    if (awaits_session || has_new_disk || session.reply.progress.needs_new_epoch) return true;
  }
  return writer_.has_lost_view() || group_.recovery.has_lost_deltas(group_.view, group_.tables) ||
         group_.recovery.has_uncounted_holders() ||
         context_.catalog.get_catalog().generation != group_.tables.get_catalog().generation ||
         static_cast<uint32_t>(group_.commits.get_commit_index()) >= kCounterRenewalThreshold;
}

void Leader::propose_view() {
  // A leader that has lost its input must notice that before any member's timeout expires.
  const Timing& timing = context_.get_timing();
  if (!monitor_.hears_majority(std::min(timing.lag_timeout, timing.eviction_timeout)) ||
      writer_.get_phase() != ViewWriter::Phase::kIdle)
    return;
  MembershipInput input = monitor_.make_membership_input();
  input.min_epoch = get_min_epoch(context_.catalog.get_catalog(), group_.config.own_pool);
  GroupView view = policy_.choose_view(input);
  full_disks_ = monitor_.find_full_members() & view.get_active_positions();
  do_full_disks_await_eviction_ = false;
  group_.recovery.set_full_disks(full_disks_);
  update_cuts(context_.catalog.get_catalog(), group_.get_cut_conditions(context_.get_group(), view), view);
  const auto tie_choices = [](const GroupView& other) {
    return std::tie(other.members, other.drained, other.skip_limit, other.witness_count,
                    other.server_witnesses, other.snapshot_cuts, other.restore_cuts, other.opened_revision);
  };
  if (tie_choices(view) == tie_choices(group_.view) && !needs_new_epoch()) return;
  for (Position position = 0; position < view.members.size(); ++position) {
    view.members[position].required_index = group_.recovery.get_required_index(position);
  }
  group_.begin_view_write(view);
  writer_.write_view(std::move(view));
}

void Leader::install_view(const ViewProposal& proposal) {
  const GroupView& view = proposal.view;
  std::vector<ConnectionId> connections = proposal.connections;
  PositionSet
      recipients;  // A member that has just been evicted is told too, so that it redirects its writers.
  for (Position position = 0; position < view.members.size(); ++position) {
    const Member& member = view.members[position];
    const Member& previous = group_.view.members[position];
    if (find_session(member.server) == position) recipients.insert(position);
    if (connections[position] != context_.links.get_link(member.server).connection) connections[position] = 0;
    if (member.is_lagging && !previous.is_lagging) {
      spdlog::info("epoch {}: {} is lagging", view.epoch, group_.config.servers[member.server].name);
    }
    if (member.state == previous.state && member.joined_epoch == previous.joined_epoch) continue;
    const bool has_old_disk = group_.recovery.get_disk_check(position) == DiskCheck::kOld;
    spdlog::info("epoch {}: {} at position {} is {}{}", view.epoch, group_.config.servers[member.server].name,
                 position, get_state_name(member.state),
                 has_old_disk ? "; it has an empty or outdated disk" : "");
    if (member.state == MemberState::kOut) ++context_.status.evictions;
  }
  if (view.witness_count != group_.view.witness_count)
    spdlog::info("epoch {}: {} witnesses confirm the term", view.epoch, view.witness_count);
  ++context_.status.view_changes;
  const PositionSet new_sessions =
      group_.install_view(view, proposal.catalog, connections, context_.get_time());
  plans_.read_log();  // The calendar follows the view before any round is granted.
  positions_.clear();
  for (const Position position : group_.active | group_.unreachable)
    positions_[view.members[position].server] = position;

  const Buffer fence =
      wire::encode(Fence::kType, Fence{.cluster_id = group_.config.cluster_id,
                                       .view = view,
                                       .catalog = proposal.catalog,
                                       .new_sessions = new_sessions,
                                       .has_closed_rows = group_.recovery.has_closed_rows()});
  for (const Position position : recipients | new_sessions) {
    const ConnectionId connection = context_.links.get_link(view.members[position].server).connection;
    std::ranges::copy(fence, context_.environment.network.append_frame(connection, fence.size()));
  }
}

std::optional<ProgressReply> Leader::get_progress() const {
  const auto has_view = [&](const MemberSession& session) {
    return session.reply.epoch == group_.view.epoch;
  };
  if (!is_leading() ||
      std::cmp_less(std::ranges::count_if(group_.sessions, has_view), context_.get_majority()))
    return std::nullopt;
  const Catalog& catalog = group_.tables.get_catalog();
  // A view that is not installed yet may evict members on the basis of reports from before that catalog.
  const bool is_durable = writer_.get_phase() == ViewWriter::Phase::kIdle &&
                          context_.environment.layout->is_durable_without(
                              group_.get_outdated_positions(group_.view) | group_.incomplete);
  return ProgressReply{catalog.get_version(), list_unready_tables(catalog, group_.view, is_durable)};
}

std::optional<Position> Leader::find_session(ServerId server) const {
  const auto entry = positions_.find(server);
  if (entry == positions_.end() || group_.sessions[entry->second].connection == 0) return std::nullopt;
  return entry->second;
}

void Leader::end_closed_session(ServerId server) {
  const std::optional<Position> position = find_session(server);
  if (!position || group_.sessions[*position].connection == context_.links.get_link(server).connection)
    return;
  group_.end_session(*position);
  update_readable_positions();
}

// The first responsive positions show a standby that this leader runs, however few of the other servers do.
bool Leader::can_skip_heartbeat(ServerId server) const {
  const ServerLink& link = context_.links.get_link(server);
  if (!link.has_replied || !link.requests.empty()) return false;
  const std::optional<Position> position = find_session(server);
  if (!position) return true;
  Position preceding_count = 0;
  for (const Position other : group_.responsive) {
    if (other >= *position) break;
    if (++preceding_count == kUnskippedPositionCount) return true;
  }
  return false;
}

void Leader::contact_server(ServerId server) {
  // Only a stored view can begin another session, so a silent member keeps its connection while etcd fails.
  const bool needs_connection = find_session(server) && health_ == LeaderHealth::kBlocked;
  const bool can_send = context_.links.prepare_link(
      server, needs_connection ? Duration::max() : monitor_.get_blocking_timeout());
  end_closed_session(server);
  const std::optional<Position> position = find_session(server);
  if (!can_send) return;
  if (position) return send_heartbeat(*position);
  context_.links.send_probe(server, LeaderProbe{make_leader_stamp()});
}

LeaderStamp Leader::make_leader_stamp() const {
  const Duration now = context_.get_time();
  const bool is_recovering = group_.phase != LeaderPhase::kOpen || group_.recovery.has_closed_rows();
  const bool stays_busy = schedule_.get_stride(now + 2 * context_.get_timing().heartbeat_interval) == 1;
  return {group_.view.term,
          health_,
          now,
          takeover_timeout_.get_delay(now, is_recovering, stays_busy),
          plans_.get_grant_end(),
          context_.environment.index};
}

void Leader::send_heartbeats(const PositionSet& positions) {
  for (const Position position : positions) {
    if (group_.sessions[position].connection != 0) send_heartbeat(position);
  }
}

void Leader::send_early_heartbeats() {
  BATCHSTORE_PROBE("leader.early_heartbeats");
  commits_.reset_volume();
  group_.advance_watermarks(context_.get_time());
  accepts_writes_ = group_.accepts_writes() && !handover_deadline_;
  for (const Position position : group_.joined) {
    MemberSession& session = group_.sessions[position];
    if (session.connection == 0 || session.reply.number != session.heartbeat_count) continue;
    // Rounds are reserved per heartbeat interval.
    const uint32_t reserved_round_demand = std::exchange(session.reply.rounds.reserved_round_demand, 0);
    send_heartbeat(position);
    session.reply.rounds.reserved_round_demand = reserved_round_demand;
  }
}

void Leader::send_heartbeat(Position position) {
  MemberSession& session = group_.sessions[position];
  const bool is_answered = session.reply.number == session.heartbeat_count;
  if (session.index_before_datagram && !is_answered) {
    BATCHSTORE_PROBE("leader.heartbeat_datagram_unanswered");
    session.sent_index = *session.index_before_datagram;
    context_.environment.network.suspend_datagrams(session.connection, 1);
  }
  session.index_before_datagram = session.sent_index;
  Heartbeat heartbeat{.epoch = group_.view.epoch,
                      .number = ++session.heartbeat_count,
                      .stamp = make_leader_stamp(),
                      .probe_sequence = confirmer_.take_sequence(),
                      .should_probe_peers = monitor_.take_probe_request(position)};
  heartbeat.rounds = plans_.grant_maintenance_rounds(position, heartbeat.stamp.send_time,
                                                     std::exchange(session.reply.rounds, {}));
  if (group_.phase == LeaderPhase::kOpen && group_.joined.contains(position)) {
    heartbeat.log = group_.take_log_update(position);
    heartbeat.writes = {.accepts_writes = accepts_writes_,
                        .skip_limit = std::min(group_.skip_limit, policy_.get_target_skip_limit()),
                        .full_disks = full_disks_,
                        .do_full_disks_await_eviction = do_full_disks_await_eviction_};
    group_.recovery.list_closed_rows(position, group_.tables, heartbeat.writes);
  }
  // A datagram overtakes no Fence, and the stream replaces a lost one before its member lags.
  const Timing& timing = context_.get_timing();
  heartbeat.is_datagram = is_answered && session.reply.epoch == group_.view.epoch &&
                          !session.reply.needs_stream && !heartbeat.should_probe_peers &&
                          timing.lag_timeout >= 2 * timing.heartbeat_interval;
  context_.links.send_heartbeat(group_.view.members[position].server, heartbeat);
  if (!heartbeat.is_datagram) session.index_before_datagram.reset();
}

void Leader::handle_probe_reply(const LeaderProbeReply& reply) {
  if (reply.epoch > group_.view.epoch) return step_down();
  const Catalog& catalog = group_.tables.get_catalog();
  // A server that has missed its eviction learns from the notice that it can abandon its restore.
  const bool needs_notice = reply.catalog_version.generation < catalog.generation ||
                            (reply.keeps_dropped_snapshot && reply.catalog_version == catalog.get_version());
  if (reply.epoch == 0 || !needs_notice || positions_.contains(reply.server)) return;
  // An old store stays unchanged.
  if (reply.log_stamp < context_.environment.log_stamps.get_stamp(reply.server, group_.view.history_id))
    return;
  context_.send(context_.links.get_link(reply.server).connection,
                CatalogNotice{group_.view.get_lineage(), catalog});
}

bool Leader::handle_server_frame(ServerId server, Bytes frame) {
  if (get_message_type(frame) == MessageType::kCopyReport) {
    return plans_.get_copy_service() == nullptr ||
           plans_.get_copy_service()->handle_server_frame(server, frame);
  }
  const std::optional<Position> position = find_session(server);
  if (!position) return true;
  switch (get_message_type(frame)) {
    case MessageType::kTermProbe:
      return dispatch_message<TermProbe>(frame, [&](const TermProbe& probe) {
        if (probe.term == group_.view.term) group_.quorum.record_reply(*position, probe.sequence);
        confirmer_.release_requests();
      });
    case MessageType::kCommitRequest:
      return dispatch_message<CommitRequest>(frame, [&](auto& request) {
        commits_.handle_request(group_, group_.sessions[*position].connection, std::move(request));
        if (commits_.needs_early_heartbeats(group_)) send_early_heartbeats();
        dispatcher_.resume_planning();
      });
    case MessageType::kHeartbeatReply:
      return dispatch_message<HeartbeatReply>(frame,
                                              [&](auto& reply) { handle_heartbeat_reply(*position, reply); });
    default:
      return dispatch_message<FenceReply>(frame, [&](auto& reply) {
        group_.apply_fence_reply(*position, std::move(reply));
        event_timer_->set_deadline({});
      });
  }
}

void Leader::handle_heartbeat_reply(Position position, const HeartbeatReply& reply) {
  const MemberSession& session = group_.sessions[position];
  context_.links.record_reply(group_.view.members[position].server, reply.request_time);
  if (reply.epoch < session.first_epoch || reply.number <= session.reply.number) return;
  if (group_.phase == LeaderPhase::kFencing ||
      reply.progress.is_serving != session.reply.progress.is_serving) {
    event_timer_->set_deadline({});
  }
  context_.environment.log_stamps.raise_stamp(group_.view.members[position].server, group_.view.history_id,
                                              reply.progress.durable_stamp);
  group_.apply_heartbeat_reply(position, reply);
  monitor_.record_reply(position, reply);
  plans_.compensate_lag(position, reply);
  confirmer_.release_requests();
}

void Leader::handle_catalog_request(ConnectionId connection, const CatalogRequest& request) {
  const auto send_reply = [&context = context_, connection](const CatalogReply& reply) {
    context.send(connection, reply);
  };
  if (!is_any_of<ListTables>(request.command)) return context_.catalog.handle_request(request, send_reply);
  // While etcd is down, a list comes from the cached catalog, which is current only under a confirmed term.
  confirmer_.confirm_term(0, [this, request, send_reply](bool is_confirmed) {
    if (is_confirmed) return context_.catalog.handle_request(request, send_reply);
    send_reply({.request_id = request.request_id,
                .code = ReplyCode::kRetry,
                .cause = "the leader has not been confirmed by its witnesses or servers"});
  });
}

void Leader::handle_view_request(ConnectionId connection, const ViewRequest& request) {
  const auto send_view = [this, connection, request](bool is_current) {
    context_.send(connection, ViewReply{.request_id = request.request_id,
                                        .code = is_current ? ReplyCode::kOk : ReplyCode::kRetry,
                                        .view = group_.view,
                                        .commit_index = group_.commits.get_commit_index(),
                                        .catalog_generation = group_.tables.get_catalog().generation,
                                        .backlogged = group_.get_backlogged_positions()});
  };
  group_.phase == LeaderPhase::kFencing ? confirmer_.confirm_term(0, send_view) : send_view(is_leading());
}

ReplyCode Leader::apply_drain_request(const DrainRequest& request) {
  if (!context_.links.contains(request.server)) return ReplyCode::kInvalidArgument;
  if (request.drain_sequence != 0 && request.drain_sequence != drain_sequence_) return ReplyCode::kRetry;
  ++drain_sequence_;
  policy_.set_drained(request.server, request.is_drained);
  const auto has_mark = [&](const GroupView& view) {
    return std::ranges::binary_search(view.drained, request.server) == request.is_drained;
  };
  return has_mark(group_.view) && has_mark(writer_.get_proposed_view()) ? ReplyCode::kOk : ReplyCode::kRetry;
}

bool Leader::handle_client_frame(ConnectionId connection, Bytes frame) {
  schedule_.record_activity(context_.get_time());
  switch (get_message_type(frame)) {
    case MessageType::kPlanRequestBatch:
      return dispatcher_.handle_frame(connection, frame);
    case MessageType::kGroupLoad:
      return plans_.get_copy_service() == nullptr || plans_.get_copy_service()->handle_leader_frame(frame);
    case MessageType::kViewRequest:
      return dispatch_message<ViewRequest>(frame,
                                           [&](auto& request) { handle_view_request(connection, request); });
    case MessageType::kCatalogRequest:
      return dispatch_message<CatalogRequest>(
          frame, [&](auto& request) { handle_catalog_request(connection, request); });
    default:
      return dispatch_message<DrainRequest>(frame, [&](const DrainRequest& request) {
        context_.send(connection, DrainReply{apply_drain_request(request)});
      });
  }
}

std::string Leader::describe_old_stores() const {
  std::vector<std::string_view> names;
  for (Position position = 0; position < group_.sessions.size(); ++position) {
    if (group_.recovery.has_old_store(position))
      names.push_back(group_.config.servers[group_.view.members[position].server].name);
  }
  if (names.empty()) return {};
  return fmt::format("the data of {} lacks acknowledged changes, and the other servers cannot rebuild it; {}",
                     fmt::join(names, " "), kAdoptionAdvice);
}

void Leader::fill_status(CoordinatorStatus& status) {
  status.metadata_error = describe_old_stores();
  status.is_leader = true;
  status.accepts_reads = is_leading();
  status.accepts_writes = accepts_writes_ && status.accepts_reads;
  status.view = group_.view;
  status.drain_sequence = drain_sequence_;
  status.valid_witness_count = group_.quorum.get_valid_witnesses().size();
  status.awaits_witnesses = awaits_witnesses();
  status.readable = group_.readable;
  status.slow = group_.slow;
  status.token_use_percent = token_meter_.get_peak_percent();
  status.full_disks = full_disks_;
  status.backlogged = group_.get_backlogged_positions();
  for (const TableSpec& table : group_.tables.get_catalog().tables) {
    if (table.parent_id == 0 && group_.paused_tables.contains(table.id))
      status.paused_tables.push_back(table.name);
  }
  status.has_closed_rows = group_.recovery.has_closed_rows();
  const PositionSet silent = (group_.view.get_positions(MemberState::kInSync) - group_.responsive) |
                             (group_.active & (monitor_.get_lagging() | monitor_.get_failed()));
  status.awaits_silent_holders = std::ranges::any_of(
      group_.classes.get_holders(),
      [&](const PositionSet& holders) { return (holders & silent).size() > group_.skip_limit; });
  status.unstable_commits = group_.commits.get_unstable_count();
  status.backlog_rounds = plans_.list_backlogs();
}

}  // namespace batchstore
