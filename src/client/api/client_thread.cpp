#include "client/api/client_thread.h"

#include <fmt/core.h>
#include <pthread.h>

#include <atomic>
#include <cstdio>
#include <tuple>

#include "client/api/cancellation_scope.h"
#include "client/api/deadline_scope.h"
#include "client/phases/phase_names.h"
#include "client/read/flow_controller.h"
#include "client/row_ids.h"
#include "io/background_thread.h"
#include "io/backoff.h"

namespace batchstore::client {
namespace {

using Phase = Operation::State::Phase;

// A larger lookup waits for all queued writes of its table, because comparing its ids would block the thread.
constexpr size_t kMaxComparedIds = size_t{1} << 20U;

// Returns how many fork() calls separate this process from the one that first called this function.
uint64_t get_fork_count() {
  static std::atomic<uint64_t> fork_count = 0;
  [[maybe_unused]] static const int registration = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });
  return fork_count.load(std::memory_order_relaxed);
}

bool has_outdated_binding(const CallParts& parts) {
  return std::ranges::any_of(parts, [](const CallPart& part) {
    return part.binding && requires_larger_table(*part.binding->get_spec(), {&part.max_id, 1});
  });
}

// The tables of a lookup that have equal keys share a call.
std::tuple<PoolId, size_t, bool, bool> get_lookup_key(const CallPart& part) {
  return {part.spec->pool, FlowController::get_width_class(get_row_bytes(part.spec->options)),
          part.uses_cache, part.spec->is_keyed()};
}

// A call that was refused may succeed once this has changed: after a migration, or a keyed table's resize.
std::pair<TableId, uint64_t> get_table_extent(const TableSpec& table) {
  return {table.id, table.is_keyed() ? table.options.row_count : 0};
}

}  // namespace

Status make_forked_client_status() {
  return {ErrorCode::kInvalidArgument, "the client was connected before fork(); connect again"};
}

Operation fail_operation(Status status, const CompletionCallback& on_complete) {
  if (on_complete) on_complete(status);
  auto operation = std::make_shared<Operation::State>();
  operation->result = std::move(status);
  return Operation(operation);
}

std::shared_ptr<ClientThread> ClientThread::start(std::unique_ptr<ClientEngine> engine) {
  auto thread = std::make_shared<ClientThread>();
  thread->engine_ = std::move(engine);
  thread->dispatcher_ = std::make_unique<LookupDispatcher>(*thread->engine_);
  thread->fork_count_ = get_fork_count();
  thread->thread_ = start_background_thread("batchstore-io", [thread] { thread->run_loop(); });
  return thread;
}

bool ClientThread::is_in_this_process() const { return fork_count_ == get_fork_count(); }

void ClientThread::run_loop() {
  engine_->loop->run();
  const std::scoped_lock lock(mutex_);
  dispatcher_.reset();
  engine_.reset();
}

Status ClientThread::prepare_submission(const OperationRequest& request) {
  return is_in_this_process() ? callback_thread_->prepare_callback(request.on_complete)
                              : make_forked_client_status();
}

Operation ClientThread::submit_operation(OperationRequest request) {
  if (Status status = prepare_submission(request); !status.ok())
    return fail_operation(std::move(status), request.on_complete);
  auto operation = std::make_shared<Operation::State>();
  operation->thread = shared_from_this();
  const Duration now = engine_->loop->get_time();
  for (CallPart& part : request.parts) {
    uint64_t max_id = 0;
    for (const int64_t id : part.ids) max_id = std::max(max_id, static_cast<uint64_t>(id));
    part.max_id = static_cast<int64_t>(max_id);
  }
  operation->submission_time = now;
  operation->deadline = now + std::clamp(request.timeout, Duration{}, kMaxTimeout);
  operation->request = std::move(request);
  engine_->loop->post([this, operation] { schedule_operation(operation); });
  return Operation(operation);
}

Status ClientThread::run_call(Duration timeout, CallStarter start_call) {
  CallParts parts;
  parts.push_back({std::move(start_call)});
  return run_calls(timeout, std::move(parts));
}

Status ClientThread::run_calls(Duration timeout, CallParts parts) {
  OperationRequest request{std::move(parts), DeadlineScope::limit_timeout(timeout)};
  // The mutex orders the submission and a stop request, so no call runs after request_stop has returned.
  std::mutex submission_mutex;
  std::optional<Operation> operation;
  const std::stop_token stop_token = CancellationScope::get_token();
  const std::stop_callback on_stop(stop_token, [&] {
    const std::scoped_lock lock(submission_mutex);
    if (operation) operation->cancel();
  });
  std::unique_lock lock(submission_mutex);
  if (stop_token.stop_requested()) return {ErrorCode::kCancelled, "the call was cancelled"};
  const Operation& submitted = operation.emplace(submit_operation(std::move(request)));
  lock.unlock();
  return submitted.wait();
}

