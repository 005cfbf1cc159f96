// Tracks the disk's free space, keeps the reserve at its size, and has the log compacted when space is short.
#pragma once

#include "storage/checkpointer.h"

namespace batchstore::storage {

class SpaceMonitor {
 public:
  SpaceMonitor(const StoreParts& store, Checkpointer& checkpointer)
      : store_(store), checkpointer_(checkpointer) {}

  // Takes the first measurement. Blocks.
  absl::Status initialize();
  // Counts bytes that the store has accepted against the last measurement.
  void count_accepted_bytes(uint64_t byte_count) { unmeasured_bytes_ += byte_count; }
  // Returns whether the disk is so far from low that symbols may take further slots to be written faster.
  bool has_spare_space() const;
  // Implements SymbolStore::get_space.
  StoreSpace get_space();
  // Starts a measurement unless one is running. It follows the write jobs submitted so far.
  void start_measurement();

 private:
  // Returns true if the last measurement is still accurate, and the reserve needs no change.
  bool try_renew_measurement();
  uint64_t get_idle_reserve_bytes() const;
  // Returns the space that the pending and buffered bytes may take until they are in their slots.
  uint64_t get_transient_bytes() const;
  // Returns the part of those that the reserve covers.
  uint64_t get_transient_reserve_bytes() const;

  const StoreParts store_;
  Checkpointer& checkpointer_;
  DiskSpace measured_space_;  // Counts the reserve and the reclaimable bytes as available.
  Duration measurement_time_{};
  uint64_t transient_reserve_bytes_ = 0;  // At measurement_time_.
  uint64_t measured_reserve_bytes_ = 0;   // The size that the last measurement gave the reserve, at least.
  uint64_t unmeasured_bytes_ = 0;         // Accepted, and possibly not on the disk at measurement_time_.
  bool is_measuring_ = false;
  bool is_flushing_ = false;
};

}  // namespace batchstore::storage
