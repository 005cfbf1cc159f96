#include "coordinator/plan_dispatcher.h"

#include "common/check.h"
#include "coordinator/snapshot_policy.h"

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

}  // namespace

PlanDispatcher::PlanDispatcher(const CoordinatorContext& context, const GroupState& group,
                               TermConfirmer& confirmer, PlanService& plans)
    : context_(context),
      group_(group),
      confirmer_(confirmer),
      plans_(plans),
      round_duration_(context.environment.config.get_round_duration()),
      round_timer_(context.environment.runtime.create_timer([this] { plan_waiting_requests(); })) {}

const std::shared_ptr<PlanDispatcher::Session>& PlanDispatcher::open_session(ConnectionId connection) {
  std::shared_ptr<Session>& session = sessions_[connection];
  if (session) return session;
  session = std::make_shared<Session>(Session{.connection = connection});
  session->send_timer = context_.environment.runtime.create_timer(
      [this, &state = *session] { send_answers(state, plans_.get_round(context_.get_time())); });
  return session;
}

std::unique_ptr<PlanDispatcher::Request> PlanDispatcher::allocate_request() {
  if (free_requests_.empty()) return std::make_unique<Request>();
  std::unique_ptr<Request> request = std::move(free_requests_.back());
  free_requests_.pop_back();
  return request;
}