void ClientThread::schedule_operation(const OperationPointer& operation) {
  if (operation->phase == Phase::kCompleted) return;
  operations_.insert(operation);
  operation->late_time = engine_->loop->get_time() - operation->submission_time;
  const bool is_waiting = wait_for_queued_writes(operation);
  if (operation->request.is_queued_write) {
    QueuedWrite& write = queued_writes_.emplace_back(QueuedWrite{operation.get()});
    size_t id_count = 0;
    for (const CallPart& part : operation->request.parts) id_count += part.ids.size();
    try {
      write.rows.reserve(id_count);
    } catch (const std::bad_alloc&) {
      std::construct_at(&write.rows);  // Abseil's sets are not exception-safe. This one owns no memory yet.
      return complete_operation(operation,
                                {ErrorCode::kUnavailable, "out of memory for the ids of a queued write"});
    }
    for (const CallPart& part : operation->request.parts) {
      for (const int64_t id : part.ids) write.rows.emplace(part.table, id);
    }
  }
  if (!is_waiting) start_operation(operation);
}

bool ClientThread::wait_for_queued_writes(const OperationPointer& operation) {
  const CallParts& parts = operation->request.parts;
  for (QueuedWrite& write : queued_writes_) {
    const auto shares_row = [&](const CallPart& part) {
      if (!part.is_write && part.ids.size() > kMaxComparedIds)
        return std::ranges::count(write.operation->request.parts, part.table, &CallPart::table) != 0;
      return std::ranges::any_of(part.ids, [&](int64_t id) { return write.rows.contains({part.table, id}); });
    };
    if (std::ranges::none_of(parts, shares_row)) continue;
    write.dependents.push_back(operation);
    ++operation->pending_count;
  }
  if (operation->pending_count == 0) return false;
  operation->phase = Phase::kWaiting;
  operation->waiting_timer = engine_->loop->create_timer([this, waiting = std::weak_ptr(operation)] {
    complete_operation(waiting.lock(),
                       {ErrorCode::kTimeout, "timed out behind a queued write to the same rows"});
  });
  operation->waiting_timer->set_deadline(operation->deadline);
  return true;
}

void ClientThread::start_operation(const OperationPointer& operation) {
  operation->waiting_timer.reset();
  has_outdated_binding(operation->request.parts) ? refresh_bindings(operation) : start_parts(operation);
}

void ClientThread::refresh_bindings(const OperationPointer& operation, Status refusal) {
  operation->phase = Phase::kRefreshing;
  CallParts& parts = operation->request.parts;
  std::vector<std::pair<TableId, uint64_t>> used_extents;
  for (CallPart& part : parts) {
    used_extents.push_back(part.spec ? get_table_extent(*part.spec) : std::pair<TableId, uint64_t>());
    part.spec = part.binding->get_spec();
    if (part.state_binding) part.state_spec = part.state_binding->get_spec();
  }
  auto on_catalog = [this, operation, &parts, used_extents = std::move(used_extents),
                     refusal = std::move(refusal)](const Result<CatalogReply>& reply) {
    if (operation->phase != Phase::kRefreshing) return;
    Status status = reply.get_status();
    for (const CallPart& part : parts) {
      if (status.ok()) status = part.binding->update_entry(reply->catalog.tables, part.spec);
      if (status.ok() && part.state_binding)
        status = part.state_binding->update_entry(reply->catalog.tables, part.state_spec);
      if (status.ok() && !part.spec->is_keyed())
        status = validate_row_arguments(*part.binding->get_spec(), 0, part.ids, 0, 0);
    }
    if (!status.ok()) return complete_operation(operation, status.code == refusal.code ? refusal : status);
    const auto get_extent = [](const CallPart& part) { return get_table_extent(*part.binding->get_spec()); };
    if (refusal.ok() || !std::ranges::equal(parts, used_extents, {}, get_extent))
      return start_parts(operation);
    // A cached catalog may lack the migration.
    reply->is_cached ? schedule_restart(operation, false) : complete_operation(operation, refusal);
  };
  operation->refresh_call =
      engine_->core->submit_command(ListTables{}, operation->deadline, std::move(on_catalog));
}

