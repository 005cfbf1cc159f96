#include "support/simulated_file_system.h"

#include "common/check.h"
#include "common/errors.h"

namespace batchstore {
namespace {

constexpr double kWouldBlockProbability = 0.1;  // Of a direct read.

// Returns how many bytes of a block are among the `size` bytes at `offset`.
uint64_t count_overlapping_bytes(uint64_t block_index, uint64_t offset, uint64_t size) {
  const uint64_t start = std::max(block_index * kBlockBytes, offset);
  return std::max(start, std::min((block_index + 1) * kBlockBytes, offset + size)) - start;
}

class SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedFileSystem& files, std::string name, std::shared_ptr<SimulatedInode> inode)
      : files_(files), disk_(files.get_disk()), name_(std::move(name)), inode_(std::move(inode)) {}

  absl::Status read(uint64_t offset, MutableBytes output) override {
    ++disk_.device_read_count;
    return read_inode(offset, output);
  }

  absl::Status read_directly(uint64_t offset, MutableBytes output) override {
    BATCHSTORE_RETURN_IF_ERROR(read(offset, output));
    for (const uint64_t block_index : inode_->blocks_zeroed_on_device) {
      if (const uint64_t size = count_overlapping_bytes(block_index, offset, output.size()); size != 0)
        std::ranges::fill(output.subspan(std::max(block_index * kBlockBytes, offset) - offset, size),
                          std::byte{0});
    }
    return absl::OkStatus();
  }

  bool try_read(uint64_t offset, MutableBytes output) override {
    return offset + output.size() <= inode_->get_size() &&
           !disk_.random.draw_boolean(disk_.behavior.cache_miss_probability) &&
           read_inode(offset, output).ok();
  }

  absl::StatusOr<uint64_t> get_size() override { return inode_->get_size(); }
  size_t get_sector_bytes() override { return disk_.behavior.sector_bytes; }

  absl::Status check_name() override {
    const auto entry = disk_.directory.entries.find(name_);
    if (entry == disk_.directory.entries.end()) return absl::NotFoundError(name_);
    return entry->second == inode_ ? absl::OkStatus() : make_failed_precondition("{} was replaced", name_);
  }

  absl::Status write(uint64_t offset, Bytes data) override {
    BATCHSTORE_RETURN_IF_ERROR(files_.begin_write(inode_->count_unallocated_bytes(offset, data.size())));
    const auto count_written_bytes = [&](uint64_t block_index) {
      return count_overlapping_bytes(block_index, offset, data.size());
    };
    for (const uint64_t block_index : inode_->unreadable_blocks) {
      if (count_written_bytes(block_index) % kBlockBytes != 0)
        return absl::UnavailableError("simulated I/O error in a write to a part of an unreadable block");
    }
    std::erase_if(inode_->unreadable_blocks, count_written_bytes);
    std::erase_if(inode_->blocks_zeroed_on_device, count_written_bytes);
    inode_->write(offset, data);
    return absl::OkStatus();
  }

  absl::Status write_durably(uint64_t offset, Bytes data) override {
    BATCHSTORE_CHECK(offset % get_sector_bytes() == 0 && data.size() % get_sector_bytes() == 0);
    BATCHSTORE_RETURN_IF_ERROR(write(offset, data));
    inode_->preallocate(offset + data.size());  // The inode does not store the zeros that extend a log.
    return sync();
  }

  bool is_memory_backed() override { return disk_.behavior.is_memory_backed; }

  absl::Status allocate(uint64_t offset, uint64_t size) override {
    BATCHSTORE_RETURN_IF_ERROR(
        files_.begin_write(offset + size - std::min(offset + size, inode_->get_allocated_bytes())));
    inode_->preallocate(offset + size);
    return absl::OkStatus();
  }

  absl::Status truncate(uint64_t size) override {
    BATCHSTORE_RETURN_IF_ERROR(files_.begin_operation(disk_.behavior.write_error_probability));
    inode_->truncate(size);
    return absl::OkStatus();
  }

