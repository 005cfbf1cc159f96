#include "client/api/client_thread.h"

#include <fmt/core.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>

#include "client/api/cancellation_scope.h"
#include "client/api/deadline_scope.h"
#include "client/phases/phase_names.h"
#include "client/row_ids.h"
#include "io/background_thread.h"
#include "io/backoff.h"

namespace batchstore::client {
namespace {

using Phase = Operation::State::Phase;

// A larger lookup waits for all queued writes of its table, because comparing its ids would block the thread.
constexpr size_t kMaxComparedIds = size_t{1} << 20U;

thread_local ClientThread* running_client = nullptr;  // Null except on an I/O thread.

thread_local bool has_begun_exit = false;
std::atomic<pid_t> exiting_process = 0;  // Set by an exit inside a callback. A forked child inherits it.
// Without queued writes, an exit waits for nothing, and so has no reason to skip callbacks.
std::atomic<bool> has_queued_write = false;

// How long an exit lets a callback of a stopping client run before that counts as blocked.
constexpr Duration kExitCallbackTimeout = std::chrono::seconds(1);

// exit() destroys the calling thread's thread_local objects before any static object.
struct ExitHook {
  ~ExitHook() { ClientThread::begin_exit(); }
};

// The first call on a thread takes the dynamic loader's lock, which a caller inside dlopen holds.
void register_exit_hook() { thread_local const ExitHook exit_hook; }

bool is_process_exiting() {
  const pid_t process = exiting_process;
  return process != 0 && process == getpid();
}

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

}  // namespace

bool is_client_thread() { return running_client != nullptr; }

bool is_exiting_thread() { return has_begun_exit; }

void suspend_main_thread_at_exit() {
  while (is_process_exiting() && gettid() == getpid()) pause();
}

void merge_status(Status& total, Status status) {
  if (total.ok() || status.code == ErrorCode::kOutcomeUnknown) total = std::move(status);
}

Status make_forked_client_status() {
  return {ErrorCode::kInvalidArgument, "the client was connected before fork(); connect again"};
}

Operation fail_operation(Status status, const std::function<void(const Status&)>& on_complete) {
  if (on_complete) on_complete(status);
  auto operation = std::make_shared<Operation::State>();
  operation->result = std::move(status);
  return Operation(operation);
}

std::shared_ptr<ClientThread> ClientThread::start(std::unique_ptr<ClientEngine> engine) {
  auto thread = std::make_shared<ClientThread>();
  thread->engine_ = std::move(engine);
  thread->fork_count_ = get_fork_count();
  thread->thread_ = start_background_thread("batchstore-io", [thread] { thread->run_loop(); });
  thread->thread_id_ = thread->thread_.get_id();
  return thread;
}

bool ClientThread::is_in_this_process() const { return fork_count_ == get_fork_count(); }

void ClientThread::run_loop() {
  running_client = this;
  engine_->loop->run();
  const std::scoped_lock lock(mutex_);
  engine_.reset();
  running_client = nullptr;
  loop_end_.notify_all();
}

Operation ClientThread::submit_operation(OperationRequest request) {
  if (!is_in_this_process()) return fail_operation(make_forked_client_status(), request.on_complete);
  auto operation = std::make_shared<Operation::State>();
  operation->thread = shared_from_this();
  operation->is_submitted_at_exit = has_begun_exit;
  if (request.is_queued_write) has_queued_write = true;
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
  if (exit_status_ && !operation->request.is_queued_write) return cancel_operation(operation);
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

void ClientThread::refresh_bindings(const OperationPointer& operation) {
  operation->phase = Phase::kRefreshing;
  for (CallPart& part : operation->request.parts) part.spec = part.binding->get_spec();
  operation->refresh_call = engine_->core->update_catalog(
      ListTables{}, operation->deadline, [this, operation](const Result<Catalog>& catalog) {
        if (operation->phase != Phase::kRefreshing) return;
        Status status = catalog.get_status();
        for (const CallPart& part : operation->request.parts) {
          if (status.ok()) status = part.binding->update_entry(catalog->tables, part.spec);
          if (status.ok()) status = validate_row_arguments(*part.binding->get_spec(), 0, part.ids, 0, 0);
        }
        status.ok() ? start_parts(operation) : complete_operation(operation, std::move(status));
      });
}

void ClientThread::start_parts(const OperationPointer& operation) {
  bool has_new_table = false;
  for (CallPart& part : operation->request.parts) {
    if (!part.binding) continue;
    part.spec = part.binding->get_spec();
    if (part.binding->follows_name())
      has_new_table |= std::exchange(part.table, part.spec->id) != part.spec->id;
  }
  if (has_new_table && wait_for_queued_writes(operation)) return;
  operation->phase = Phase::kRunning;
  operation->pending_count = operation->request.parts.size();
  if (operation->pending_count == 0) return complete_operation(operation, {});
  for (CallPart& part : operation->request.parts) {
    part.generations = &operation->generations;
    part.timing = {&operation->phases, engine_->loop->get_time() - operation->submission_time,
                   operation->late_time};
    part.call = part.start_call(*engine_->core, part, operation->deadline, [this, operation](Status status) {
      merge_status(operation->status, std::move(status));
      if (--operation->pending_count == 0) finish_parts(operation);
    });
  }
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
  if (operation->phase == Phase::kCancelling || !(needs_refresh || spans_restore))
    return complete_operation(operation, std::move(status));
  EventLoop& loop = *engine_->loop;
  operation->phase = Phase::kRefreshing;
  operation->waiting_timer = loop.create_timer([this, needs_refresh, waiting = std::weak_ptr(operation)] {
    needs_refresh ? refresh_bindings(waiting.lock()) : start_parts(waiting.lock());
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
    statistics_ = engine_->core->get_statistics();
    engine_->lookup_recorder.fill_statistics(statistics_);
  }
  operation->status = std::move(status);
  if (exit_status_) return end_operation_at_exit(*operation);
  const bool is_abandoned = operation->request.on_complete && !operation->request.has_internal_callback &&
                            !operation->is_submitted_at_exit && is_process_exiting();
  completing_operations_.push_back(operation);
  if (is_abandoned) {
    abandoned_operations_.push_back(operation);
  } else if (operation->request.on_complete) {
    run_callback(*operation);
  }
  completing_operations_.pop_back();
  {
    const std::scoped_lock lock(operation->mutex);
    operation->result = std::move(operation->status);
    operation->is_abandoned = is_abandoned;
  }
  operation->completion.notify_all();
  if (operation->request.is_queued_write) release_dependents(*operation);
}

void ClientThread::record_lookup(Operation::State& operation) {
  const OperationRequest& request = operation.request;
  if (request.parts.empty() || !request.parts[0].binding || request.parts[0].is_write) return;
  const Duration now = engine_->loop->get_time();
  operation.phases.client_queue += now - operation.submission_time - sum_phases(operation.phases);
  // During an exit, the caller's buffers may have been destroyed.
  if (request.phases != nullptr && !exit_status_) *request.phases = operation.phases;
  size_t id_count = 0;
  for (const CallPart& part : request.parts) id_count += part.ids.size();
  const std::shared_ptr<const TableSpec> table = request.parts[0].binding->get_spec();
  const std::optional<std::string> line = engine_->lookup_recorder.record_lookup(
      {operation.phases, table->name, request.parts.size(), id_count, request.is_background}, now);
  if (line) std::ignore = std::fputs(fmt::format("batchstore: {}\n", *line).c_str(), stderr);
}

void ClientThread::run_callback(Operation::State& operation) {
  if (!operation.request.has_internal_callback) register_exit_hook();
  std::unique_lock lock(mutex_);
  ++running_callback_count_;
  ++started_callback_count_;
  lock.unlock();
  std::exchange(operation.request.on_complete, nullptr)(operation.status);
  lock.lock();
  --running_callback_count_;
  loop_end_.wait(lock, [this] { return !is_suspended_; });
}

void ClientThread::end_operation_at_exit(Operation::State& operation) {
  operation.release_buffers(operation.status);
  if (!operation.request.is_queued_write) return;
  if (exit_status_) merge_status(*exit_status_, operation.status);
  release_dependents(operation);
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
    if (operation->phase == Phase::kCancelling) engine_->core->cancel_call(part.call);
  }
}

void ClientThread::cancel_call(const std::shared_ptr<Operation::State>& operation) {
  if (is_current_thread()) return cancel_operation(operation);
  {
    const std::scoped_lock lock(mutex_);
    if (!is_stopping_) engine_->loop->post([this, operation] { cancel_operation(operation); });
  }
  if (running_client != nullptr) return running_client->wait_for_cancellation(operation);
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
      engine_->loop->stop();
    });
  }
  if (is_current_thread() || (has_begun_exit && suspend_if_blocked())) {
    thread_.detach();
  } else {
    thread_.join();
  }
}

