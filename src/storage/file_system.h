// One flat data directory, and the background threads that block on it. PosixFileSystem and the tests'
// SimulatedDisk implement it.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <vector>

#include "io/runtime.h"

namespace batchstore {

// A multiple of every device's sector size.
inline constexpr size_t kBlockBytes = 4096;

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
};

// The bytes are valid during the call. They are empty if the read failed, or would have had to block.
using DirectReadCallback = absl::AnyInvocable<void(Bytes)>;

// Thread-safe. Every call but try_read may block. Holes read as zeros. A power loss keeps or loses each
// unsynced 512-byte sector as a whole. A call that fails with ResourceExhausted may be repeated. No sync
// fails with that code, because a failed sync may have discarded the data.
class File {
 public:
  virtual ~File() = default;

  // Fills `output`, with zeros past the end of the file. Fails with DataLoss if the device cannot read it.
  virtual absl::Status read(uint64_t offset, MutableBytes output) = 0;
  // Like read, but bypasses the page cache if the file system supports direct I/O.
  virtual absl::Status read_directly(uint64_t offset, MutableBytes output) = 0;
  // Fills `output` from the page cache, or returns false and possibly starts the device read.
  virtual bool try_read(uint64_t offset, MutableBytes output) = 0;
  virtual absl::StatusOr<uint64_t> get_size() = 0;
  // Fails with NotFound if the name that opened the file was deleted, and with FailedPrecondition if it now
  // refers to another file.
  virtual absl::Status check_name() = 0;
  // Returns the alignment that write_durably requires: a power of two from 512 to kBlockBytes.
  virtual size_t get_sector_bytes() = 0;

  virtual absl::Status write(uint64_t offset, Bytes data) = 0;
  // Makes `data` and the file size durable. `offset` and the size are multiples of the sector size. Only one
  // thread at a time may call this.
  virtual absl::Status write_durably(uint64_t offset, Bytes data) = 0;
  // Returns whether no call waits for a device, so that the runtime's thread may write.
  virtual bool is_memory_backed() = 0;
  // Reserves disk space for a range without writing it, and extends the file to cover it.
  virtual absl::Status allocate(uint64_t offset, uint64_t size) = 0;
  virtual absl::Status truncate(uint64_t size) = 0;
  // Starts to write dirty pages to the device, without making them durable. A `size` of 0 means to the end.
  virtual void start_writeback(uint64_t offset, uint64_t size) = 0;
  // Waits until the device has taken the pages of a range whose writeback has started. Fails like sync.
  virtual absl::Status wait_for_writeback(uint64_t offset, uint64_t size) = 0;
  // Makes the content and size durable, but not the directory entry.
  virtual absl::Status sync() = 0;
};

enum class OpenMode : uint8_t {
  kExisting,  // Fails with NotFound if there is no such file.
  kCreate,    // Creates the file if there is none, and otherwise keeps its content.
};

// Jobs in different queues run concurrently.
enum class JobQueue : uint8_t {
  kLog,    // Runs and completes one job at a time, in order.
  kWrite,  // Runs and completes one job at a time, in order.
  kRead,   // Runs and completes jobs in any order.
};

using Job = absl::AnyInvocable<absl::Status()>;
using JobCallback = absl::AnyInvocable<void(const absl::Status&)>;

// Serves one store at a time, and must outlive the store and every File.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // These are thread-safe and may block.
  virtual absl::StatusOr<std::shared_ptr<File>> open_file(const std::string& name, OpenMode mode) = 0;
  virtual absl::StatusOr<std::vector<std::string>> list_files() = 0;  // Sorted by name.
  virtual absl::Status rename_file(const std::string& old_name, const std::string& new_name) = 0;
  virtual absl::Status remove_file(const std::string& name) = 0;
  // Makes all earlier creations, renames and removals durable.
  virtual absl::Status sync_directory() = 0;
  virtual absl::StatusOr<DiskSpace> get_disk_space() = 0;

  // Runs `job` off the runtime's thread, and then `on_done` on it, never inline. The caller bounds the
  // number of jobs.
  virtual void submit_job(JobQueue queue, Job job, JobCallback on_done) = 0;
  // Returns whether submit_direct_read may be called for `file`, which is from open_file.
  virtual bool supports_direct_reads(File& file) = 0;
  // Reads like File::read_directly without blocking, and calls `on_read` like a job's callback. `size` is
  // positive. The caller bounds the number of reads.
  virtual void submit_direct_read(std::shared_ptr<File> file, uint64_t offset, size_t size,
                                  DirectReadCallback on_read) = 0;
  // Waits for the running jobs and reads, and discards all others and all outstanding callbacks.
  virtual void cancel_jobs() = 0;
};

}  // namespace batchstore
