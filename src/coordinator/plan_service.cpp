#include "coordinator/plan_service.h"

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kMaxWaitingRequests = 8192;
constexpr uint32_t kMaxIdleRounds = 1024;

}  // namespace

PlanService::PlanService(const CoordinatorContext& context, const GroupState& group)
    : context_(context),
      group_(group),
      round_duration_(context.environment.config.get_round_duration()),
      scheduler_(context.environment.layout, {.has_budget = round_duration_ != Duration{},
                                              .seed = context.environment.runtime.generate_random()}),
      timer_(context.environment.runtime.create_timer([this] { plan_waiting_requests(); })) {
  if (round_duration_ == Duration{} || context.environment.config.limits.hot_copy_bytes == 0) return;
  copies_ =
      std::make_unique<CopyService>(context.environment, context.links, group, scheduler_, context.status);
}

std::optional<ReplyCode> PlanService::prepare_request(ConnectionId connection, Bytes frame) {
  if (requests_.size() == waiting_count_) requests_.emplace_back();
  Request& request = requests_[waiting_count_];
  if (!decode_message(frame, request.message)) return std::nullopt;
  request.connection = connection;
  request.early_plan.reset();
  changes_.validate_cached_items(request.message, request.changed_items);
  if (!build_job(request)) return ReplyCode::kInvalidArgument;
  if (waiting_count_ == kMaxWaitingRequests && !request.message.items.empty()) return ReplyCode::kRetry;
  return check_table(request.message.table, request.message.creation_id);
}

void PlanService::enqueue_request() {
  if (++waiting_count_ == 1) {
    timer_->set_deadline(round_duration_ * static_cast<int64_t>(get_round(context_.get_time()) + 1));
  }
}

bool PlanService::handle_frame(ConnectionId connection, Bytes frame) {
  const std::optional<ReplyCode> code = prepare_request(connection, frame);
  if (!code) return false;
  ++context_.status.plan_requests;
  Request& request = requests_[waiting_count_];
  if (code != ReplyCode::kOk) {
    send_refusal(request, *code);
  } else if (request.message.items.empty()) {
    send_plan(request, get_round(context_.get_time()));
  } else {
    enqueue_request();
  }
  return true;
}

std::shared_ptr<EarlyPlan> PlanService::try_plan_early(ConnectionId connection, Bytes frame) {
  if (prepare_request(connection, frame) != ReplyCode::kOk) return nullptr;
  Request& request = requests_[waiting_count_];
  if (request.message.items.empty() || request.message.is_background) return nullptr;
  ++context_.status.plan_requests;
  request.early_plan = std::make_shared<EarlyPlan>(EarlyPlan{request.message.request_id});
  enqueue_request();
  return request.early_plan;
}

ReplyCode PlanService::check_table(TableId table, uint64_t creation_id) {
  if (const TableEntry* entry = group_.tables.find_visible_table(table)) {
    return creation_id == 0 || has_identity(entry->spec, creation_id) ? ReplyCode::kOk
                                                                      : ReplyCode::kUnknownTable;
  }
  const ReplyCode code = group_.tables.get_missing_table_code(table);
  if (code == ReplyCode::kRetry) context_.catalog.refresh_if_idle();
  return code;
}

bool PlanService::build_job(Request& request) const {
  const LayoutParameters& parameters = context_.get_parameters();
  const PlanRequest& message = request.message;
  PlanJob& job = request.job;
  if (message.items.size() > (round_duration_ == Duration{} ? kMaxPlanItems : kMaxBudgetedPlanItems))
    return false;
  if (message.excluded_servers.size() > kMaxExcludedServers) return false;
  job.requests.clear();
  job.rows.clear();
  job.excluded_hosts.clear();
  job.clear_result();
  job.is_background = message.is_background;
  job.refusal_count = message.refusal_count;
  job.remaining_rounds = message.remaining_rounds;
  job.queue_capacity = context_.environment.config.limits.queued_reads;
  job.excluded = {};
  for (const Position position : message.excluded) {
    if (position >= parameters.position_count) return false;
    job.excluded.insert(position);
  }
  for (const PlanItem& item : message.items) {
    if (item.position >= parameters.position_count || item.pattern >= parameters.pattern_count) return false;
    job.requests.push_back({item.pattern, item.position});
  }
  return true;
}

void PlanService::refuse_waiting_requests(ReplyCode code) {
  for (const Request& request : std::span(requests_).first(std::exchange(waiting_count_, 0))) {
    send_refusal(request, code);
  }
}

void PlanService::observe_group() {
  lags_.observe_group(group_.readable, list_backlogs());
  if (copies_) copies_->observe_servers(get_round(context_.get_time()), lags_.get_round_trip());
}

std::vector<uint32_t> PlanService::list_backlogs() const {
  const Round round = get_round(context_.get_time());
  std::vector<uint32_t> backlogs(context_.get_parameters().position_count);
  for (Position position = 0; position < backlogs.size(); ++position) {
    backlogs[position] = scheduler_.get_backlog(position, round);
  }
  return backlogs;
}

