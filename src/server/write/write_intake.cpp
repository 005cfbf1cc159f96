#include "server/write/write_intake.h"

namespace batchstore {
namespace {

uint64_t get_queue_cost(const RowWrite& write) { return write.input.size() + kWriteOverheadBytes; }

}  // namespace

std::vector<QueuedWrite> WriteIntake::admit_writes(ConnectionId connection, const WriteRequest& request,
                                                   std::span<const RowWrite> writes) {
  if (writes.empty()) return {};
  const Duration now = context_.get_time();
  if (queued_bytes_ == 0) last_progress_time_ = now;
  const uint64_t cost = get_queue_cost(writes.front());
  const uint64_t limit = context_.environment.config.limits.queued_write_bytes;
  const size_t count = std::min(writes.size(), (limit - std::min(limit, queued_bytes_) + cost - 1) / cost);
  queued_bytes_ += count * cost;
  if (count < writes.size()) refuse_writes(connection, writes.subspan(count));
  if (count == 0) return {};

  const auto queued_request = std::make_shared<QueuedRequest>(
      QueuedRequest{.connection = connection,
                    .operation = request.operation,
                    .is_single_row_call = request.is_single_row_call,
                    .arrival_time = now,
                    .deadline = now + std::min(request.remaining_time, Duration::max() - now),
                    .unanswered_count = count,
                    .queue_cost = count * cost});
  queued_request->inputs.reserve(count * writes.front().input.size());
  std::vector<QueuedWrite> queued;
  queued.reserve(count);
  for (const RowWrite& write : writes.first(count)) {
    queued_request->inputs.insert(queued_request->inputs.end(), write.input.begin(), write.input.end());
    queued.push_back({.request = queued_request,
                      .row = write.row,
                      .since = write.since,
                      .input = Bytes(queued_request->inputs).last(write.input.size()),
                      .result = {.request_id = write.request_id}});
  }
  return queued;
}

// Spaces the retries at the rate at which the queue drains, so that they keep it full and arrive in order.
void WriteIntake::refuse_writes(ConnectionId connection, std::span<const RowWrite> writes) {
  BATCHSTORE_PROBE("primary.queue_full");
  status_.busy_replies += writes.size();
  for (const RowWrite& write : writes)
    send_result(connection, {.request_id = write.request_id, .code = ReplyCode::kBusy});
  const Duration now = context_.get_time();
  const Timing& timing = context_.get_timing();
  const double queue_share = std::min(static_cast<double>(writes.size() * get_queue_cost(writes.front())) /
                                          static_cast<double>(queued_bytes_),
                                      1.0);
  const Duration drain_time = std::max({last_latency_, now - last_progress_time_, timing.get_retry_delay()});
  last_retry_time_ = std::min(
      std::max(last_retry_time_, now) + std::chrono::duration_cast<Duration>(drain_time * queue_share),
      now + timing.get_blocking_timeout());
  unsent_replies_[connection].retry_delay = last_retry_time_ - now;
}

void WriteIntake::finish_write(const QueuedWrite& write, Duration now) {
  QueuedRequest& request = *write.request;
  if (write.result.code == ReplyCode::kOk) {
    ++status_.writes_committed;
    status_.write_latency.add_sample(now - request.arrival_time);
  }
  send_result(request.connection, write.result);
  release_write(request);
}

void WriteIntake::detach_write(QueuedWrite& write) {
  const std::shared_ptr<QueuedRequest> request = write.request;
  if (request->inputs.size() == write.input.size()) return;
  write.request =
      std::make_shared<QueuedRequest>(QueuedRequest{.connection = request->connection,
                                                    .operation = request->operation,
                                                    .is_single_row_call = request->is_single_row_call,
                                                    .arrival_time = request->arrival_time,
                                                    .deadline = request->deadline,
                                                    .unanswered_count = 1,
                                                    .queue_cost = get_queue_cost({.input = write.input})});
  write.request->inputs.assign(write.input.begin(), write.input.end());
  write.input = write.request->inputs;
  queued_bytes_ += write.request->queue_cost;
  release_write(*request);
}

void WriteIntake::release_write(QueuedRequest& request) {
  if (--request.unanswered_count != 0) return;
  queued_bytes_ -= request.queue_cost;
  last_progress_time_ = context_.get_time();
  last_latency_ = last_progress_time_ - request.arrival_time;
}

void WriteIntake::send_result(ConnectionId connection, const WriteResult& result) {
  if (unsent_replies_.empty()) reply_timer_->set_deadline({});
  unsent_replies_[connection].results.push_back(result);
}

void WriteIntake::send_replies() {
  const CommitIndex commit_index = std::max(context_.state.get_applied_index(),
                                            context_.state.get_ledger().get_history().get_truncated_index());
  for (auto& [connection, reply] : std::exchange(unsent_replies_, {})) {
    reply.commit_index = commit_index;
    context_.send(connection, reply);
  }
}

}  // namespace batchstore
