// Decides when to take a checkpoint, captures the store's state, and writes it in the background.
#pragma once

#include <atomic>

#include "storage/checkpoint_file.h"
#include "storage/write_buffer.h"

namespace batchstore::storage {

struct StoreParts {
  StoreDirectory directory;
  Runtime& runtime;
  StoreObserver& observer;
  const StoreIndex& index;
  SymbolFiles& symbol_files;
  WriteAheadLog& log;
  WriteBuffer& buffer;
};

// Shares the memory of the index and of the records instead of copying it.
CapturedState capture_state(StoreObserver& observer, const StoreIndex& index);

class Checkpointer {
 public:
  Checkpointer(const StoreParts& store, uint64_t min_log_bytes, CheckpointSize last_size);

  // Call after the log has grown. A checkpoint that is due starts in a later turn.
  void record_change();
  void count_imported_bytes(uint64_t byte_count);
  // Call for the parts of the index that a change has cloned.
  void count_cloned_bytes(uint64_t byte_count) { cloned_bytes_ += is_running_ ? byte_count : 0; }
  // Returns the memory that only the running checkpoint may still need.
  uint64_t get_cloned_bytes() const { return cloned_bytes_; }
  // Calls `on_durable`, never inline, once all imports and log entries so far are durable.
  void sync_imports(Callback on_durable);
  // Schedules a checkpoint, which truncates the log, unless that would free little space.
  void request_compaction();
  void request_checkpoint();
  bool is_running() const { return is_running_; }
  // Implements SymbolStore::is_log_full.
  bool is_log_full() const;
  // Call if the checkpoint of the open was written after the construction.
  void set_last_size(CheckpointSize size) { last_size_ = size; }

  // Returns the size of the last checkpoint without its pending bytes.
  uint64_t get_permanent_bytes() const { return last_size_.total_bytes - last_size_.pending_bytes; }
  // Returns the disk space that a compaction frees once the observer has no pending bytes. Thread-safe.
  uint64_t get_reclaimable_bytes() const { return store_.log.get_file_bytes() + stored_pending_bytes_; }
  uint64_t get_min_compaction_gain() const;

  // These run when a checkpoint captures the state, and when it has durably replaced the last one.
  std::function<void()> on_checkpoint_start;
  std::function<void()> on_checkpoint_end;

 private:
  // Returns the log size over which the cost of copying the slot map to a checkpoint is spread.
  uint64_t get_slot_map_log_bytes() const;
  uint64_t get_max_generation_bytes() const;
  // Returns the highest get_max_generation_bytes since the start of the log. A drop shrinks the slot map at
  // once, but the log only at the end of a checkpoint.
  uint64_t get_log_limit_bytes() const;
  bool is_due() const;
  void schedule_if_due();
  uint64_t estimate_compaction_gain() const;
  void compact_if_idle();
  void start_checkpoint();

  const StoreParts store_;
  const uint64_t min_log_bytes_;
  uint64_t generation_limit_bytes_;  // The highest get_max_generation_bytes during this generation.
  // These are 0 unless a checkpoint is running.
  uint64_t previous_generation_limit_bytes_ = 0;
  uint64_t previous_generation_bytes_ = 0;
  double stagger_factor_;        // Scales the log size and the interval at which the next checkpoint is due.
  uint64_t imported_bytes_ = 0;  // Since the last capture.
  uint64_t cloned_bytes_ = 0;
  CheckpointSize last_size_;
  std::atomic<uint64_t> stored_pending_bytes_;  // In the checkpoint that is on the disk.
  Duration last_start_time_;
  Duration last_change_time_{};
  bool is_running_ = false;
  bool needs_compaction_ = false;
  std::vector<Callback> waiters_;  // For the next checkpoint.
  std::unique_ptr<Timer> start_timer_;
  std::unique_ptr<Timer> idle_timer_;
};

}  // namespace batchstore::storage
