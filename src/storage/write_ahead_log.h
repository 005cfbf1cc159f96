// Appends entries to two alternating, preallocated files, with group commit.
#pragma once

#include <array>
#include <deque>
#include <functional>

#include "storage/log_format.h"

namespace batchstore::storage {

// The longest time for which a change that nobody syncs waits for a write that it can share.
inline constexpr Duration kIdleWriteDelay = std::chrono::seconds(5);

struct LogFile {
  std::shared_ptr<File> file;
  uint64_t durable_bytes = 0;  // The file's size, which is a multiple of kBlockBytes.
};
using LogFiles = std::array<LogFile, 2>;

// Where replay starts.
struct LogPosition {
  BatchCursor cursor;
  uint64_t generation = 0;  // The batch is at offset 0 of the file generation % 2.
};

using FailureHandler = std::function<void(const absl::Status&)>;

class WriteAheadLog {
 public:
  // Starts at sequence 0 of generation 0.
  WriteAheadLog(FileSystem& files, Runtime& runtime, LogFiles log_files, uint64_t salt,
                FailureHandler on_failure);

  void append_entry(const LogEntry& entry);
  // Calls `on_durable`, never inline and in call order, once all entries so far are durable.
  void sync(Callback on_durable);
  // Directs later entries to the start of the other file, whose entries a checkpoint must have replaced.
  LogPosition start_generation();
  // Discards all unwritten and later entries, and completes no further sync.
  void stop();

  // Returns the space that the current generation takes in its file.
  uint64_t get_generation_bytes() const { return generation_bytes_ + open_batch_.get_payload_bytes(); }
  uint64_t get_buffered_bytes() const { return closed_bytes_ + open_batch_.get_payload_bytes(); }

 private:
  struct ClosedBatch {
    Batch batch;
    LogPosition position;
  };
  struct SyncWaiter {
    uint64_t end_sequence;  // Waits for all batches with a lower sequence number.
    Callback on_durable;
  };

  void close_batch();
  void write_next_batch();
  void finish_batch(const absl::Status& status, size_t encoded_bytes);
  void run_durable_callbacks();
  void write_if_idle();
  void schedule_idle_write();
  absl::Status write_batch(ClosedBatch closed);

  FileSystem& files_;
  Runtime& runtime_;
  FailureHandler on_failure_;

  Batch open_batch_;
  LogPosition open_position_;
  std::deque<ClosedBatch> closed_batches_;
  std::deque<SyncWaiter> waiters_;
  uint64_t durable_sequence_ = 0;  // All batches with a lower sequence number are durable.
  uint64_t idle_sequence_ = 0;     // The open batch's sequence number when idle_timer_ was set.
  uint64_t generation_bytes_ = 0;
  uint64_t closed_bytes_ = 0;
  bool last_batch_has_entries_ = false;
  bool is_writing_ = false;
  bool is_stopped_ = false;
  std::unique_ptr<Timer> commit_timer_;
  std::unique_ptr<Timer> idle_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Shows that a callback destroyed the log.

  // Only jobs use these.
  LogFiles log_files_;
  uint64_t write_generation_ = 0;
  uint64_t write_offset_ = 0;
};

}  // namespace batchstore::storage