void ClientThread::start_parts(const OperationPointer& operation) {
  GenerationRange name_generations;
  bool has_moved_state = false;
  for (CallPart& part : operation->request.parts) {
    if (part.binding) part.spec = part.binding->resolve_name(name_generations);
    if (!part.state_binding) continue;
    part.state_spec = part.state_binding->get_spec();
    has_moved_state |= part.state_spec->parent_id != part.spec->id;
  }
  if (name_generations.is_empty() || has_moved_state) return refresh_bindings(operation);
  bool has_new_table = false;
  for (CallPart& part : operation->request.parts) {
    if (part.binding && part.binding->follows_name())
      has_new_table |= std::exchange(part.table, part.spec->origin_id) != part.spec->origin_id;
  }
  if (has_new_table && wait_for_queued_writes(operation)) return;
  operation->phase = Phase::kRunning;
  operation->pending_count = 0;
  CallParts& parts = operation->request.parts;
  if (parts.empty()) return complete_operation(operation, {});
  if (!parts[0].start_call) return start_lookups(operation);
  for (CallPart& part : parts) {
    StatusCallback on_complete = make_call_callback(operation);
    if (!part.binding) on_complete = add_lateness_check(*operation, std::move(on_complete));
    part.call = part.start_call(*engine_->core, part, operation->deadline, std::move(on_complete));
  }
}

StatusCallback ClientThread::make_call_callback(const OperationPointer& operation) {
  ++operation->pending_count;
  return [this, operation](Status status) {
    merge_status(operation->status, std::move(status));
    if (--operation->pending_count == 0) finish_parts(operation);
  };
}

void ClientThread::start_lookups(const OperationPointer& operation) {
  LookupOptions options{
      operation->request.is_background,
      &operation->generations,
      {&operation->phases, engine_->loop->get_time() - operation->submission_time, operation->late_time}};
  CallParts& parts = operation->request.parts;
  absl::InlinedVector<CallPart*, 1> remaining_parts;
  for (CallPart& part : parts) remaining_parts.push_back(&part);
  absl::InlinedVector<TableRows, 1> lookups;
  for (std::span<CallPart*> remaining = remaining_parts; !remaining.empty();
       remaining = remaining.subspan(lookups.size())) {
    const auto key = get_lookup_key(*remaining[0]);
    const auto has_key = [&](const CallPart* part) { return get_lookup_key(*part) == key; };
    const size_t match_count = remaining.size() - std::ranges::partition(remaining, has_key).size();
    lookups.clear();
    const bool is_keyed = remaining[0]->spec->is_keyed();
    std::vector<std::shared_ptr<const TableSpec>> parents;
    for (const CallPart* part :
         remaining.first(std::min(match_count, kMaxLookupTables / (is_keyed ? 2 : 1)))) {
      lookups.push_back({part->spec.get(), part->ids, part->rows, part->versions});
      if (is_keyed && part->spec->parent_id != 0)
        lookups.back().parent = parents.emplace_back(part->binding->get_parent()).get();
    }
    options.uses_cache = remaining[0]->uses_cache;
    remaining[0]->call =
        is_keyed
            ? engine_->core->get_keys(*dispatcher_, lookups, options, operation->deadline,
                                      make_call_callback(operation))
            : dispatcher_->get_rows(lookups, options, operation->deadline, make_call_callback(operation));
  }
}

StatusCallback ClientThread::add_lateness_check(const Operation::State& operation,
                                                StatusCallback on_complete) {
  LatenessProbe& probe = *engine_->lateness_probe;
  probe.add_user();
  const Duration initial_late_time = probe.get_late_time(engine_->loop->get_time());
  return [this, &probe, &operation, initial_late_time,
          on_complete = std::move(on_complete)](Status status) mutable {
    const Duration now = engine_->loop->get_time();
    const Duration late_time = operation.late_time + probe.get_late_time(now) - initial_late_time;
    probe.remove_user();
    if (now >= operation.deadline &&
        (status.code == ErrorCode::kUnavailable || status.code == ErrorCode::kTimeout)) {
      // Lateness explains a lack of replies, but not a connection error that the client has observed.
      if (Status lateness = check_late_time(late_time, now - operation.submission_time); !lateness.ok())
        status = engine_->core->prepend_refusal(operation.submission_time, std::move(lateness));
    }
    on_complete(std::move(status));
  };
}

void ClientThread::finish_parts(const OperationPointer& operation) {
  Status status = std::exchange(operation->status, {});
  const auto may_have_new_entry = [](const CallPart& part) {
    return part.binding && !part.is_write &&
           (part.binding->follows_name() || has_added_row(*part.spec, {&part.max_id, 1}));
  };
  const bool needs_refresh = status.code == ErrorCode::kNotFound &&
                             std::ranges::any_of(operation->request.parts, may_have_new_entry);
  // The tables of one call are read from the same side of a restore too.
  const bool spans_restore = std::exchange(operation->generations, {}).is_empty() &&
                             (status.ok() || status.code == ErrorCode::kUnwrittenRow);
  const bool may_have_changed =
      (status.code == ErrorCode::kNotFound || status.code == ErrorCode::kTableFull) &&
      operation->request.parts[0].binding;
  if (operation->phase == Phase::kCancelling || !(may_have_changed || spans_restore))
    return complete_operation(operation, std::move(status));
  if (needs_refresh || spans_restore) return schedule_restart(operation, needs_refresh);
  schedule_restart(operation, true, std::move(status));
}