  void start_writeback(uint64_t /*offset*/, uint64_t /*size*/) override {}

  absl::Status wait_for_writeback(uint64_t /*offset*/, uint64_t /*size*/) override {
    return absl::OkStatus();
  }

  absl::Status sync() override {
    BATCHSTORE_RETURN_IF_ERROR(files_.begin_operation(0));
    ++disk_.sync_count;
    if (disk_.behavior.fails_syncs || disk_.random.draw_boolean(disk_.behavior.write_error_probability)) {
      inode_->fail_sync();
      return absl::UnavailableError("simulated I/O error in a sync");
    }
    if (!disk_.behavior.ignores_sync) inode_->sync();
    return absl::OkStatus();
  }

 private:
  absl::Status read_inode(uint64_t offset, MutableBytes output) {
    BATCHSTORE_RETURN_IF_ERROR(files_.begin_operation(disk_.behavior.read_error_probability));
    for (const uint64_t block_index : inode_->unreadable_blocks) {
      if (count_overlapping_bytes(block_index, offset, output.size()) != 0)
        return absl::DataLossError("simulated I/O error in a read of an unreadable block");
    }
    inode_->read(offset, output);
    return absl::OkStatus();
  }

  SimulatedFileSystem& files_;
  SimulatedDiskState& disk_;
  std::string name_;
  std::shared_ptr<SimulatedInode> inode_;
};

}  // namespace

SimulatedFileSystem::SimulatedFileSystem(std::shared_ptr<SimulatedDiskState> disk, Runtime& runtime)
    : disk_(std::move(disk)), runtime_(runtime), timer_(runtime.create_timer([this] { run_next_task(); })) {
  disk_->open_files = this;
}

absl::StatusOr<std::shared_ptr<File>> SimulatedFileSystem::open_file(const std::string& name, OpenMode mode) {
  BATCHSTORE_RETURN_IF_ERROR(begin_operation(0));
  if (!disk_->directory.entries.contains(name)) {
    if (mode == OpenMode::kExisting) return absl::NotFoundError(name);
    BATCHSTORE_RETURN_IF_ERROR(begin_write(0));
    disk_->directory.apply_change({.new_name = name, .inode = std::make_shared<SimulatedInode>()});
  }
  return std::make_shared<SimulatedFile>(*this, name, disk_->directory.entries.at(name));
}

absl::StatusOr<std::vector<std::string>> SimulatedFileSystem::list_files() {
  BATCHSTORE_RETURN_IF_ERROR(begin_operation(0));
  std::vector<std::string> names;
  for (const auto& [name, inode] : disk_->directory.entries) names.push_back(name);
  return names;
}

absl::Status SimulatedFileSystem::rename_file(const std::string& old_name, const std::string& new_name) {
  BATCHSTORE_RETURN_IF_ERROR(begin_operation(disk_->behavior.write_error_probability));
  const auto entry = disk_->directory.entries.find(old_name);
  if (entry == disk_->directory.entries.end()) return absl::NotFoundError(old_name);
  disk_->directory.apply_change({old_name, new_name, entry->second});
  return absl::OkStatus();
}

absl::Status SimulatedFileSystem::remove_file(const std::string& name) { return rename_file(name, ""); }

absl::Status SimulatedFileSystem::sync_directory() {
  BATCHSTORE_RETURN_IF_ERROR(begin_operation(disk_->behavior.write_error_probability));
  disk_->directory.sync();
  return absl::OkStatus();
}

absl::StatusOr<DiskSpace> SimulatedFileSystem::get_disk_space() {
  const uint64_t capacity_bytes = disk_->behavior.capacity_bytes;
  return DiskSpace{capacity_bytes,
                   capacity_bytes - std::min(capacity_bytes, disk_->directory.count_allocated_bytes())};
}

