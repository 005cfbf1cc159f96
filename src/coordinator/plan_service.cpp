#include "coordinator/plan_service.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

void remove_closed_items(std::span<const uint32_t> closed_items, PlanReply& plan) {
  BATCHSTORE_PROBE("leader.undecided_row_held");
  const auto is_closed = [&](uint32_t item) { return std::ranges::binary_search(closed_items, item); };
  auto input = plan.grants.begin();
  auto output = input;
  for (uint32_t item = 0; item < plan.set_sizes.size(); ++item) {
    const auto set_end = input + plan.set_sizes[item];
    if (is_closed(item)) plan.set_sizes[item] = 0;
    for (uint32_t index = 0; index < plan.set_sizes[item]; ++index) *output++ = input[index];
    input = set_end;
  }
  plan.grants.erase(output, plan.grants.end());
  std::erase_if(plan.copy_grants, [&](const CopyGrant& grant) { return is_closed(grant.item); });
}

void record_sets(SetCounts counts, CoordinatorStatus& status) {
  status.direct_reads += counts.direct_count;
  status.coded_reads += counts.coded_count;
}

}  // namespace

PlanService::PlanService(const CoordinatorContext& context, GroupState& group)
    : context_(context),
      group_(group),
      log_(group.plan_log),
      budget_(context.environment.config),
      options_{.layout = context.environment.layout,
               .budget = budget_,
               .uses_copies = budget_.is_limited() && group.config.limits.hot_copy_bytes != 0,
               .remembered_changes = group.config.limits.remembered_changes,
               .change_log_id = group.view.leader_id},
      scheduler_(context.environment.layout,
                 {.has_budget = budget_.is_limited(),
                  .seed = context.environment.runtime.generate_random(),
                  .spare_count =
                      static_cast<uint32_t>(context.links.get_servers().size() - group.view.members.size()),
                  .quantum_rounds = budget_.quantum_rounds}) {
  scheduler_.set_down_positions(find_down_positions(*options_.layout, {}));
  if (!options_.uses_copies) return;
  copies_ = std::make_unique<CopyService>(context.environment, context.links, group, state_, scheduler_,
                                          context.status);
}

void PlanService::read_log() {
  if (log_.get_lag(log_reader_) == 0) return;
  log_.take_entries(log_reader_, entries_);
  for (const auto& entry : entries_) apply_entry(entry);
  entries_.clear();
}

void PlanService::apply_entry(const std::shared_ptr<const PlanLog::Entry>& entry) {
  planner_.apply_entry(entry);
  if (std::holds_alternative<std::unique_ptr<const ReadablePositions>>(*entry)) {
    scheduler_.set_down_positions(find_down_positions(*options_.layout, state_.positions.readable),
                                  state_.positions.slow);
  }
  if (!copies_) return;
  if (std::holds_alternative<InstalledView>(*entry)) copies_->observe_view();
  if (const auto* batch = std::get_if<CommitBatch>(entry.get())) {
    for (const CommitEntry& commit : batch->commits) copies_->record_commit(commit);
  }
}

LoadSnapshot PlanService::measure_load() const {
  return {list_backlogs(), budget_.is_limited() ? scheduler_.get_bulk_utilization() : 0};
}

void PlanService::prepare_task(PlanTask& task) {
  read_log();
  planner_.prepare_task(task);
}

bool PlanService::awaits_recovery() const {
  return group_.recovery.has_closed_rows() &&
         context_.get_time() - group_.start_time < context_.get_timing().get_blocking_timeout();
}

// The scheduler chooses the sources of hot rows, and the draft's pins suffice only for its own readable set.
bool PlanService::is_outdated(const PlanTask& task) {
  read_log();
  return task.is_drafted && task.position.membership_count != state_.membership_count;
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
  read_log();
  jobs_.clear();
  for (PlanTask* task : tasks) {
    if (!task->is_drafted) planner_.read_row_states(*task);
    jobs_.push_back(&task->job);
  }
  if (copies_) {
    for (PlanTask* task : tasks) copies_->add_rows(*task);
    copies_->count_requests(get_round(start_time), jobs_);
  }
  scheduler_.plan_round(get_round(start_time), jobs_);
  if (copies_) copies_->send_loads(jobs_);
  context_.status.planning_time.add_sample(context_.get_time() - start_time);
  return get_round(start_time);
}

void PlanService::fill_context(Round round, const PlanPosition& position, PlanReply& reply) const {
  reply.term = state_.view->term;
  reply.roster_epoch = state_.view->roster_epoch;
  reply.read_index = position.read_index;
  reply.cursor_lag = state_.changes.get_cursor() - position.change_cursor;
  reply.discard_cursor = state_.changes.get_discard_cursor();
  reply.round = round;
  reply.readable = state_.positions.readable - state_.positions.slow;
}

void PlanService::record_grants(const PlanJob& job, Round round) {
  if (!budget_.is_limited()) return;
  lags_.record_runs(round, job.drafted_runs);
  lags_.record_grants(round, job.grants);
  for (const CopyRead& read : job.copy_reads) {
    const Grant grant{static_cast<Position>(read.location), read.round_offset};
    if (is_member_location(read.location)) lags_.record_grants(round, {&grant, 1});
  }
}

EncodedPlan PlanService::fill_reply(PlanTask& task, Round round, PlanReply& reply) {
  const PlanRequest& request = task.request;
  if (task.code == ReplyCode::kRetry) context_.catalog.refresh_if_idle();
  if (task.code != ReplyCode::kOk)
    return {
        .request_id = request.request_id, .code = task.code, .unknown_table_index = task.refused_table_index};
  PlanJob& job = task.job;
  const bool is_busy = job.retry_after_rounds != 0;
  record_grants(job, round);
  reply.retry_after_rounds = job.retry_after_rounds;
  reply.wait_rounds = job.wait_rounds;
  reply.continues_change_log = planner_.get_changes().is_continued(request);
  reply.changed_items.swap(task.changed_items);
  reply.set_sizes.swap(job.set_sizes);
  reply.grants.swap(job.grants);
  reply.copy_grants.clear();
  if (copies_) copies_->list_grants(job, reply.copy_grants);
  reply.pins.clear();
  reply.round_runs.clear();
  record_sets(count_sets(reply.set_sizes), context_.status);
  if (!is_busy) {
    reply.pins.swap(task.pins);
    if (task.is_drafted) {
      record_sets(task.draft.counts, context_.status);
      merge_draft(task.draft, job, reply);
    }
    if (!task.closed_items.empty()) remove_closed_items(task.closed_items, reply);
  }
  reply.generations = planner_.find_generations(request);
  reply.generations.intersect_with(task.generations);

  CoordinatorStatus& status = context_.status;
  status.busy_replies += is_busy ? 1 : 0;
  status.granted_tokens += reply.grants.size() + reply.copy_grants.size();
  status.copy_reads += reply.copy_grants.size();
  return {.request_id = request.request_id,
          .code = is_busy ? ReplyCode::kBusy : ReplyCode::kOk,
          .request_cursor = planner_.get_changes().find_cursor(request).value_or(kNoCursor)};
}

}  // namespace batchstore
