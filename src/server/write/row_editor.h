// Applies writes to the records of rows and of their optimizer states, and collects the deltas. No I/O.
#pragma once

#include <absl/container/inlined_vector.h>

#include "node/table_directory.h"
#include "protocol/replication_messages.h"
#include "protocol/row_record.h"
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
  Version version = 0;  // The last one that its writes were given.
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
  // Keeps the buffers' memory.
  void clear_records() {
    record.clear();
    state_table = 0;
  }

  Buffer record;
  TableId state_table = 0;  // The table of state_record, or 0.
  Buffer state_record;
};

class RowEditor {
 public:
  explicit RowEditor(bool uses_images) : uses_images_(uses_images) {}

  // The arguments must stay valid until finish_edit. Without a record, the edit is blind, and its first write
  // must be a put.
  void start_edit(const TableEntry& table, uint64_t row, RowRecords& records);
  // Returns the row's version after the writes so far.
  Version get_version() const { return version_; }
  // Sets the code and version of write.result. The write gets `new_version` if it is applied. Requires that
  // it uses no state table, or that of the records.
  void apply_write(QueuedWrite& write, Version new_version);
  // Completes the records' trailers. Returns false if no write was applied. Otherwise adds the row's delta,
  // and then the state's if a write used it.
  bool finish_edit(const RowKey& key);
  // The deltas since clear_deltas. They refer to the rows' records.
  std::span<const RowDelta> get_deltas() const { return deltas_; }
  void clear_deltas() { deltas_.clear(); }

 private:
  // The row as its users see it.
  struct UserRow {
    uint64_t id = 0;
    Version version = 0;
    MutableBytes content;
  };

  ReplyCode change_records(const WriteOperation& operation, Bytes input, Version new_version,
                           const UserRow& row);
  // These are in keyed_row_editor.cpp.
  ReplyCode change_keyed_records(const WriteOperation& operation, Bytes input, Version new_version);
  ReplyCode delete_keyed_row(const KeyedInput& input);
  ReplyCode write_keyed_row(const WriteOperation& operation, const KeyedInput& input, Bytes value,
                            Version new_version);
  static MutableBytes get_content(MutableBytes record) {
    return record.first(record.size() - sizeof(RowTrailer));
  }
  // Unless images are used, it consumes `old_record`.
  RowDelta& add_delta(const RowKey& key, MutableBytes record, Buffer& old_record);

  const bool uses_images_;
  const TableOptions* options_ = nullptr;
  uint64_t row_ = 0;
  RowRecords* records_ = nullptr;
  Version version_ = 0;
  bool is_blind_ = false;
  bool has_changed_state_ = false;
  AppliedWrites applied_writes_;
  Buffer old_record_;
  Buffer old_state_record_;
  std::vector<RowDelta> deltas_;
  std::vector<Buffer> delta_bytes_;  // By index in deltas_. Unused for images.
};

}  // namespace batchstore