void PlanDispatcher::release_request(std::unique_ptr<Request> request) {
  const size_t item_capacity = request->task.request.items.capacity() +
                               request->task.request.cached_items.capacity() +
                               request->task.request.tables.capacity();
  if (free_requests_.size() * std::max(item_capacity, kMaxSmallLookupRows) < kMaxWaitingItems)
    free_requests_.push_back(std::move(request));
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
    std::unique_ptr<Request> request = allocate_request();
    request->session = session;
    PlanTask& task = request->task;
    // One client's malformed request must not close the connection that a gateway's clients share.
    const bool is_valid = decode_plan_request(encoded, ++batch.last_id, task.request);
    request->is_prepared = is_leading || !is_valid;
    task.code = ReplyCode::kInvalidArgument;
    if (!is_valid) task.request.tables.clear();
    if (is_leading && is_valid) prepare_request(*request);
    if (plans_early && task.needs_planning() && !task.request.is_background) {
      enqueue_request(*session, std::move(request));
    } else {
      deferred_bytes += sizeof(Request) + encoded.body.size();
      batch.deferred_requests.push_back(std::move(request));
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

GenerationRange PlanDispatcher::find_generations(const Request& request) const {
  GenerationRange range;
  for (const PlanTable& table : request.task.request.tables)
    range.intersect_with(find_generation_range(group_.tables.get_catalog(), group_.view, table.id));
  return range;
}

void PlanDispatcher::prepare_request(Request& request) {
  plans_.prepare_task(request.task);
  request.generations = find_generations(request);
}

void PlanDispatcher::confirm_batch(Session& session, UnconfirmedBatch& batch) {
  const Duration now = context_.get_time();
  session.confirmed_id = batch.last_id;
  for (std::unique_ptr<Request>& request : batch.deferred_requests) {
    PlanTask& task = request->task;
    const std::optional<uint32_t> remaining_rounds =
        reduce_remaining_rounds(task.request.remaining_rounds, now - batch.arrival_time, round_duration_);
    if (!remaining_rounds) {
      lose_request(session, std::move(request));
      continue;
    }
    task.request.remaining_rounds = *remaining_rounds;
    if (!request->is_prepared) prepare_request(*request);
    task.needs_planning() ? enqueue_request(session, std::move(request))
                          : session.answers.push_back(std::move(request));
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
  session.waiting_count -= std::erase_if(waiting_requests_, [&](const std::unique_ptr<Request>& request) {
    const uint64_t id = request->task.request.request_id;
    if (id < batch.first_id || id > batch.last_id || request->session.lock().get() != &session) return false;
    waiting_item_count_ -= request->task.request.items.size();
    return true;
  });
  session.send_timer->set_deadline(Duration{});
}

void PlanDispatcher::lose_request(Session& session, std::unique_ptr<Request> request) {
  session.lost_ids.push_back(request->task.request.request_id);
  release_request(std::move(request));
  session.send_timer->set_deadline(Duration{});
}

void PlanDispatcher::enqueue_request(Session& session, std::unique_ptr<Request> request) {
  if (waiting_requests_.size() == kMaxWaitingRequests || waiting_item_count_ >= kMaxWaitingItems)
    return lose_request(session, std::move(request));
  waiting_item_count_ += request->task.request.items.size();
  ++session.waiting_count;
  waiting_requests_.push_back(std::move(request));
  resume_planning();
}

void PlanDispatcher::resume_planning() {
  if (round_timer_->is_set() || waiting_requests_.empty()) return;
  round_timer_->set_deadline(round_duration_ * static_cast<int64_t>(unplanned_round_));
}

// A plan without the closed rows would cost their clients retries and a backoff. These are the recently
// written rows, so under skew nearly every lookup has one.
bool PlanDispatcher::can_plan_next_request() const {
  return !waiting_requests_.empty() && !plans_.awaits_recovery(waiting_requests_.front()->task);
}

void PlanDispatcher::plan_waiting_requests() {
  planned_tasks_.clear();
  answered_sessions_.clear();
  for (size_t item_count = 0; item_count < kMaxItemsPerTurn && can_plan_next_request();
       waiting_requests_.pop_front()) {
    std::unique_ptr<Request>& request = waiting_requests_.front();
    const std::shared_ptr<Session> session = request->session.lock();
    waiting_item_count_ -= request->task.request.items.size();
    if (!session) continue;
    item_count += request->task.request.items.size();
    planned_tasks_.push_back(&request->task);
    answered_sessions_.push_back(session.get());
    --session->waiting_count;
    session->answers.push_back(std::move(request));
  }
  if (can_plan_next_request()) round_timer_->set_deadline(Duration{});
  if (planned_tasks_.empty()) return;
  const Round round = plans_.plan_tasks(planned_tasks_);
  unplanned_round_ = round + 1;
  for (Session* session : answered_sessions_) {
    if (!session->answers.empty()) send_answers(*session, round);
  }
}

void PlanDispatcher::send_answers(Session& session, Round round) {
  session.send_timer->cancel();
  for (std::unique_ptr<Request>& request : session.answers) {
    if (encoded_plans_.size() >= kMaxPlanBatchBytes) send_batch(session, round);
    EncodedPlan& plan = output_.plans.emplace_back(plans_.fill_reply(request->task, round, reply_));
    plan.is_unconfirmed = plan.request_id > session.confirmed_id;
    if (plan.awaits_confirmation()) session.last_unconfirmed_id = plan.request_id;
    reply_.generations = find_generations(*request);
    reply_.generations.intersect_with(request->generations);
    const size_t size =
        plan_sizes_.emplace_back(plan.has_context() ? wire::get_encoded_size(reply_, reply_.generations) : 0);
    encoded_plans_.resize(encoded_plans_.size() + size);
    if (size != 0)
      wire::encode_into(&encoded_plans_[encoded_plans_.size() - size], reply_, reply_.generations);
    release_request(std::move(request));
  }
  session.answers.clear();
  send_batch(session, round);
}

void PlanDispatcher::send_batch(Session& session, Round round) {
  Bytes bodies = encoded_plans_;
  for (size_t index = 0; index < plan_sizes_.size(); bodies = bodies.subspan(plan_sizes_[index++]))
    output_.plans[index].body = bodies.first(plan_sizes_[index]);
  output_.group = context_.get_group();
  output_.lost_ids = std::exchange(session.lost_ids, {});
  output_.confirmed_id = session.confirmed_id;
  group_.commits.get_changes().fill_batch(output_, session.listed_cursor, session.is_gateway);
  plans_.fill_context(round, reply_);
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
