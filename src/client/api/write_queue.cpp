#include "client/api/write_queue.h"

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "client/api/exit_drain.h"
#include "io/background_thread.h"

namespace batchstore::client {

void fail_process_at_exit() {
  static std::atomic<pid_t> failed_process = 0;  // A forked child inherits the handler.
  if (failed_process.exchange(getpid()) != 0) return;
  const auto replace_status = [](int status, void*) {
    // In glibc, a nested exit continues with the remaining handlers.
    if (status == 0 && failed_process == getpid()) std::exit(EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe)
  };
  on_exit(replace_status, nullptr);
}

namespace {

Status make_blocked_client_status() {
  return {ErrorCode::kOutcomeUnknown, "a blocked on_complete kept queued writes from completing at exit()"};
}

void report_unreceived_error(const Status& status) {
  if (status.ok()) return;
  std::ignore = std::fputs(fmt::format("batchstore: {}\n", status.message).c_str(), stderr);
  fail_process_at_exit();
}

}  // namespace

Status WriteQueue::check_calling_thread() const {
  if (!thread_->is_in_this_process()) return make_forked_client_status();
  if (!thread_->is_current_thread()) return {};
  return {ErrorCode::kInvalidArgument, "enqueue_writes and flush are not allowed inside on_complete"};
}

Status WriteQueue::collect_results() {
  Status status;
  size_t failure_count = 0;
  std::erase_if(operations_, [&](const Entry& entry) {
    std::optional<Status> result = entry.operation.wait_for(entry.has_ended ? kMaxTimeout : Duration{});
    if (!result) return false;
    failure_count += result->ok() ? 0 : 1;
    merge_status(status, *std::move(result));
    return true;
  });
  if (!status.ok()) {
    status.message = fmt::format("{} of the queued writes failed: {}", failure_count, status.message);
  }
  return status;
}

Result<Operation> WriteQueue::enqueue_writes(OperationRequest request) {
  if (Status status = check_calling_thread(); !status.ok()) return status;
  suspend_main_thread_at_exit();
  std::unique_lock lock(mutex_);
  while (true) {
    if (Status status = collect_results(); !status.ok()) return status;
    if (operations_.size() < capacity_) break;
    write_ended_.wait(lock, [this] { return has_capacity(); });
  }
  if (last_sequence_ == 0) drain_at_exit(weak_from_this());
  request.on_complete = [queue = shared_from_this(), sequence = ++last_sequence_,
                         on_complete = std::move(request.on_complete)](const Status& status) {
    on_complete(status);
    queue->mark_ended(sequence);
  };
  request.is_queued_write = true;
  last_deadline_ = std::max(last_deadline_, std::chrono::steady_clock::now() +
                                                std::clamp(request.timeout, Duration{}, kMaxTimeout));
  std::vector<TableId> tables;
  for (const CallPart& part : request.parts) tables.push_back(part.table);
  operations_.push_back({thread_->submit_operation(std::move(request)), std::move(tables), last_sequence_});
  return operations_.back().operation;
}

bool WriteQueue::has_capacity() const {
  return std::cmp_less(std::ranges::count(operations_, false, &Entry::has_ended), capacity_);
}

void WriteQueue::mark_ended(uint64_t sequence) {
  const std::scoped_lock lock(mutex_);
  for (Entry& entry : operations_) entry.has_ended |= entry.sequence == sequence;
  write_ended_.notify_all();
}

bool WriteQueue::wait_for_capacity(Duration timeout) {
  if (!thread_->is_in_this_process()) return true;
  std::unique_lock lock(mutex_);
  return write_ended_.wait_for(lock, timeout, [this] { return has_capacity(); });
}

bool WriteQueue::wait_for_writes(size_t max_count, Duration timeout) const {
  if (!thread_->is_in_this_process()) return true;
  std::unique_lock lock(mutex_);
  const std::vector<Entry> operations = operations_;
  lock.unlock();
  const auto deadline = std::chrono::steady_clock::now() + std::min(timeout, kMaxTimeout);
  const size_t awaited_count = operations.size() - std::min(max_count, operations.size());
  return std::ranges::all_of(std::span(operations).first(awaited_count), [&](const Entry& entry) {
    return entry.operation.wait_for(deadline - std::chrono::steady_clock::now()).has_value();
  });
}

bool WriteQueue::wait_for_all_writes() const {
  if (!is_exiting_thread() || !thread_->is_in_this_process()) return wait_for_writes(0, kMaxTimeout);
  std::unique_lock lock(mutex_);
  const Duration timeout = last_deadline_ + std::chrono::seconds(1) - std::chrono::steady_clock::now();
  lock.unlock();
  return wait_for_writes(0, timeout);
}

Status WriteQueue::flush() {
  if (Status status = check_calling_thread(); !status.ok()) return status;
  wait_for_writes(0, kMaxTimeout);
  std::unique_lock lock(mutex_);
  if (operations_.empty()) return {};
  lock.unlock();
  suspend_main_thread_at_exit();
  lock.lock();
  return collect_results();
}

Status WriteQueue::find_error(TableId table) const {
  if (!thread_->is_in_this_process()) return {};
  const std::scoped_lock lock(mutex_);
  for (const Entry& entry : operations_) {
    Status status = entry.operation.wait_for({}).value_or(Status{});
    if (!status.ok() && std::ranges::count(entry.tables, table) != 0) return status;
  }
  return {};
}

void WriteQueue::drain() {
  if (!check_calling_thread().ok()) return;
  if (!wait_for_all_writes()) report_unreceived_error(make_blocked_client_status());
  suspend_main_thread_at_exit();
  const std::scoped_lock lock(mutex_);  // An exit on another thread waits for the report.
  report_unreceived_error(collect_results());
}

Status WriteQueue::wait_at_exit() {
  if (wait_for_all_writes()) return {};
  return thread_->is_current_thread() ? thread_->finish_queued_writes() : make_blocked_client_status();
}

void WriteQueue::report_at_exit() {
  if (!thread_->is_in_this_process()) return;
  report_unreceived_error(wait_at_exit());
  const std::scoped_lock lock(mutex_);
  report_unreceived_error(collect_results());
}

void WriteQueue::stop_client() {
  const auto drain_and_stop = [queue = shared_from_this()] {
    queue->drain();
    queue->thread_->stop();
  };
  if (!thread_->is_in_this_process() || !thread_->is_current_thread()) return drain_and_stop();
  std::unique_lock lock(mutex_);
  const bool is_empty = operations_.empty();
  lock.unlock();
  if (is_empty) return thread_->stop();
  const absl::Status status =
      catch_thread_error([&] { start_background_thread("batchstore-stop", drain_and_stop).detach(); });
  if (status.ok()) return;
  report_unreceived_error(
      {ErrorCode::kCancelled, "the queued writes were cancelled: " + std::string(status.message())});
  thread_->stop();
}

}  // namespace batchstore::client
