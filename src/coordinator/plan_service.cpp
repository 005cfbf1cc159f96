#include "coordinator/plan_service.h"

#include "common/check.h"

namespace batchstore {

PlanService::PlanService(const CoordinatorContext& context, const GroupState& group)
    : context_(context),
      group_(group),
      budget_(context.environment.config),
      scheduler_(context.environment.layout,
                 {.has_budget = budget_.is_limited(),
                  .seed = context.environment.runtime.generate_random(),
                  .spare_count =
                      static_cast<uint32_t>(context.links.get_servers().size() - group.view.members.size()),
                  .quantum_rounds = budget_.quantum_rounds}) {
  BATCHSTORE_CHECK(context.get_parameters().pattern_count <= UINT16_MAX);  // PlanItem::pattern.
  if (!budget_.is_limited() || context.environment.config.limits.hot_copy_bytes == 0) return;
  copies_ =
      std::make_unique<CopyService>(context.environment, context.links, group, scheduler_, context.status);
}

void PlanService::prepare_task(PlanTask& task) {
  changes_.validate_cached_items(task.request, task.changed_items);
  task.code = build_job(task) ? ReplyCode::kOk : ReplyCode::kInvalidArgument;
  check_tables(task, [this](const PlanTable& table) { return check_table(table); });
}

void PlanService::check_tables(PlanTask& task, absl::FunctionRef<ReplyCode(const PlanTable&)> check) {
  for (const PlanTable& table : task.request.tables) {
    if (task.code != ReplyCode::kOk && task.code != ReplyCode::kRetry) return;
    if (const ReplyCode code = check(table); code != ReplyCode::kOk) {
      task.code = code;
      task.refused_table_index = static_cast<uint16_t>(&table - task.request.tables.data());
    }
  }
}

ReplyCode PlanService::check_table(const PlanTable& table) {
  const auto& [id, creation_id, extents] = table;
  if (const TableEntry* entry = group_.tables.find_visible_table(id)) {
    if (extents.row_count > entry->spec.options.row_count ||
        extents.hash != hash_extents(entry->spec, extents.row_count)) {
      if (extents.generation <= group_.tables.get_catalog().generation) return ReplyCode::kUnknownTable;
      context_.catalog.refresh_if_idle();
      return ReplyCode::kRetry;
    }
    const bool is_current = has_identity(entry->spec, creation_id) && !entry->spec.has_moved();
    return creation_id == 0 || is_current ? ReplyCode::kOk : ReplyCode::kUnknownTable;
  }
  const ReplyCode code = group_.tables.get_missing_table_code(id);
  if (code == ReplyCode::kRetry) context_.catalog.refresh_if_idle();
  return code;
}

bool PlanService::build_job(PlanTask& task) const {
  const LayoutParameters& parameters = context_.get_parameters();
  const PlanRequest& message = task.request;
  PlanJob& job = task.job;
  if (message.items.size() > (message.is_bulk ? kMaxPlanItems : kMaxSmallLookupRows) ||
      (message.is_background && !message.is_bulk))
    return false;
  if (message.excluded_servers.size() > kMaxExcludedServers) return false;
  job.requests.clear();
  job.rows.clear();
  job.excluded_locations.clear();
  job.clear_result();
  job.lane = message.is_bulk ? Lane::kBulk : Lane::kSmall;
  job.is_background = message.is_background;
  job.refusal_count = message.refusal_count;
  job.remaining_rounds = message.remaining_rounds;
  job.progress = message.progress;
  job.queue_capacity = budget_.queued_reads;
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
  if (!budget_.is_limited()) return;
  const Duration now = context_.get_time();
  const LagReport report{reply.rounds.queue_lag, reply.rounds.newest_read_round,
                         get_round(now - reply.request_time)};
  scheduler_.withhold_rounds(position, get_round(now), lags_.record_report(position, get_round(now), report),
                             static_cast<uint32_t>(get_round(context_.get_timing().heartbeat_interval)));
}

MaintenanceRounds PlanService::grant_maintenance_rounds(Position position, Duration now,
                                                        const RoundUsage& usage) {
  MaintenanceRounds rounds;
  if (!budget_.is_limited()) return rounds;
  scheduler_.claim_idle_rounds(position, get_round(now), usage.idle_round_demand, rounds.idle);
  // Readers keep at least half of a server's rounds.
  const auto interval =
      static_cast<uint32_t>(std::max<Round>(get_round(context_.get_timing().heartbeat_interval), 2));
  const uint32_t count = std::min(usage.reserved_round_demand, interval / 2);
  if (count != 0) scheduler_.reserve_rounds(position, get_round(now), count, interval, rounds.reserved);
  return rounds;
}

Round PlanService::plan_tasks(std::span<PlanTask* const> tasks) {
  const Duration start_time = context_.get_time();
  jobs_.clear();
  for (PlanTask* task : tasks) {
    // A drop since prepare_task has ended the recovery of the table's closed rows, which may be outdated.
    check_tables(*task, [this](const PlanTable& table) {
      return group_.tables.find_visible_table(table.id) != nullptr
                 ? ReplyCode::kOk
                 : group_.tables.get_missing_table_code(table.id);
    });
    jobs_.push_back(&task->job);
  }
  if (copies_) {
    for (PlanTask* task : tasks) copies_->add_rows(task->request, task->job);
    copies_->count_requests(get_round(start_time), jobs_);
  }
  scheduler_.plan_round(get_round(start_time), jobs_);
  if (copies_) copies_->send_loads(jobs_);
  context_.status.planning_time.add_sample(context_.get_time() - start_time);
  if (group_.recovery.has_closed_rows()) {
    for (PlanTask* task : tasks) remove_closed_rows(*task);
  }
  return get_round(start_time);
}

bool PlanService::is_row_closed(const PlanRequest& request, const PlanItem& item) const {
  const RowClass row_class = item.pattern * context_.get_parameters().slot_count + item.slot;
  return item.slot != kNoSlot && group_.recovery.is_closed(request.get_row_key(item), row_class);
}

bool PlanService::awaits_recovery(const PlanTask& task) const {
  return group_.recovery.has_closed_rows() &&
         context_.get_time() - group_.start_time < context_.get_timing().get_blocking_timeout() &&
         std::ranges::any_of(task.request.items,
                             [&](const PlanItem& item) { return is_row_closed(task.request, item); });
}

void PlanService::remove_closed_rows(PlanTask& task) const {
  PlanJob& job = task.job;
  auto grant = job.grants.begin();
  for (size_t index = 0; index < job.set_sizes.size(); ++index) {
    if (is_row_closed(task.request, task.request.items[index])) {
      BATCHSTORE_PROBE("leader.undecided_row_held");
      grant = job.grants.erase(grant, grant + std::exchange(job.set_sizes[index], 0));
      std::erase_if(job.copy_reads, [&](const CopyRead& read) { return read.request == index; });
    }
    grant += job.set_sizes[index];
  }
}

void PlanService::fill_context(Round round, PlanReply& reply) const {
  reply.term = group_.view.term;
  reply.roster_epoch = group_.view.roster_epoch;
  reply.read_index = group_.commits.get_commit_index();
  reply.round = round;
  reply.readable = group_.readable - group_.slow;
}

EncodedPlan PlanService::fill_reply(PlanTask& task, Round round, PlanReply& reply) {
  const PlanRequest& request = task.request;
  if (task.code != ReplyCode::kOk)
    return {
        .request_id = request.request_id, .code = task.code, .unknown_table_index = task.refused_table_index};
  PlanJob& job = task.job;
  const bool is_busy = job.retry_after_rounds != 0;
  reply.retry_after_rounds = job.retry_after_rounds;
  reply.wait_rounds = job.wait_rounds;
  reply.continues_change_log = changes_.is_continued(request);
  reply.changed_items.swap(task.changed_items);
  reply.set_sizes.swap(job.set_sizes);
  reply.grants.swap(job.grants);
  reply.copy_grants.clear();
  if (copies_) copies_->list_grants(job, reply.copy_grants);
  reply.pins.clear();
  if (!is_busy) group_.commits.list_pins(request.tables, request.items, reply.pins);
  if (budget_.is_limited()) lags_.record_grants(round, reply.grants);
  for (const CopyRead& read : job.copy_reads) {
    const Grant grant{static_cast<Position>(read.location), read.round_offset};
    if (is_member_location(read.location)) lags_.record_grants(round, {&grant, 1});
  }

  CoordinatorStatus& status = context_.status;
  status.busy_replies += is_busy ? 1 : 0;
  status.granted_tokens += reply.grants.size() + reply.copy_grants.size();
  status.copy_reads += reply.copy_grants.size();
  for (const uint16_t size : reply.set_sizes) {
    status.direct_reads += size == 1 ? 1 : 0;
    status.coded_reads += size > 1 ? 1 : 0;
  }
  return {.request_id = request.request_id,
          .code = is_busy ? ReplyCode::kBusy : ReplyCode::kOk,
          .request_cursor = changes_.find_cursor(request).value_or(kNoCursor)};
}

}  // namespace batchstore
