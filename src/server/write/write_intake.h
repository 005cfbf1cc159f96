// Holds a primary's unanswered writes within `queued_write_bytes`, and sends their results in batches.
#pragma once

#include "server/server_context.h"
#include "server/write/row_editor.h"

namespace batchstore {

class WriteIntake {
 public:
  WriteIntake(const ServerContext& context, ServerStatus& status) : context_(context), status_(status) {}

  // Copies and returns the first of `writes`, which are from `request`, as many as fit, and answers the
  // others with kBusy. Each returned write must be passed to finish_write. All inputs must have the same
  // size.
  std::vector<QueuedWrite> admit_writes(ConnectionId connection, const WriteRequest& request,
                                        std::span<const RowWrite> writes);
  bool is_full() const { return queued_bytes_ >= context_.environment.config.limits.queued_write_bytes; }
  // Moves `write` to a request of its own, so that it does not keep the other writes' inputs in the queue.
  void detach_write(QueuedWrite& write);
  // Sends write.result.
  void finish_write(const QueuedWrite& write, Duration now);
  // For a write that was not admitted.
  void send_result(ConnectionId connection, const WriteResult& result);

 private:
  void refuse_writes(ConnectionId connection, std::span<const RowWrite> writes);
  void release_write(QueuedRequest& request);
  void send_replies();

  const ServerContext& context_;
  ServerStatus& status_;
  uint64_t queued_bytes_ = 0;
  Duration last_latency_{};        // Of the last request that left the queue.
  Duration last_progress_time_{};  // When that happened, or the queue stopped being empty.
  Duration last_retry_time_{};     // That a refusal has named.
  absl::btree_map<ConnectionId, WriteReply> unsent_replies_;
  std::unique_ptr<Timer> reply_timer_ = context_.environment.runtime.create_timer([this] { send_replies(); });
};

}  // namespace batchstore
