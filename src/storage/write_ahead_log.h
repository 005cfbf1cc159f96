// Appends entries to two alternating, preallocated files, with group commit.
#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "storage/job_sequence.h"
#include "storage/log_format.h"
#include "storage/store_directory.h"

namespace batchstore::storage {

struct LogFile {
  std::shared_ptr<File> file;
  uint64_t durable_bytes = 0;  // The file's size, which is a multiple of kBlockBytes.
};
using LogFiles = std::array<LogFile, 2>;

// Durably replaces the content of `log` by `header`. Blocks.
absl::Status reset_log_file(LogFile& log, const LogHeader& header, SpaceReserve& reserve);

class WriteAheadLog {
 public:
  // The files hold no batches, and `start` is sequence 0 of generation 0.
  WriteAheadLog(FileSystem& files, Runtime& runtime, const StoreDirectory& directory, LogFiles log_files,
                const LogStart& start, FailureHandler on_failure);

  void append_entry(const LogEntry& entry);
  // Appends a RecordEntry, which `encode_record` writes in place.
  void append_record(size_t record_bytes, RecordEncoder encode_record);
  // Calls `on_durable`, never inline and in call order, once all entries so far are durable.
  void sync(Callback on_durable);
  // Appends an empty batch, which proves that the entries so far were durable. A later sync waits for it.
  void seal_entries();
  // Directs later entries to the start of the other file, which must have been truncated. Until the next
  // truncation, batches that would take both generations beyond `max_total_bytes` wait.
  LogStart start_generation(uint64_t max_total_bytes);
  // Frees the space of the other file, whose entries a checkpoint must have replaced.
  void truncate_obsolete_file();
  // Restores deleted log files, as each batch does before it counts as durable.
  void schedule_file_check();
  // Between these calls no batch is written, and the log counts as lacking space.
  void suspend_writes() { is_suspended_ = true; }
  void resume_writes();
  // Discards all unwritten and later entries, and completes no further sync.
  void stop();

  // Returns the space that the current generation takes in its file.
  uint64_t get_generation_bytes() const { return generation_bytes_ + open_batch_.get_payload_bytes(); }
  uint64_t get_buffered_bytes() const { return closed_bytes_ + open_batch_.get_payload_bytes(); }
  // Returns by how much the files are larger than empty ones. Thread-safe.
  uint64_t get_file_bytes() const { return file_bytes_; }
  bool lacks_space() const { return is_suspended_ || jobs_.lacks_space(); }

 private:
  struct ClosedBatch {
    Batch batch;
    LogPosition position;
    uint64_t offset = 0;  // This and end_offset are in its file.
    uint64_t end_offset = 0;
  };
  struct SyncWaiter {
    uint64_t end_sequence;  // Waits for all batches with a lower sequence number.
    Callback on_durable;
  };

  void finish_append();
  void close_batch();
  void write_next_batch();
  bool can_write_inline() const;
  void write_inline();
  void write_on_thread();
  void finish_batch();
  void run_durable_callbacks();
  void write_if_idle();
  void schedule_idle_write();
  absl::Status write_batch(LogFile& log, ClosedBatch& closed);
  absl::Status restore_deleted_files();
  void submit_job(Job job, Callback on_success);

  Runtime& runtime_;
  const StoreDirectory directory_;
  const size_t alignment_;
  FailureHandler on_failure_;
  JobSequence jobs_;
  std::atomic<uint64_t> file_bytes_ = 0;

  Batch open_batch_;
  LogPosition open_position_;
  std::deque<ClosedBatch> closed_batches_;
  ClosedBatch active_batch_;  // While is_writing_. Afterwards the next open batch reuses its memory.
  std::deque<SyncWaiter> waiters_;
  uint64_t durable_sequence_ = 0;  // All batches with a lower sequence number are durable.
  uint64_t idle_sequence_ = 0;     // The open batch's sequence number when idle_timer_ was set.
  uint64_t generation_bytes_ = 0;
  uint64_t max_end_offset_ = UINT64_MAX;  // For the batches of the current generation.
  uint64_t closed_bytes_ = 0;
  bool last_batch_has_entries_ = false;
  bool is_writing_ = false;
  bool is_suspended_ = false;
  bool is_stopped_ = false;
  std::unique_ptr<Timer> commit_timer_;
  std::unique_ptr<Timer> idle_timer_;
  std::unique_ptr<Timer> inline_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Shows that a callback destroyed the log.

  LogFiles log_files_;  // Belongs to the jobs unless jobs_ is empty.
};

}  // namespace batchstore::storage
