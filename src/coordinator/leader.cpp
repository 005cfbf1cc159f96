#include "coordinator/leader.h"

#include <spdlog/spdlog.h>

#include "common/check.h"

namespace batchstore {
namespace {

// Heartbeats leave in slices, so that planning never waits for hundreds of system calls.
constexpr size_t kServersPerSlice = 12;
constexpr uint64_t kTicksPerCatalogRefresh = 4;
constexpr uint64_t kTicksPerTermCheck = 100;
constexpr uint32_t kMaxIdleRounds = 1024;

}  // namespace

Leader::Leader(const CoordinatorContext& context, const ViewProposal& first_view, int64_t revision,
               Callback on_deposed)
    : context_(context),
      on_deposed_(std::move(on_deposed)),
      views_(context, group_, detector_,
             {.on_fenced = [this] { handle_fenced(); },
              .on_resolved =
                  [this] {
                    verifier_.start_epoch();
                    update_write_admission();
                    send_all_heartbeats();
                  },
              .on_deposed = [this] { step_down(); }}),
      timer_(context.environment.runtime.create_timer([this] { run_slice(); })),
      slice_count_((context.links.get_servers().size() + kServersPerSlice - 1) / kServersPerSlice),
      slice_time_(context.get_time()) {
  spdlog::info("leading group {} in term {}", context.get_group(), first_view.view.term);
  views_.install_view(first_view, revision);
  timer_->set_deadline(slice_time_);
}

void Leader::handle_fenced() {
  positions_.clear();
  for (const Position position : group_.active) positions_[group_.view.members[position].server] = position;
  waiting_commits_.clear();
  accepts_writes_ = false;
  update_readable_positions();
}

void Leader::step_down() {
  BATCHSTORE_PROBE("leader.deposed");
  spdlog::info("term {} is over", group_.view.term);
  timer_->cancel();
  plans_.refuse_waiting_requests(ReplyCode::kNotLeader);
  for (Position position = 0; position < group_.followers.size(); ++position) {
    group_.discard_promise(position);
    if (group_.is_fenced(position)) context_.send(group_.get_link(position).connection, LeaseRelease{});
  }
  on_deposed_();
}

void Leader::run_slice() {
  const Duration now = context_.get_time();
  if (handover_deadline_ && now >= *handover_deadline_) return step_down();
  const Duration interval = context_.get_timing().heartbeat_interval;
  if (now - slice_time_ > interval) {
    context_.links.discount_pause(now - slice_time_);
    group_.view_change.fence_time = std::min(group_.view_change.fence_time + now - slice_time_, now);
    slice_time_ = now;
  }
  slice_time_ += interval / slice_count_;
  timer_->set_deadline(slice_time_);
  const std::vector<ServerId>& servers = context_.links.get_servers();
  const size_t slice = slice_index_++ % slice_count_;
  if (slice == 0) run_tick();
  for (size_t index = slice; index < servers.size(); index += slice_count_) contact_server(servers[index]);
}

void Leader::run_tick() {
  detector_.update_verdicts();
  update_readable_positions();
  plans_.observe_group();
  health_ = judge_health();
  advance_stable_index();
  accept_commits();
  verifier_.update_verdicts();
  update_write_admission();
  views_.propose_if_needed();
  if (slice_index_ / slice_count_ % kTicksPerCatalogRefresh == 0) context_.catalog.refresh_if_idle();
  if ((slice_index_ / slice_count_ + 1) % kTicksPerTermCheck == 0) views_.check_stored_term();
}

LeaderHealth Leader::judge_health() const {
  if (group_.count_responsive_members() < context_.get_majority()) return LeaderHealth::kIsolated;
  if (handover_deadline_) return LeaderHealth::kStopping;
  return views_.get_blocked_duration() > context_.get_timing().eviction_timeout ? LeaderHealth::kBlocked
                                                                                : LeaderHealth::kHealthy;
}

void Leader::update_readable_positions() {
  PositionSet down;
  group_.readable = {};
  for (Position position = 0; position < group_.followers.size(); ++position) {
    const ConnectionId connection = group_.followers[position].serving_connection;
    const bool is_readable = connection != 0 && connection == group_.get_link(position).connection &&
                             !detector_.get_suspected().contains(position);
    (is_readable ? group_.readable : down).insert(position);
  }
  slow_members_ = detector_.find_slow_members(group_.readable);
  plans_.get_scheduler().set_down_positions(down, slow_members_);
}

bool Leader::update_write_admission() {
  const auto is_waiting = [&](const auto& entry) {
    return !group_.tables.get_holders(entry.first).intersects(group_.unreachable);
  };
  const auto is_full = [](const Follower& follower) { return follower.report.is_full; };
  const bool is_throttled = std::any_of(group_.followers.begin(), group_.followers.end(), is_full);
  if (is_throttled) BATCHSTORE_PROBE("leader.writes_throttled");
  const bool has_view_change_ended =
      group_.is_resolved && std::ranges::none_of(group_.roll_forwards, is_waiting);
  if (has_view_change_ended && !group_.view_change.end_time)
    group_.view_change.end_time = context_.get_time();
  accepts_writes_ = has_view_change_ended && !is_throttled &&
                    std::ranges::none_of(group_.view.members, &Member::accepts_empty_disk);
  return accepts_writes_;
}

std::optional<Position> Leader::find_fenced_position(ServerId server) const {
  const auto entry = positions_.find(server);
  return entry != positions_.end() && group_.is_fenced(entry->second) ? std::optional(entry->second)
                                                                      : std::nullopt;
}

void Leader::contact_server(ServerId server) {
  if (!context_.links.prepare_link(server)) return;
  if (const std::optional<Position> position = find_fenced_position(server)) return send_heartbeat(*position);
  context_.links.send_request(server, LeaderProbe{group_.view.term, health_});
}

void Leader::send_all_heartbeats() {
  for (const Position position : group_.active) {
    if (group_.is_fenced(position)) send_heartbeat(position);
  }
}

void Leader::send_heartbeat(Position position) {
  Follower& follower = group_.followers[position];
  Heartbeat heartbeat{group_.view.epoch, context_.get_time().count(), health_, group_.is_resolved};
  if (group_.is_resolved) {
    heartbeat.accepts_writes = accepts_writes_;
    group_.commits.list_commits(position, follower.sent_index, heartbeat.commits);
    heartbeat.commit_index = follower.sent_index = group_.commits.get_commit_index();
    heartbeat.stable_index = group_.commits.get_stable_index();
    for (const RowKey& row : std::exchange(follower.unsent_roll_forwards, {})) {
      (verifier_.may_roll_forward(row) ? heartbeat.roll_forwards : follower.unsent_roll_forwards)
          .push_back(row);
    }
    heartbeat.readable = group_.readable;
  }
  heartbeat.durable_stable_index = durable_stable_index_;
  heartbeat.may_start_serving = verifier_.is_verified(position);
  heartbeat.should_probe_peers = detector_.take_probe_request(position);
  grant_maintenance_rounds(position, heartbeat);
  context_.links.send_request(group_.view.members[position].server, heartbeat);
}

void Leader::grant_maintenance_rounds(Position position, Heartbeat& heartbeat) {
  if (context_.environment.config.read_budget == 0) return;
  HeartbeatReply& report = group_.followers[position].report;
  RoundScheduler& scheduler = plans_.get_scheduler();
  const Round round = plans_.get_round(Duration(heartbeat.leader_nanoseconds));
  scheduler.claim_idle_rounds(position, round,
                              std::min(std::exchange(report.idle_round_demand, 0), kMaxIdleRounds),
                              heartbeat.idle_rounds);
  // Readers keep at least half of a server's rounds.
  const auto interval =
      static_cast<uint32_t>(std::max<Round>(plans_.get_round(context_.get_timing().heartbeat_interval), 2));
  const uint32_t count = std::min(std::exchange(report.reserved_round_demand, 0), interval / 2);
  if (count != 0) scheduler.reserve_rounds(position, round, count, interval, heartbeat.reserved_rounds);
}

void Leader::handle_probe_reply(const LeaderProbeReply& reply) {
  if (reply.highest_epoch > group_.view.epoch) step_down();
}

bool Leader::handle_server_frame(ServerId server, Bytes frame) {
  const std::optional<Position> position = find_fenced_position(server);
  if (!position) return true;
  return dispatch_message<CommitRequest>(frame,
                                         [&](const CommitRequest& request) {
                                           if (request.epoch != group_.view.epoch) return;
                                           waiting_commits_.emplace_back(
                                               group_.get_link(*position).connection, request.entry);
                                           accept_commits();
                                         }) ||
         dispatch_message<HeartbeatReply>(frame,
                                          [&](auto& reply) { handle_heartbeat_reply(*position, reply); }) ||
         dispatch_message<FenceReply>(
             frame, [&](auto& reply) { views_.handle_fence_reply(*position, std::move(reply)); });
}

void Leader::handle_heartbeat_reply(Position position, const HeartbeatReply& reply) {
  Follower& follower = group_.followers[position];
  if (reply.epoch < group_.view.term) return;
  // The server's own setting counts, since the cluster files of two nodes can differ during a change.
  follower.promise_end_time =
      Duration(reply.leader_nanoseconds) + Duration(reply.promise_nanoseconds) * 9 / 10;
  detector_.record_heartbeat_reply(position, context_.get_time() - Duration(reply.leader_nanoseconds),
                                   Duration(reply.sync_delay_nanoseconds));
  if (reply.epoch != group_.view.epoch) return;
  follower.report = reply;
  plans_.compensate_lag(position, reply);
  follower.may_lack_table = reply.lacks_table;
  if (reply.is_serving && follower.serving_connection != follower.fenced_connection) {
    follower.serving_connection = follower.fenced_connection;
    update_readable_positions();
  }
}

void Leader::advance_stable_index() {
  if (!group_.is_resolved) return;
  CommitIndex index = group_.commits.get_commit_index();
  durable_stable_index_ = group_.commits.get_stable_index();
  for (const Position position : group_.active) {
    const HeartbeatReply& report = group_.followers[position].report;
    index = std::min(index, report.durable_index);
    durable_stable_index_ = std::min(durable_stable_index_, report.durable_stable_index);
  }
  // An earlier index would not cover the commits that this epoch inherited.
  if (get_stamp_epoch(index) == group_.view.epoch) group_.commits.advance_stable_index(index);
}

void Leader::accept_commits() {
  const size_t limit = context_.environment.config.limits.unstable_commits;
  while (!waiting_commits_.empty() && group_.commits.get_unstable_commits().size() < limit &&
         group_.has_lease()) {
    auto [connection, entry] = waiting_commits_.front();
    waiting_commits_.pop_front();
    const auto roll_forward = group_.roll_forwards.find(entry.row);
    if (roll_forward != group_.roll_forwards.end() &&
        group_.tables.get_holders(entry.row).intersects(group_.unreachable)) {
      BATCHSTORE_PROBE("leader.roll_forward_awaits_holder");
      roll_forward->second.is_replicated = true;
      continue;
    }
    if (entry.version != entry.base_version) {
      entry.index = group_.commits.append_commit(entry, group_.tables.get_holders(entry.row));
      ++context_.status.commits;
    }
    context_.send(connection, CommitReply{group_.view.epoch, entry});
    if (group_.roll_forwards.erase(entry.row) != 0 && update_write_admission()) send_all_heartbeats();
  }
}

bool Leader::handle_client_frame(ConnectionId connection, Bytes frame) {
  switch (get_message_type(frame)) {
    case MessageType::kPlanRequest:
      return plans_.handle_frame(connection, frame);
    case MessageType::kViewRequest:
      return dispatch_message<ViewRequest>(frame, [&](const ViewRequest& request) {
        context_.catalog.refresh_if_idle();  // A writer asks when its primary does not know the table yet.
        const ReplyCode code =
            group_.has_recovered && group_.has_lease() ? ReplyCode::kOk : ReplyCode::kRetry;
        context_.send(connection,
                      ViewReply{request.request_id, code, group_.view, group_.commits.get_commit_index(),
                                views_.get_catalog_progress()});
      });
    case MessageType::kCatalogRequest:
      return dispatch_message<CatalogRequest>(frame, [&](auto& request) {
        // While etcd is down, the list comes from the cached catalog.
        if (request.action == CatalogAction::kList && !group_.has_lease()) {
          return context_.send(connection, CatalogReply{request.request_id, ReplyCode::kRetry,
                                                        "the leader has not been confirmed by its servers"});
        }
        context_.catalog.handle_request(request,
                                        [&context = context_, connection](const CatalogReply& reply) {
                                          context.send(connection, reply);
                                        });
      });
    default:
      return dispatch_message<DrainRequest>(frame, [&](const DrainRequest& request) {
        const bool is_known = context_.links.contains(request.server);
        if (is_known) views_.set_drained(request.server, request.is_drained);
        context_.send(connection, DrainReply{is_known ? ReplyCode::kOk : ReplyCode::kInvalidArgument});
      });
  }
}

void Leader::fill_status(CoordinatorStatus& status) {
  status.is_leader = true;
  status.accepts_reads = group_.has_recovered && group_.has_lease();
  status.accepts_writes = accepts_writes_ && status.accepts_reads;
  status.view = group_.view;
  status.readable = group_.readable;
  status.slow = slow_members_;
  status.unstable_commits = group_.commits.get_unstable_commits().size();
  status.backlog_rounds = plans_.list_backlogs();
}

}  // namespace batchstore