bool ClientThread::suspend_if_blocked() {
  std::unique_lock lock(mutex_);
  while (!is_suspended_) {
    const uint64_t started_count = started_callback_count_;
    if (loop_end_.wait_for(lock, kExitCallbackTimeout, [this] { return engine_ == nullptr; })) break;
    is_suspended_ = running_callback_count_ > 0 && started_callback_count_ == started_count;
  }
  return is_suspended_;
}

void ClientThread::begin_exit() {
  if (running_client == nullptr || !running_client->is_in_this_process()) return;
  has_begun_exit = true;
  if (has_queued_write) exiting_process = getpid();
  std::ignore = running_client->finish_queued_writes();
}

Status ClientThread::finish_queued_writes() {
  // A second run could write to the buffers of static objects that have been destroyed since the first.
  if (exit_status_) return *exit_status_;
  Status& status = exit_status_.emplace();
  engine_->core->abandon_running_callback();
  for (const OperationPointer& operation : std::exchange(completing_operations_, {}))
    end_operation_at_exit(*operation);
  // Only queued writes own their buffers. Those of other calls may be destroyed thread_local objects.
  for (const OperationPointer& operation : std::vector(operations_.begin(), operations_.end())) {
    if (!operation->request.is_queued_write) cancel_operation(operation);
  }
  EventLoop& loop = *engine_->loop;
  std::unique_ptr<Timer> timer;
  timer = loop.create_timer([&] {
    const Duration now = loop.get_time();
    const auto is_awaited = [&](const QueuedWrite& write) {
      return now < write.operation->deadline + std::chrono::seconds(1);
    };
    std::ranges::any_of(queued_writes_, is_awaited) ? timer->set_deadline(now + std::chrono::milliseconds(1))
                                                    : loop.stop();
  });
  timer->set_deadline(Duration{});
  loop.run();
  for (const OperationPointer& operation : operations_)
    operation->release_buffers(
        {ErrorCode::kOutcomeUnknown, "exit() inside on_complete interrupted the call"});
  if (!queued_writes_.empty())
    merge_status(status,
                 {ErrorCode::kOutcomeUnknown, "exit() inside on_complete interrupted a queued write"});
  return status;
}

ClientStatistics ClientThread::get_statistics() const {
  if (!is_in_this_process()) return {};
  const std::scoped_lock lock(mutex_);
  return statistics_;
}

}  // namespace batchstore::client