void PlanService::compensate_lag(Position position, const HeartbeatReply& reply) {
  if (round_duration_ == Duration{}) return;
  const Duration now = context_.get_time();
  const LagReport report{reply.rounds.queue_lag, reply.rounds.newest_read_round,
                         get_round(now - reply.request_time)};
  scheduler_.withhold_rounds(position, get_round(now), lags_.record_report(position, get_round(now), report),
                             static_cast<uint32_t>(get_round(context_.get_timing().heartbeat_interval)));
}

MaintenanceRounds PlanService::grant_maintenance_rounds(Position position, Duration now,
                                                        const RoundUsage& usage) {
  MaintenanceRounds rounds;
  if (round_duration_ == Duration{}) return rounds;
  scheduler_.claim_idle_rounds(position, get_round(now), std::min(usage.idle_round_demand, kMaxIdleRounds),
                               rounds.idle);
  // Readers keep at least half of a server's rounds.
  const auto interval =
      static_cast<uint32_t>(std::max<Round>(get_round(context_.get_timing().heartbeat_interval), 2));
  const uint32_t count = std::min(usage.reserved_round_demand, interval / 2);
  if (count != 0) scheduler_.reserve_rounds(position, get_round(now), count, interval, rounds.reserved);
  return rounds;
}

void PlanService::plan_waiting_requests() {
  const Duration start_time = context_.get_time();
  const std::span<Request> waiting = std::span(requests_).first(std::exchange(waiting_count_, 0));
  jobs_.clear();
  for (Request& request : waiting) jobs_.push_back(&request.job);
  if (copies_) {
    for (Request& request : waiting) copies_->add_rows(request.message, request.job);
    copies_->count_requests(get_round(start_time), jobs_);
  }
  scheduler_.plan_round(get_round(start_time), jobs_);
  if (copies_) copies_->send_loads(jobs_);
  context_.status.planning_time.add_sample(context_.get_time() - start_time);
  for (Request& request : waiting) {
    if (group_.recovery.has_closed_rows()) remove_closed_rows(request);
    send_plan(request, get_round(start_time));
  }
}

void PlanService::remove_closed_rows(Request& request) const {
  PlanJob& job = request.job;
  auto grant = job.grants.begin();
  for (size_t index = 0; index < job.set_sizes.size(); ++index) {
    const PlanItem& item = request.message.items[index];
    const RowClass row_class = item.pattern * context_.get_parameters().slot_count + item.slot;
    if (item.slot != kNoSlot &&
        group_.recovery.is_closed({item.stripe, request.message.table, item.slot}, row_class)) {
      BATCHSTORE_PROBE("leader.undecided_row_held");
      grant = job.grants.erase(grant, grant + std::exchange(job.set_sizes[index], 0));
      std::erase_if(job.copy_reads, [&](const CopyRead& read) { return read.request == index; });
    }
    grant += job.set_sizes[index];
  }
}

void PlanService::send_plan(Request& request, Round round) {
  const PlanRequest& message = request.message;
  PlanJob& job = request.job;
  const CommitLog& commits = group_.commits;
  const bool is_busy = job.retry_after_rounds != 0;
  EarlyPlan* const early = request.early_plan.get();
  if (early != nullptr && early->confirmation.value_or(ReplyCode::kOk) != ReplyCode::kOk) {
    return send_refusal(request, *early->confirmation);
  }
  reply_.is_unconfirmed = early != nullptr && !early->confirmation;
  if (reply_.is_unconfirmed && !is_busy) early->was_sent_unconfirmed = true;
  reply_.request_id = message.request_id;
  reply_.code = is_busy ? ReplyCode::kBusy : ReplyCode::kOk;
  reply_.retry_after_rounds = job.retry_after_rounds;
  reply_.term = group_.view.term;
  reply_.roster_epoch = group_.view.roster_epoch;
  reply_.snapshot = commits.get_commit_index();
  changes_.list_changes(request.connection, message, reply_);
  reply_.changed_items.swap(request.changed_items);
  reply_.round = round;
  reply_.readable = group_.readable - group_.slow;
  reply_.set_sizes.swap(job.set_sizes);
  reply_.grants.swap(job.grants);
  reply_.copy_grants.clear();
  if (copies_) copies_->list_grants(job, reply_.copy_grants);
  reply_.pins.clear();
  if (!is_busy) commits.list_pins(message.table, message.items, reply_.pins);
  context_.send(request.connection, reply_);
  if (round_duration_ != Duration{}) lags_.record_grants(round, reply_.grants);
  for (const CopyRead& read : job.copy_reads) {
    const Grant grant{static_cast<Position>(read.host), static_cast<uint16_t>(read.round_offset)};
    if (is_member_host(read.host)) lags_.record_grants(round, {&grant, 1});
  }

  CoordinatorStatus& status = context_.status;
  status.busy_replies += is_busy ? 1 : 0;
  status.granted_tokens += reply_.grants.size() + reply_.copy_grants.size();
  status.copy_reads += reply_.copy_grants.size();
  for (const uint16_t size : reply_.set_sizes) {
    status.direct_reads += size == 1 ? 1 : 0;
    status.coded_reads += size > 1 ? 1 : 0;
  }
}

void PlanService::send_refusal(const Request& request, ReplyCode code) const {
  context_.send(request.connection, PlanReply{request.message.request_id, code});
}

}  // namespace batchstore
