#include "server/write/write_intake.h"

namespace batchstore {
namespace {

constexpr uint64_t kWriteOverheadBytes = 256;
constexpr size_t kMaxNotifiedIds = 1024;

uint64_t get_queue_cost(const RowWrite& write) { return write.input.size() + kWriteOverheadBytes; }

}  // namespace

uint64_t WriteIntake::get_free_bytes(uint64_t reserved_bytes) const {
  const uint64_t limit = context_.environment.config.limits.queued_write_bytes;
  return limit - std::min(limit, queued_bytes_ + reserved_bytes);
}

std::vector<QueuedWrite> WriteIntake::admit_writes(ConnectionId connection, const WriteOperation& operation,
                                                   std::span<const RowWrite> writes) {
  if (writes.empty()) return {};
  const uint64_t cost = get_queue_cost(writes.front());
  const uint64_t reserved_bytes =
      refused_writes_.count_reserved_bytes(writes.front().request_id, context_.get_time());
  const size_t count = std::min(writes.size(), (get_free_bytes(reserved_bytes) + cost - 1) / cost);
  if (count < writes.size()) refuse_writes(connection, writes.subspan(count));
  if (count == 0) return {};

  refused_writes_.record_admission(writes.front().request_id);
  queued_bytes_ += count * cost;
  const auto request = std::make_shared<QueuedRequest>(QueuedRequest{.connection = connection,
                                                                     .operation = operation,
                                                                     .arrival_time = context_.get_time(),
                                                                     .unanswered_count = count,
                                                                     .queue_cost = count * cost});
  request->inputs.reserve(count * writes.front().input.size());
  std::vector<QueuedWrite> queued;
  queued.reserve(count);
  for (const RowWrite& write : writes.first(count)) {
    request->inputs.insert(request->inputs.end(), write.input.begin(), write.input.end());
    queued.push_back({.request = request,
                      .row = write.row,
                      .since = write.since,
                      .input = Bytes(request->inputs).last(write.input.size()),
                      .result = {.request_id = write.request_id}});
  }
  return queued;
}

void WriteIntake::refuse_writes(ConnectionId connection, std::span<const RowWrite> writes) {
  BATCHSTORE_PROBE("primary.queue_full");
  status_.busy_replies += writes.size();
  RefusedWrites::Entry refusal{.connection = connection,
                               .byte_count = writes.size() * get_queue_cost(writes.front()),
                               .refusal_time = context_.get_time()};
  for (const RowWrite& write : writes) {
    if (refusal.request_ids.size() < kMaxNotifiedIds) refusal.request_ids.push_back(write.request_id);
    send_result(connection, {.request_id = write.request_id, .code = ReplyCode::kBusy});
  }
  refused_writes_.record_refusal(std::move(refusal));
}

void WriteIntake::finish_write(const QueuedWrite& write) {
  QueuedRequest& request = *write.request;
  if (write.result.code == ReplyCode::kOk) {
    ++status_.writes_committed;
    status_.write_latency.add_sample(context_.get_time() - request.arrival_time);
  }
  send_result(request.connection, write.result);
  if (--request.unanswered_count != 0) return;
  queued_bytes_ -= request.queue_cost;
  notify_refused_writes(request.queue_cost);
}

// The notifications precede the replies, which may prompt new writes.
void WriteIntake::notify_refused_writes(uint64_t freed_bytes) {
  for (uint64_t notified_bytes = 0; notified_bytes < std::min(freed_bytes, get_free_bytes());) {
    const auto refusal = refused_writes_.take_next_notification(context_.get_time());
    if (!refusal) return;
    BATCHSTORE_PROBE("primary.refused_write_notified");
    context_.send(refusal->connection, RetryNotification{refusal->request_ids});
    notified_bytes += refusal->byte_count;
  }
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