void SimulatedFileSystem::submit_job(JobQueue queue, Job job, JobCallback on_done) {
  if (disk_->open_files != this) return;
  Duration extra_delay{};
  if (queue == JobQueue::kWrite) extra_delay = disk_->behavior.write_job_delay;
  if (queue == JobQueue::kRead) extra_delay = disk_->behavior.read_job_delay;
  schedule_task({queue, std::move(job), std::move(on_done)}, draw_delay() + extra_delay);
}

void SimulatedFileSystem::submit_direct_read(std::shared_ptr<File> file, uint64_t offset, size_t size,
                                             DirectReadCallback on_read) {
  Buffer bytes(size);
  Job job = [file = std::move(file), offset, output = MutableBytes(bytes)] {
    return file->read_directly(offset, output);
  };
  submit_job(JobQueue::kRead, std::move(job),
             [would_block = disk_->random.draw_boolean(kWouldBlockProbability), bytes = std::move(bytes),
              on_read = std::move(on_read)](const absl::Status& status) mutable {
               on_read(status.ok() && !would_block ? Bytes(bytes) : Bytes());
             });
}

void SimulatedFileSystem::cancel_jobs() {
  timer_->cancel();
  const uint64_t remaining_operations = remaining_operations_;
  std::array<bool, 3> is_interrupted{};
  for (auto& [time, task] : std::exchange(tasks_, {})) {
    if (task.job == nullptr || std::exchange(is_interrupted[static_cast<size_t>(task.queue)], true)) continue;
    remaining_operations_ =
        std::min(remaining_operations, disk_->random.draw_index(2U << disk_->random.draw_index(5)));
    task.job().IgnoreError();
  }
  remaining_operations_ = remaining_operations;
}

void SimulatedFileSystem::crash() {
  if (disk_->open_files != this) return;
  cancel_jobs();
  remaining_operations_ = 0;
  disk_->open_files = nullptr;
}

void SimulatedFileSystem::stall_jobs(Duration duration) {
  stall_end_ = std::max(stall_end_, runtime_.get_time() + duration);
  set_timer();
}

absl::Status SimulatedFileSystem::begin_operation(double error_probability) {
  if (remaining_operations_ == 0) return absl::AbortedError("the simulated process has crashed");
  --remaining_operations_;
  if (disk_->operation_hook) disk_->operation_hook();
  return disk_->random.draw_boolean(error_probability) ? absl::UnavailableError("simulated I/O error")
                                                       : absl::OkStatus();
}

absl::Status SimulatedFileSystem::begin_write(uint64_t allocated_bytes) {
  BATCHSTORE_RETURN_IF_ERROR(begin_operation(disk_->behavior.write_error_probability));
  return allocated_bytes > get_disk_space()->available_bytes
             ? absl::ResourceExhaustedError("the simulated disk is full")
             : absl::OkStatus();
}

void SimulatedFileSystem::schedule_task(Task task, Duration delay) {
  Duration time = runtime_.get_time() + delay;
  if (task.queue != JobQueue::kRead) {
    Duration& last_time = last_times_[static_cast<size_t>(task.queue)][task.job == nullptr ? 1 : 0];
    time = last_time = std::max(time, last_time);
  }
  tasks_.emplace(time, std::move(task));
  set_timer();
}

// A job and its callback are separate events, so that other work can come between them.
void SimulatedFileSystem::run_next_task() {
  Task task = std::move(tasks_.extract(tasks_.begin()).mapped());
  if (task.job != nullptr) {
    task.status = std::exchange(task.job, nullptr)();
    return schedule_task(std::move(task), draw_delay() / 2);
  }
  set_timer();
  task.on_done(task.status);
}

void SimulatedFileSystem::set_timer() {
  if (!tasks_.empty()) timer_->set_deadline(std::max(tasks_.begin()->first, stall_end_));
}

Duration SimulatedFileSystem::draw_delay() {
  const DiskBehavior& behavior = disk_->behavior;
  return disk_->random.draw_duration(behavior.min_delay, behavior.max_delay);
}

}  // namespace batchstore
