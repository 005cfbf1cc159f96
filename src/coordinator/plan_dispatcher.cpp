#include "coordinator/plan_dispatcher.h"

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kMaxWaitingRequests = 8192;
constexpr size_t kMaxWaitingItems = kMaxWaitingRequests * kMaxSmallLookupRows;
// A backlog is planned in several turns of the event loop, so that heartbeats leave between them.
constexpr size_t kMaxItemsPerTurn = kMaxPlanItems;
// While gateways send at every tick, one probe of the term serves all their batches of this long, but
// of half a tick to one tick.
constexpr Duration kGatewayProbeInterval = std::chrono::microseconds(700);
// A gateway that sends nothing for this long has no more requests, as opposed to a delayed packet.
constexpr int kTicksUntilIdle = 3;
// If this many drafts of a request are outdated, the leader's thread plans it, so that it cannot starve.
constexpr uint32_t kMaxDraftCount = 2;
// A connection that has sent this many batches in a row is taken to be the only active one.
constexpr uint64_t kLoneSenderBatchCount = 4;

bool can_plan_unconfirmed(const PlanTask& task) {
  return task.needs_planning() && !task.request.is_background;
}

}  // namespace

PlanDispatcher::PlanDispatcher(const CoordinatorContext& context, GroupState& group, TermConfirmer& confirmer,
                               PlanService& plans)
    : context_(context),
      group_(group),
      confirmer_(confirmer),
      plans_(plans),
      planners_(context, group.plan_log, plans,
                [this](std::unique_ptr<PlanTask> task) { handle_draft(std::move(task)); }),
      round_duration_(context.environment.config.get_round_duration()),
      round_timer_(context.environment.runtime.create_timer([this] { plan_waiting_tasks(); })) {}

const std::shared_ptr<PlanDispatcher::Session>& PlanDispatcher::open_session(ConnectionId connection) {
  std::shared_ptr<Session>& session = sessions_[connection];
  if (session) return session;
  session = std::make_shared<Session>(Session{.connection = connection});
  session->send_timer = context_.environment.runtime.create_timer(
      [this, &state = *session] { send_answers(state, plans_.get_round(context_.get_time())); });
  return session;
}

PlanDispatcher::Session* PlanDispatcher::find_session(const PlanTask& task) const {
  const auto entry = sessions_.find(task.connection);
  return entry == sessions_.end() ? nullptr : entry->second.get();
}

std::unique_ptr<PlanTask> PlanDispatcher::allocate_task() {
  if (free_tasks_.empty()) return std::make_unique<PlanTask>();
  std::unique_ptr<PlanTask> task = std::move(free_tasks_.back());
  free_tasks_.pop_back();
  task->is_prepared = false;
  task->body.clear();
  task->draft_count = 0;
  return task;
}

void PlanDispatcher::release_task(std::unique_ptr<PlanTask> task) {
  const PlanRequest& request = task->request;
  const size_t item_capacity = request.items.capacity() + request.cached_items.capacity() +
                               request.cached_ages.capacity() + request.tables.capacity() +
                               task->body.capacity() / sizeof(PlanItem);
  if (free_tasks_.size() * std::max(item_capacity, kMaxSmallLookupRows) < kMaxWaitingItems)
    free_tasks_.push_back(std::move(task));
}

