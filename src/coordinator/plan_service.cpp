#include "coordinator/plan_service.h"

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kMaxWaitingRequests = 8192;
constexpr size_t kSentCursorCount = 16384;

}  // namespace

PlanService::PlanService(const CoordinatorContext& context, GroupState& group)
    : context_(context),
      group_(group),
      round_duration_(context.environment.config.get_round_duration()),
      scheduler_(context.environment.layout, {.has_budget = round_duration_ != Duration{}}),
      timer_(context.environment.runtime.create_timer([this] { plan_waiting_requests(); })),
      sent_cursors_(kSentCursorCount) {}

bool PlanService::handle_frame(ConnectionId connection, Bytes frame) {
  if (requests_.size() == waiting_count_) requests_.emplace_back();
  Request& request = requests_[waiting_count_];
  if (!decode_message(frame, request.message)) return false;
  request.connection = connection;
  ++context_.status.plan_requests;
  ReplyCode code = build_job(request) ? check_table(request.message.table, request.message.creation_id)
                                      : ReplyCode::kInvalidArgument;
  const bool needs_round = !request.message.items.empty();
  if (code == ReplyCode::kOk && !needs_round && !group_.has_lease()) code = ReplyCode::kRetry;
  if (code != ReplyCode::kOk) {
    send_refusal(request, code);
  } else if (!needs_round) {
    send_plan(request, get_round(context_.get_time()));
  } else if (waiting_count_ == kMaxWaitingRequests) {
    send_refusal(request, ReplyCode::kRetry);
  } else if (++waiting_count_ == 1) {
    timer_->set_deadline(round_duration_ * static_cast<int64_t>(get_round(context_.get_time()) + 1));
  }
  return true;
}

ReplyCode PlanService::check_table(TableId table, uint64_t creation_id) {
  if (!group_.has_recovered) return ReplyCode::kRetry;
  // Servers refuse a dropped table from the Fence on, and the view change may not finish while etcd is down.
  const Catalog& newest = context_.catalog.get_catalog();
  if (newest.generation != group_.tables.get_catalog().generation && table < newest.next_table_id &&
      std::ranges::find(newest.tables, table, &TableSpec::id) == newest.tables.end()) {
    return ReplyCode::kUnknownTable;
  }
  if (const TableEntry* entry = group_.tables.find_visible_table(table)) {
    return creation_id == 0 || creation_id == entry->spec.creation_id ? ReplyCode::kOk
                                                                      : ReplyCode::kUnknownTable;
  }
  const ReplyCode code = group_.tables.explain_missing_table(table);
  if (code == ReplyCode::kRetry) context_.catalog.refresh_if_idle();
  return code;
}

bool PlanService::build_job(Request& request) const {
  const LayoutParameters& parameters = context_.get_parameters();
  const PlanRequest& message = request.message;
  PlanJob& job = request.job;
  if (message.items.size() > (round_duration_ == Duration{} ? kMaxPlanItems : kMaxBudgetedPlanItems))
    return false;
  job.requests.clear();
  job.set_sizes.clear();
  job.grants.clear();
  job.retry_after_rounds = 0;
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
  const LagReport report{reply.queue_lag, reply.newest_read_round,
                         get_round(now - Duration(reply.leader_nanoseconds))};
  scheduler_.withhold_rounds(position, get_round(now), lags_.record_report(position, get_round(now), report),
                             static_cast<uint32_t>(get_round(context_.get_timing().heartbeat_interval)));
}

void PlanService::plan_waiting_requests() {
  // Every request arrived before this check, so no other leader has committed anything that it must see.
  if (!group_.has_lease()) {
    BATCHSTORE_PROBE("leader.plan_refused_without_lease");
    return refuse_waiting_requests(ReplyCode::kRetry);
  }
  const Duration start_time = context_.get_time();
  const std::span<Request> waiting = std::span(requests_).first(std::exchange(waiting_count_, 0));
  jobs_.clear();
  for (Request& request : waiting) jobs_.push_back(&request.job);
  scheduler_.plan_round(get_round(start_time), jobs_);
  context_.status.planning_time.add_sample(context_.get_time() - start_time);
  for (Request& request : waiting) {
    if (!group_.roll_forwards.empty()) remove_undecided_rows(request);
    send_plan(request, get_round(start_time));
  }
}

// A pending delta from an earlier term may have been acknowledged, so its row has no known version until the
// delta is rolled forward. One from this term is certainly not committed.
void PlanService::remove_undecided_rows(Request& request) const {
  PlanJob& job = request.job;
  auto grant = job.grants.begin();
  for (size_t index = 0; index < job.set_sizes.size(); ++index) {
    const PlanItem& item = request.message.items[index];
    const auto pending = group_.roll_forwards.find({item.stripe, request.message.table, item.slot});
    if (pending != group_.roll_forwards.end() && group_.may_be_acknowledged(pending->second)) {
      BATCHSTORE_PROBE("leader.undecided_row_held");
      grant = job.grants.erase(grant, grant + std::exchange(job.set_sizes[index], 0));
    }
    grant += job.set_sizes[index];
  }
}

// A client with several requests in flight repeats an old cursor in each, but needs each change only once.
void PlanService::list_unsent_changes(const Request& request) {
  const PlanRequest& message = request.message;
  reply_.changes.clear();
  if (message.change_log_id == 0) return;
  const CommitLog& commits = group_.commits;
  SentCursor& sent = sent_cursors_[request.connection % sent_cursors_.size()];
  if (sent.connection == request.connection) {
    commits.list_changes(sent.cursor, reply_.changes);
  } else if (message.change_log_id == commits.get_change_log_id()) {
    commits.list_changes(message.cache_cursor, reply_.changes);
  }
  sent = {request.connection, commits.get_change_cursor()};
}

void PlanService::send_plan(Request& request, Round round) {
  const PlanRequest& message = request.message;
  PlanJob& job = request.job;
  const CommitLog& commits = group_.commits;
  const bool is_busy = job.retry_after_rounds != 0;
  reply_.request_id = message.request_id;
  reply_.code = is_busy ? ReplyCode::kBusy : ReplyCode::kOk;
  reply_.retry_after_rounds = job.retry_after_rounds;
  reply_.term = group_.view.term;
  reply_.roster_epoch = group_.view.roster_epoch;
  reply_.snapshot = commits.get_commit_index();
  reply_.change_log_id = commits.get_change_log_id();
  reply_.cache_cursor = commits.get_change_cursor();
  list_unsent_changes(request);
  reply_.round = round;
  reply_.set_sizes.swap(job.set_sizes);
  reply_.grants.swap(job.grants);
  reply_.pins.clear();
  if (!is_busy) commits.list_pins(message.table, message.items, reply_.pins);
  context_.send(request.connection, reply_);
  if (round_duration_ != Duration{}) lags_.record_grants(round, reply_.grants);

  CoordinatorStatus& status = context_.status;
  status.busy_replies += is_busy ? 1 : 0;
  status.granted_tokens += reply_.grants.size();
  for (const uint16_t size : reply_.set_sizes) {
    status.direct_reads += size == 1 ? 1 : 0;
    status.coded_reads += size > 1 ? 1 : 0;
  }
}

void PlanService::send_refusal(const Request& request, ReplyCode code) const {
  context_.send(request.connection, PlanReply{request.message.request_id, code});
}

}  // namespace batchstore
