#include "client/api/write_queue.h"

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "client/api/exit_drain.h"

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

Status WriteQueue::collect_results() {
  Status status;
  size_t failure_count = 0;
  std::erase_if(operations_, [&](const Entry& entry) {
    std::optional<Status> result = entry.operation.wait_for({});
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
  // Otherwise submit_operation could fail, and call on_complete while mutex_ is held.
  if (Status status = thread_->prepare_submission(request); !status.ok()) return status;
  std::unique_lock lock(mutex_);
  while (true) {
    if (Status status = collect_results(); !status.ok()) return status;
    if (operations_.size() < capacity_) break;
    write_ended_.wait(lock, [this] { return has_capacity(); });
  }
  if (!std::exchange(is_registered_for_exit_, true)) drain_at_exit(weak_from_this());
  request.is_queued_write = true;
  request.on_result = [queue = shared_from_this()] {
    const std::scoped_lock queue_lock(queue->mutex_);
    queue->write_ended_.notify_all();
  };
  std::vector<uint64_t> tables;
  for (const CallPart& part : request.parts) tables.push_back(part.table);
  Operation operation = thread_->submit_operation(std::move(request));
  operations_.push_back({operation, std::move(tables)});
  lock.unlock();
  if (has_final_drain_started()) drain();
  return operation;
}

bool WriteQueue::has_capacity() const {
  const auto is_in_progress = [](const Entry& entry) { return !entry.operation.wait_for({}); };
  return std::cmp_less(std::ranges::count_if(operations_, is_in_progress), capacity_);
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

Status WriteQueue::flush() {
  if (!thread_->is_in_this_process()) return make_forked_client_status();
  wait_for_writes(0, kMaxTimeout);
  const std::scoped_lock lock(mutex_);
  return collect_results();
}

Status WriteQueue::find_error(uint64_t origin_id) const {
  if (!thread_->is_in_this_process()) return {};
  const std::scoped_lock lock(mutex_);
  for (const Entry& entry : operations_) {
    Status status = entry.operation.wait_for({}).value_or(Status{});
    if (!status.ok() && std::ranges::count(entry.tables, origin_id) != 0) return status;
  }
  return {};
}

void WriteQueue::drain() {
  if (!thread_->is_in_this_process()) return;
  wait_for_writes(0, kMaxTimeout);
  const std::scoped_lock lock(mutex_);  // An exit on another thread waits for the report.
  const Status status = collect_results();
  if (status.ok()) return;
  std::ignore = std::fputs(fmt::format("batchstore: {}\n", status.message).c_str(), stderr);
  fail_process_at_exit();
}

}  // namespace batchstore::client