bool PlanDispatcher::handle_frame(ConnectionId connection, Bytes frame) {
  if (!decode_message(frame, input_) || input_.group != context_.get_group() || input_.requests.empty() ||
      input_.requests.size() > kMaxPlanBatchRequests || input_.tick < Duration{} || input_.tick > kMaxTick) {
    return false;
  }
  const Duration now = context_.get_time();
  const std::shared_ptr<Session> session = open_session(connection);
  session->is_gateway = input_.is_from_gateway;
  session->tick = input_.tick;
  session->arrival_time = now;
  if (std::exchange(last_sender_, connection) != connection) last_sender_batch_count_ = 0;
  ++last_sender_batch_count_;
  context_.status.plan_requests += input_.requests.size();
  ++context_.status.plan_request_batches;

  const bool is_leading = group_.is_leading(now);
  const Duration probe_interval = std::clamp(kGatewayProbeInterval, input_.tick / 2, input_.tick);
  // If the reads would return before the next batch, the watermark would need a message of its own. The wait
  // for the confirmation is then short against the tick, and halves the messages to this gateway.
  const bool plans_early = input_.tick <= probe_interval + 2 * confirmer_.get_round_trip();
  UnconfirmedBatch batch{session, input_.first_request_id, input_.first_request_id - 1, now};
  size_t deferred_bytes = 0;
  for (const EncodedPlanRequest& encoded : input_.requests) {
    std::unique_ptr<PlanTask> task = allocate_task();
    task->connection = connection;
    task->request.request_id = ++batch.last_id;
    task->request.remaining_rounds = encoded.remaining_rounds;
    // One client's malformed request must not close the connection that a gateway's clients share.
    if (planners_.should_draft(encoded)) {
      task->body.assign(encoded.body.begin(), encoded.body.end());
    } else if (decode_task(*task, encoded.body) && is_leading) {
      plans_.prepare_task(*task);
    }
    if (plans_early && is_leading && !task->body.empty()) {
      request_draft(*session, std::move(task));
    } else if (plans_early && task->is_prepared && can_plan_unconfirmed(*task)) {
      enqueue_task(*session, std::move(task));
    } else {
      deferred_bytes += sizeof(PlanTask) + encoded.body.size();
      batch.deferred_tasks.push_back(std::move(task));
    }
  }
  confirmer_.confirm_term(
      deferred_bytes,
      [this, batch = std::move(batch)](bool is_confirmed) mutable {
        const std::shared_ptr<Session> owner = batch.session.lock();
        if (owner) is_confirmed ? confirm_batch(*owner, batch) : lose_batch(*owner, batch);
      },
      probe_interval);
  return true;
}

void PlanDispatcher::confirm_batch(Session& session, UnconfirmedBatch& batch) {
  const Duration now = context_.get_time();
  session.confirmed_id = batch.last_id;
  for (std::unique_ptr<PlanTask>& task : batch.deferred_tasks) {
    const std::optional<uint32_t> remaining_rounds =
        reduce_remaining_rounds(task->request.remaining_rounds, now - batch.arrival_time, round_duration_);
    if (!remaining_rounds) {
      lose_task(session, std::move(task));
      continue;
    }
    task->request.remaining_rounds = *remaining_rounds;
    if (!task->body.empty()) {
      request_draft(session, std::move(task));
      continue;
    }
    if (!task->is_prepared) plans_.prepare_task(*task);
    enqueue_task(session, std::move(task));
  }
  for (std::unique_ptr<PlanTask>& task : std::exchange(session.unconfirmed_drafts, {})) {
    task->request.request_id <= batch.last_id ? enqueue_task(session, std::move(task))
                                              : session.unconfirmed_drafts.push_back(std::move(task));
  }
  if (session.send_timer->is_set()) return;
  if (session.answers.empty() && session.last_unconfirmed_id < batch.first_id) return;
  // The next plans carry the watermark if they leave in this round, or before the reads can have returned.
  if (session.waiting_count != 0 && (session.is_gateway || session.answers.empty())) return;
  const Duration limit = now + confirmer_.get_round_trip();
  const bool is_next_batch_near = session.arrival_time + session.tick <= limit;
  session.send_timer->set_deadline(
      is_next_batch_near
          ? std::min(session.arrival_time + kTicksUntilIdle * session.tick, limit + round_duration_)
          : Duration{});
}

