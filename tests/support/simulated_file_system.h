// One process's access to a SimulatedDisk.
#pragma once

#include <optional>

#include "support/simulated_directory.h"
#include "support/simulated_disk.h"

namespace batchstore {

class SimulatedFileSystem;

struct SimulatedDiskState {
  simulation::Random random;
  DiskBehavior behavior;
  SimulatedDirectory directory;
  SimulatedFileSystem* open_files = nullptr;
  uint64_t sync_count = 0;
  uint64_t device_read_count = 0;
  std::function<void()> operation_hook;
};

class SimulatedFileSystem final : public FileSystem {
 public:
  SimulatedFileSystem(std::shared_ptr<SimulatedDiskState> disk, Runtime& runtime);
  ~SimulatedFileSystem() override { crash(); }

  absl::StatusOr<std::shared_ptr<File>> open_file(const std::string& name, OpenMode mode) override;
  absl::StatusOr<std::vector<std::string>> list_files() override;
  absl::Status rename_file(const std::string& old_name, const std::string& new_name) override;
  absl::Status remove_file(const std::string& name) override;
  absl::Status sync_directory() override;
  absl::StatusOr<DiskSpace> get_disk_space() override;
  void submit_job(JobQueue queue, Job job, JobCallback on_done) override;
  bool supports_direct_reads(File& /*file*/) override { return true; }
  void submit_direct_read(std::shared_ptr<File> file, uint64_t offset, size_t size,
                          DirectReadCallback on_read) override;
  // Stops the running jobs at a random operation, because destroying a store also stands for a crash.
  void cancel_jobs() override;

  // Cancels the jobs and makes all later operations fail.
  void crash();
  void stall_jobs(Duration duration);
  // Makes all operations after the next `operation_count` fail.
  void limit_operations(uint64_t operation_count) { remaining_operations_ = operation_count; }

  // Every operation calls one of these first, and has no effect if it fails.
  absl::Status begin_operation(double error_probability);
  absl::Status begin_write(uint64_t allocated_bytes);
  SimulatedDiskState& get_disk() { return *disk_; }

 private:
  struct Task {
    JobQueue queue;
    Job job;  // Null once it has run.
    JobCallback on_done;
    absl::Status status;
  };

  void schedule_task(Task task, Duration delay);
  void run_next_task();
  void set_timer();
  Duration draw_delay();

  std::shared_ptr<SimulatedDiskState> disk_;
  Runtime& runtime_;
  std::multimap<Duration, Task> tasks_;
  // For each ordered queue, the time of its last job and the time of its last callback.
  std::array<std::array<Duration, 2>, 2> last_times_{};
  Duration stall_end_{};
  uint64_t remaining_operations_ = UINT64_MAX;
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore
