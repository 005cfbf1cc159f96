// An in-memory, sparse, deterministic disk with injectable faults. Its content outlives the processes that
// use it.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "storage/file_system.h"

namespace batchstore {

// May be changed at any time. Probabilities are per operation.
struct DiskBehavior {
  // A job is delayed by a uniformly random time in this range.
  Duration min_delay = std::chrono::microseconds(20);
  Duration max_delay = std::chrono::microseconds(500);
  Duration write_job_delay{};  // Added to the jobs of JobQueue::kWrite.
  Duration read_job_delay{};   // Likewise, for JobQueue::kRead and direct reads.
  double cache_miss_probability = 0.2;
  double read_error_probability = 0;
  // Also applies to syncs. As on Linux, a later sync does not write the data of a failed one.
  double write_error_probability = 0;
  // Writes that would allocate more fail with ResourceExhausted. Lowering it stands for another program's
  // files.
  uint64_t capacity_bytes = uint64_t{1} << 40U;
  bool fails_syncs = false;           // As a full disk does that allocates space only at writeback.
  size_t sector_bytes = kBlockBytes;  // The alignment of durable writes.
  bool is_memory_backed = false;      // Makes the log write small batches without a job.
  bool ignores_sync = false;  // File syncs succeed without effect: a planted bug that tests must detect.
};

struct SimulatedDirectory;
struct SimulatedDiskState;

// The content of a disk. Shares unchanged sectors with the disk.
using DiskSnapshot = std::shared_ptr<const SimulatedDirectory>;

class SimulatedDisk {
 public:
  explicit SimulatedDisk(uint64_t seed);

  // Starts a process's use of the disk, and crashes the previous one. Completions run on `runtime`, which
  // must outlive the result. Destroying the result is a process crash.
  std::unique_ptr<FileSystem> open_file_system(Runtime& runtime);

  DiskBehavior& get_behavior();
  // Delays all jobs of the open FileSystem until `duration` from now.
  void stall_jobs(Duration duration);
  // Makes the open FileSystem fail after `operation_count` operations, as if its process crashed there.
  void limit_operations(uint64_t operation_count);
  // Unless it is null, `hook` runs before each operation, also between those of one job.
  void set_operation_hook(std::function<void()> hook);

  // Each of these five calls ends the open FileSystem, if any: its running jobs stop at a random operation,
  // none completes, and its later operations fail. The store may be destroyed before or after the call.
  //
  // Keeps the page cache, so that unsynced changes stay visible and unsynced.
  void crash_process();
  // Keeps or loses, independently, each unsynced sector, size change, creation, rename and removal.
  void lose_power();
  // Replaces the content by a snapshot, all of it durable.
  void restore_snapshot(const DiskSnapshot& snapshot);
  void wipe();
  // Takes each file, or each of its pages, from either the disk or `snapshot`, as a copy of a running server
  // does.
  void restore_mixed_snapshot(const DiskSnapshot& snapshot);

  // Copies the content as a process sees it, unsynced changes included.
  DiskSnapshot take_snapshot() const;

  // Each of these damages a random file at once and durably, also under a running process. It considers
  // only names that start with `name_prefix`, and returns false if there is nothing to damage. A store's
  // prefixes are "symbols-" (damage other than removal yields kCorrupt), and "log-" and "checkpoint" (damage
  // yields DataLoss).
  bool flip_random_bit(const std::string& name_prefix = "");
  bool zero_random_range(const std::string& name_prefix = "");
  bool truncate_random_file(const std::string& name_prefix = "");
  bool remove_random_file(const std::string& name_prefix = "");
  // Reverts random pages to their content in `snapshot`, as if the device had lost the writes since.
  void lose_writes(const DiskSnapshot& snapshot, const std::string& name_prefix = "");
  // Reads of the block fail until one write covers all of it. As on Linux, so do writes of a part of it.
  void make_block_unreadable(const std::string& name, uint64_t block_index);
  // Undoes make_block_unreadable for all blocks of the file `name`.
  void make_blocks_readable(const std::string& name);
  // Direct reads of the block yield zeros until it is written. The page cache keeps its content.
  void zero_block_on_device(const std::string& name, uint64_t block_index);

  std::vector<std::string> list_files(const std::string& name_prefix = "") const;
  // Returns the total size of the files whose names start with `name_prefix`.
  uint64_t get_file_bytes(const std::string& name_prefix) const;
  // Returns the total size of the sectors that are not all zero.
  uint64_t get_used_bytes() const;
  // Returns the part of DiskBehavior::capacity_bytes that is taken.
  uint64_t get_allocated_bytes() const;
  // Returns the number of reads so far that were not from the page cache.
  uint64_t get_device_read_count() const;
  // Returns the number of file syncs and durable writes so far.
  uint64_t get_sync_count() const;

 private:
  std::shared_ptr<SimulatedDiskState> state_;
};

}  // namespace batchstore