void PlanDispatcher::lose_batch(Session& session, const UnconfirmedBatch& batch) {
  for (uint64_t id = batch.first_id; id != batch.last_id + 1; ++id) session.lost_ids.push_back(id);
  for (TaskQueue* queue : {&small_tasks_, &drafted_tasks_}) {
    session.waiting_count -= std::erase_if(queue->tasks, [&](const std::unique_ptr<PlanTask>& task) {
      const uint64_t id = task->request.request_id;
      if (id < batch.first_id || id > batch.last_id || task->connection != session.connection) return false;
      queue->item_count -= task->request.items.size();
      return true;
    });
  }
  // This also ends the drafts that returned after the loss of their own batch.
  for (std::unique_ptr<PlanTask>& task : std::exchange(session.unconfirmed_drafts, {})) {
    task->request.request_id <= batch.last_id ? lose_task(session, std::move(task))
                                              : session.unconfirmed_drafts.push_back(std::move(task));
  }
  session.send_timer->set_deadline(Duration{});
}

void PlanDispatcher::lose_task(Session& session, std::unique_ptr<PlanTask> task) {
  session.lost_ids.push_back(task->request.request_id);
  release_task(std::move(task));
  session.send_timer->set_deadline(Duration{});
}

void PlanDispatcher::request_draft(Session& session, std::unique_ptr<PlanTask> task) {
  planners_.is_full() ? lose_task(session, std::move(task)) : planners_.submit_task(std::move(task));
}

void PlanDispatcher::handle_draft(std::unique_ptr<PlanTask> task) {
  Session* const session = find_session(*task);
  if (session == nullptr) return release_task(std::move(task));
  if (task->request.request_id > session->confirmed_id && !can_plan_unconfirmed(*task)) {
    BATCHSTORE_PROBE("leader.draft_awaits_confirmation");
    if (session->unconfirmed_drafts.size() == kMaxPlanBatchRequests)
      return lose_task(*session, std::move(task));
    return session->unconfirmed_drafts.push_back(std::move(task));
  }
  enqueue_task(*session, std::move(task));
  if (!session->answers.empty()) session->send_timer->set_deadline(Duration{});
}

void PlanDispatcher::replace_draft(std::unique_ptr<PlanTask> task) {
  BATCHSTORE_PROBE("leader.draft_outdated");
  if (task->draft_count < kMaxDraftCount) return planners_.submit_task(std::move(task));
  if (decode_task(*task, task->body)) plans_.prepare_task(*task);
  handle_draft(std::move(task));
}

void PlanDispatcher::enqueue_task(Session& session, std::unique_ptr<PlanTask> task) {
  if (!task->needs_planning()) return session.answers.push_back(std::move(task));
  TaskQueue& queue = task->is_drafted ? drafted_tasks_ : small_tasks_;
  if (queue.tasks.size() == kMaxWaitingRequests || queue.item_count >= kMaxWaitingItems)
    return lose_task(session, std::move(task));
  queue.item_count += task->request.items.size();
  ++session.waiting_count;
  queue.tasks.push_back(std::move(task));
  set_round_timer();
}

void PlanDispatcher::resume_planning() {
  plans_.read_log();
  planners_.resume_drafting();
  set_round_timer();
}

// The requests that arrive within a round are planned together at its end, which makes them one batch of the
// code. A lone sender has nobody to wait for.
void PlanDispatcher::set_round_timer() {
  if (round_timer_->is_set() || (small_tasks_.tasks.empty() && drafted_tasks_.tasks.empty())) return;
  const Round round = last_sender_batch_count_ >= kLoneSenderBatchCount
                          ? unplanned_round_
                          : Round{plans_.get_round(context_.get_time()) + 1};
  round_timer_->set_deadline(round_duration_ * static_cast<int64_t>(round));
}

// A plan without the closed rows would cost their clients retries and a backoff. These are the recently
// written rows, so under skew nearly every lookup has one.
bool PlanDispatcher::can_plan_next_task(const TaskQueue& queue) const {
  return !queue.tasks.empty() &&
         !(plans_.awaits_recovery() && plans_.get_planner().has_closed_item(queue.tasks.front()->request));
}

