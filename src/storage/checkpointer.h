// Decides when to take a checkpoint, captures the store's state, and writes it in the background.
#pragma once

#include "storage/symbol_index.h"
#include "storage/write_buffer.h"

namespace batchstore::storage {

class Checkpointer {
 public:
  struct Dependencies {
    FileSystem& files;
    Runtime& runtime;
    StoreObserver& observer;
    const StoreIndex& index;
    SymbolFiles& symbol_files;
    WriteAheadLog& log;
    WriteBuffer& buffer;
  };

  // `replayed_bytes` is the size of the records that recovery copied, which count as log growth.
  Checkpointer(const Dependencies& store, uint64_t min_log_bytes, uint64_t replayed_bytes);

  // Call after the log has grown. The checkpoint starts in a later turn.
  void schedule_if_due();
  void count_imported_bytes(uint64_t byte_count);
  // Calls `on_durable`, never inline, once all imports and log entries so far are durable.
  void sync_imports(Callback on_durable);

 private:
  double draw_stagger_factor() const;
  bool is_due() const;
  std::vector<Batch> capture_state() const;
  void start_checkpoint();
  absl::Status write_checkpoint(std::vector<Batch> batches, const LogPosition& log_start) const;

  const Dependencies store_;
  const uint64_t min_log_bytes_;
  double stagger_factor_;  // Scales the log size and the interval at which the next checkpoint is due.
  uint64_t replayed_bytes_;
  uint64_t imported_bytes_ = 0;  // Since the last capture.
  uint64_t last_checkpoint_bytes_ = 0;
  Duration last_start_time_;
  bool is_running_ = false;
  std::vector<Callback> waiters_;  // For the next checkpoint.
  std::unique_ptr<Timer> start_timer_;
};

}  // namespace batchstore::storage
