// Holds a primary's unanswered writes within `queued_write_bytes`, and sends their results in batches.
#pragma once

#include "server/server_context.h"
#include "server/write/refused_writes.h"
#include "server/write/row_editor.h"

namespace batchstore {

class WriteIntake {
 public:
  WriteIntake(const ServerContext& context, ServerStatus& status) : context_(context), status_(status) {}

  // Copies and returns the first of `writes`, as many as fit, and answers the others with kBusy. Each
  // returned write must be passed to finish_write. All inputs must have the same size.
  std::vector<QueuedWrite> admit_writes(ConnectionId connection, const WriteOperation& operation,
                                        std::span<const RowWrite> writes);
  // Sends write.result.
  void finish_write(const QueuedWrite& write);
  // For a write that was not admitted.
  void send_result(ConnectionId connection, const WriteResult& result);

 private:
  uint64_t get_free_bytes(uint64_t reserved_bytes = 0) const;
  void refuse_writes(ConnectionId connection, std::span<const RowWrite> writes);
  void notify_refused_writes(uint64_t freed_bytes);
  void send_replies();

  const ServerContext& context_;
  ServerStatus& status_;
  uint64_t queued_bytes_ = 0;
  RefusedWrites refused_writes_;
  absl::btree_map<ConnectionId, WriteReply> unsent_replies_;
  std::unique_ptr<Timer> reply_timer_ = context_.environment.runtime.create_timer([this] { send_replies(); });
};

}  // namespace batchstore