void PlanDispatcher::plan_waiting_tasks() {
  plans_.read_log();
  plan_queue(small_tasks_);
  plan_queue(drafted_tasks_);
  if (can_plan_next_task(small_tasks_) || can_plan_next_task(drafted_tasks_))
    round_timer_->set_deadline(Duration{});
}

void PlanDispatcher::plan_queue(TaskQueue& queue) {
  planned_tasks_.clear();
  answered_sessions_.clear();
  for (size_t item_count = 0; item_count < kMaxItemsPerTurn && can_plan_next_task(queue);) {
    std::unique_ptr<PlanTask> task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    queue.item_count -= task->request.items.size();
    Session* const session = find_session(*task);
    if (session == nullptr) continue;
    --session->waiting_count;
    item_count += task->request.items.size();
    if (plans_.is_outdated(*task)) {
      // A watermark may have been left for this plan's message.
      session->send_timer->set_deadline(Duration{});
      replace_draft(std::move(task));
      continue;
    }
    planned_tasks_.push_back(task.get());
    answered_sessions_.push_back(session);
    session->answers.push_back(std::move(task));
  }
  if (planned_tasks_.empty()) return;
  const Round round = plans_.plan_tasks(planned_tasks_);
  unplanned_round_ = round + 1;
  for (Session* session : answered_sessions_) {
    if (!session->answers.empty()) send_answers(*session, round);
  }
}

void PlanDispatcher::send_answers(Session& session, Round round) {
  session.send_timer->cancel();
  plans_.read_log();
  PlanPosition position = plans_.get_planner().get_state().get_position();
  for (std::unique_ptr<PlanTask>& task : session.answers) {
    const PlanPosition own_position = task->needs_planning() ? task->position : position;
    if (encoded_plans_.size() >= kMaxPlanBatchBytes || (own_position != position && !output_.plans.empty()))
      send_batch(session, round, position);
    position = own_position;
    EncodedPlan& plan = output_.plans.emplace_back(plans_.fill_reply(*task, round, reply_));
    plan.is_unconfirmed = plan.request_id > session.confirmed_id;
    if (plan.awaits_confirmation())
      session.last_unconfirmed_id = std::max(session.last_unconfirmed_id, plan.request_id);
    const size_t size =
        plan_sizes_.emplace_back(plan.has_context() ? wire::get_encoded_size(reply_, reply_.generations) : 0);
    encoded_plans_.resize(encoded_plans_.size() + size);
    if (size != 0)
      wire::encode_into(&encoded_plans_[encoded_plans_.size() - size], reply_, reply_.generations);
    release_task(std::move(task));
  }
  session.answers.clear();
  send_batch(session, round, position);
}

void PlanDispatcher::send_batch(Session& session, Round round, const PlanPosition& position) {
  Bytes bodies = encoded_plans_;
  for (size_t index = 0; index < plan_sizes_.size(); bodies = bodies.subspan(plan_sizes_[index++]))
    output_.plans[index].body = bodies.first(plan_sizes_[index]);
  output_.group = context_.get_group();
  output_.lost_ids = std::exchange(session.lost_ids, {});
  output_.confirmed_id = session.confirmed_id;
  plans_.get_planner().get_state().changes.fill_batch(output_, session.listed_cursor, session.is_gateway,
                                                      context_.get_time());
  plans_.fill_context(round, position, reply_);
  output_.context = output_.change_log_id == 0 ? Bytes() : encode_plan_context(reply_, encoded_context_);
  context_.send(session.connection, output_);
  ++context_.status.plan_batches;
  output_.plans.clear();
  encoded_plans_.clear();
  plan_sizes_.clear();
}

void PlanDispatcher::end_sessions() {
  for (const auto& [connection, session] : std::exchange(sessions_, {}))
    context_.send(connection, PlanBatch{.group = context_.get_group(), .is_not_leader = true});
}

}  // namespace batchstore
