// Applies writes to the records of one row and of its optimizer state, and yields the deltas. No I/O.
#pragma once

#include <absl/container/inlined_vector.h>

#include "node/table_directory.h"
#include "protocol/replication_messages.h"
#include "protocol/write_messages.h"

namespace batchstore {

// What the admitted writes of one WriteRequest share.
struct QueuedRequest {
  ConnectionId connection = 0;
  WriteOperation operation;
  bool is_single_row_call = false;
  Buffer inputs;
  Duration arrival_time{};
  Duration deadline{};  // The client has given up by then.
  size_t unanswered_count = 0;
  uint64_t queue_cost = 0;
};

struct QueuedWrite {
  std::shared_ptr<QueuedRequest> request;
  uint64_t row = 0;
  CommitIndex since = 0;
  Bytes input;  // In request->inputs.
  WriteResult result;
  bool has_asked_peers = false;
};

struct RowRecords {
  Buffer record;
  TableId state_table = 0;  // The table of state_record, or 0.
  Buffer state_record;
};

class RowEditor {
 public:
  // The arguments must stay valid until finish_edit.
  void start_edit(const TableEntry& table, uint64_t row, RowRecords& records);
  // Sets the code and version of write.result. The write gets `new_version` if it is applied. Requires that
  // it uses no state table, or that of the records.
  void apply_write(QueuedWrite& write, Version new_version);
  // Completes the records' trailers. Returns no delta if no write was applied, and otherwise the row's, then
  // the state's if a write used it. They are valid until the next start_edit.
  std::span<const RowDelta> finish_edit(const RowKey& key);

 private:
  ReplyCode change_records(const WriteOperation& operation, Bytes input, Version new_version);
  // Turns `old_record` into the bytes of `delta`.
  void finish_record(const RowKey& key, MutableBytes record, Buffer& old_record, RowDelta& delta) const;

  const TableOptions* options_ = nullptr;
  uint64_t row_ = 0;
  RowRecords* records_ = nullptr;
  Version version_ = 0;
  bool has_changed_state_ = false;
  Buffer old_record_;
  Buffer old_state_record_;
  std::array<RowDelta, 2> deltas_;
};

}  // namespace batchstore
