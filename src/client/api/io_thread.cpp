#include "client/api/io_thread.h"

#include <pthread.h>

#include <atomic>
#include <csignal>

namespace batchstore::client {
namespace {

// Returns how many fork() calls separate this process from the one that first called this function.
uint64_t get_fork_count() {
  static std::atomic<uint64_t> fork_count = 0;
  [[maybe_unused]] static const int registration = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });
  return fork_count.load(std::memory_order_relaxed);
}

}  // namespace

std::shared_ptr<IoThread> IoThread::start(std::unique_ptr<ClientEngine> engine) {
  auto thread = std::make_shared<IoThread>();
  thread->engine_ = std::move(engine);
  thread->fork_count_ = get_fork_count();
  // The thread inherits a full signal mask, so the application's signals go to the application's threads.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  thread->thread_ = std::thread([thread] { thread->run_loop(); });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  thread->thread_id_ = thread->thread_.get_id();
  return thread;
}

bool IoThread::is_in_this_process() const { return fork_count_ == get_fork_count(); }

void IoThread::run_loop() {
  pthread_setname_np(pthread_self(), "batchstore-io");
  engine_->loop->run();
  const std::scoped_lock lock(mutex_);
  engine_.reset();
}

Operation IoThread::submit_call(Duration timeout, std::function<void(const Status&)> on_complete,
                                CallStarter start_call) {
  auto operation = std::make_shared<Operation::State>();
  if (!is_in_this_process()) {
    operation->result = {ErrorCode::kInvalidArgument,
                         "the client was connected before fork(); connect again"};
    if (on_complete) on_complete(*operation->result);
    return Operation(operation);
  }
  operation->thread = shared_from_this();
  operation->on_complete = std::move(on_complete);
  const Duration deadline = engine_->loop->get_time() + std::clamp(timeout, Duration{}, kMaxTimeout);
  engine_->loop->post([this, operation, deadline, start_call = std::move(start_call)]() mutable {
    start_operation(operation, deadline, start_call);
  });
  return Operation(operation);
}

void IoThread::start_operation(const std::shared_ptr<Operation::State>& operation, Duration deadline,
                               CallStarter& start_call) {
  if (operation->is_completing) return;
  operation->call = start_call(*engine_->core, deadline, [this, operation](Status status) {
    complete_operation(*operation, std::move(status));
  });
  operations_.emplace(operation->call, operation);
}

void IoThread::complete_operation(Operation::State& operation, Status status) {
  operation.is_completing = true;
  operations_.erase(operation.call);
  {
    const std::scoped_lock lock(mutex_);
    statistics_ = engine_->core->get_statistics();
  }
  if (operation.on_complete) std::exchange(operation.on_complete, nullptr)(status);
  {
    const std::scoped_lock lock(operation.mutex);
    operation.result = std::move(status);
  }
  operation.completion.notify_all();
}

void IoThread::cancel_operation(Operation::State& operation) {
  if (operation.is_completing) return;
  if (operation.call == 0)
    return complete_operation(operation, {ErrorCode::kCancelled, "the call was cancelled"});
  engine_->core->cancel_call(operation.call);
}

void IoThread::cancel_call(const std::shared_ptr<Operation::State>& operation) {
  if (is_current_thread()) return cancel_operation(*operation);
  {
    const std::scoped_lock lock(mutex_);
    if (!is_stopping_) engine_->loop->post([this, operation] { cancel_operation(*operation); });
  }
  std::ignore = Operation(operation).wait();
}

void IoThread::stop() {
  if (!is_in_this_process())
    return;  // The thread's reference to this object keeps the parent's sockets open.
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    engine_->loop->post([this] {
      for (const auto& [call, operation] : std::exchange(operations_, {})) cancel_operation(*operation);
      engine_->loop->stop();
    });
  }
  if (is_current_thread()) {
    thread_.detach();
  } else {
    thread_.join();
  }
}

ClientStatistics IoThread::get_statistics() const {
  if (!is_in_this_process()) return {};
  const std::scoped_lock lock(mutex_);
  return statistics_;
}

}  // namespace batchstore::client