void ClientThread::schedule_restart(const OperationPointer& operation, bool needs_refresh, Status refusal) {
  EventLoop& loop = *engine_->loop;
  operation->phase = Phase::kRefreshing;
  operation->waiting_timer = loop.create_timer(
      [this, needs_refresh, refusal = std::move(refusal), waiting = std::weak_ptr(operation)] {
        needs_refresh ? refresh_bindings(waiting.lock(), refusal) : start_parts(waiting.lock());
      });
  operation->waiting_timer->set_deadline(std::min(
      operation->deadline, loop.get_time() + kRetryBackoff.draw_delay(loop, operation->restart_count++)));
}

void ClientThread::complete_operation(const OperationPointer& operation, Status status) {
  operation->phase = Phase::kCompleted;
  operation->waiting_timer.reset();
  operations_.erase(operation);
  record_lookup(*operation);
  {
    const std::scoped_lock lock(mutex_);
    statistics_ = dispatcher_->get_statistics();
    engine_->lookup_recorder.fill_statistics(statistics_);
  }
  OperationRequest& request = operation->request;
  for (CallPart& part : request.parts) part.input_copy.reset();
  if (is_internal_callback(request.on_complete)) std::exchange(request.on_complete, nullptr)(status);
  {
    const std::scoped_lock lock(operation->mutex);
    operation->result = status;
  }
  operation->completion.notify_all();
  if (request.on_result) std::exchange(request.on_result, nullptr)();
  if (request.on_complete)
    callback_thread_->post_callback(std::exchange(request.on_complete, nullptr), std::move(status));
  if (request.is_queued_write) release_dependents(*operation);
}

void ClientThread::record_lookup(Operation::State& operation) {
  const OperationRequest& request = operation.request;
  if (request.parts.empty() || !request.parts[0].binding || request.parts[0].is_write) return;
  const Duration now = engine_->loop->get_time();
  operation.phases.client_queue += now - operation.submission_time - sum_phases(operation.phases);
  if (request.phases != nullptr) *request.phases = operation.phases;
  size_t id_count = 0;
  for (const CallPart& part : request.parts) id_count += part.ids.size();
  const std::shared_ptr<const TableSpec> table = request.parts[0].binding->get_spec();
  const std::optional<std::string> line = engine_->lookup_recorder.record_lookup(
      {operation.phases, table->name, request.parts.size(), id_count, request.is_background}, now);
  if (line) std::ignore = std::fputs(fmt::format("batchstore: {}\n", *line).c_str(), stderr);
}

void ClientThread::release_dependents(const Operation::State& write) {
  const auto entry = std::ranges::find(queued_writes_, &write, &QueuedWrite::operation);
  if (entry == queued_writes_.end()) return;  // Cancelled before it was scheduled, or the thread is stopping.
  const std::vector<OperationPointer> dependents = std::move(entry->dependents);
  queued_writes_.erase(entry);
  for (const OperationPointer& operation : dependents) {
    if (operation->phase == Phase::kWaiting && --operation->pending_count == 0) start_operation(operation);
  }
}

void ClientThread::cancel_operation(const OperationPointer& operation) {
  if (operation->phase == Phase::kWaiting || operation->phase == Phase::kRefreshing) {
    complete_operation(operation, {ErrorCode::kCancelled, "the call was cancelled"});
    return engine_->core->cancel_call(operation->refresh_call);
  }
  if (operation->phase == Phase::kRunning) operation->phase = Phase::kCancelling;
  for (const CallPart& part : operation->request.parts) {
    if (operation->phase == Phase::kCancelling) dispatcher_->cancel_call(part.call);
  }
}

void ClientThread::cancel_call(const std::shared_ptr<Operation::State>& operation) {
  {
    const std::scoped_lock lock(mutex_);
    if (!is_stopping_) engine_->loop->post([this, operation] { cancel_operation(operation); });
  }
  std::ignore = Operation(operation).wait();
}

void ClientThread::stop() {
  if (!is_in_this_process())
    return;  // The thread's reference to this object keeps the parent's sockets open.
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    engine_->loop->post([this] {
      queued_writes_.clear();
      for (const OperationPointer& operation : std::exchange(operations_, {})) cancel_operation(operation);
      dispatcher_->stop();
      engine_->loop->stop();
    });
  }
  thread_.join();
  callback_thread_->stop();
}

ClientStatistics ClientThread::get_statistics() const {
  if (!is_in_this_process()) return {};
  const std::scoped_lock lock(mutex_);
  return statistics_;
}

}  // namespace batchstore::client
