#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>

#include "common/errors.h"
#include "io/file_descriptor.h"
#include "storage/direct_read_queue.h"
#include "storage/job_thread.h"
#include "storage/posix_file.h"

namespace batchstore {
namespace {

using storage::make_errno_status;

// The size of a file system that reports none, such as ramfs.
constexpr uint64_t kUnlimitedDiskBytes = uint64_t{1} << 60U;

absl::Status convert_error(const std::error_code& error, const char* operation,
                           const std::filesystem::path& path) {
  errno = error.value();
  return error ? make_errno_status(operation, path) : absl::OkStatus();
}

absl::Status sync_directory_at(const std::filesystem::path& directory) {
  const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open()) return make_errno_status("open", directory);
  return ::fsync(descriptor.get()) == 0 ? absl::OkStatus() : storage::make_sync_error(directory);
}

// `directory` is absolute.
absl::Status create_directories_durably(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::exists(directory, error)) return absl::OkStatus();
  BATCHSTORE_RETURN_IF_ERROR(create_directories_durably(directory.parent_path()));
  std::filesystem::create_directory(directory, error);
  BATCHSTORE_RETURN_IF_ERROR(convert_error(error, "create", directory));
  return sync_directory_at(directory.parent_path());
}

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(std::filesystem::path directory, int descriptor, EventLoop& loop)
      : directory_(std::move(directory)), descriptor_(descriptor), loop_(loop) {}

  absl::StatusOr<std::shared_ptr<File>> open_file(const std::string& name, OpenMode mode) override {
    return storage::open_posix_file(directory_ / name, mode);
  }

  absl::StatusOr<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    BATCHSTORE_RETURN_IF_ERROR(convert_error(error, "list", directory_));
    std::ranges::sort(names);
    return names;
  }

  absl::Status rename_file(const std::string& old_name, const std::string& new_name) override {
    if (::renameat(descriptor_.get(), old_name.c_str(), descriptor_.get(), new_name.c_str()) == 0)
      return absl::OkStatus();
    return make_errno_status("rename a file in", directory_);
  }

  absl::Status remove_file(const std::string& name) override {
    const std::filesystem::path path = directory_ / name;
    return ::unlink(path.c_str()) == 0 ? absl::OkStatus() : make_errno_status("remove", path);
  }

  absl::Status sync_directory() override { return sync_directory_at(directory_); }

  absl::StatusOr<DiskSpace> get_disk_space() override {
    struct statvfs attributes {};
    if (::fstatvfs(descriptor_.get(), &attributes) != 0)
      return make_errno_status("get the free space of", directory_);
    if (attributes.f_blocks == 0) return DiskSpace{kUnlimitedDiskBytes, kUnlimitedDiskBytes};
    return DiskSpace{attributes.f_blocks * attributes.f_frsize, attributes.f_bavail * attributes.f_frsize};
  }

  void submit_job(JobQueue queue, Job job, JobCallback on_done) override {
    const auto index = static_cast<size_t>(queue);
    if (!threads_[index]) threads_[index].emplace(loop_);
    threads_[index]->submit_job(std::move(job), std::move(on_done));
  }

  bool supports_direct_reads(File& file) override {
    if (storage::get_direct_descriptor(file) < 0) return false;
    if (!direct_reads_) {  // Created on first use, because all processes share fs.aio-max-nr.
      direct_reads_ = storage::DirectReadQueue::create(loop_);
      if (!direct_reads_->ok())
        spdlog::warn("reading only through the page cache: {}", direct_reads_->status().ToString());
    }
    return direct_reads_->ok();
  }

  void submit_direct_read(std::shared_ptr<File> file, uint64_t offset, size_t size,
                          DirectReadCallback on_read) override {
    const int descriptor = storage::get_direct_descriptor(*file);
    direct_reads_.value().value()->submit_read(
        {std::move(file), descriptor, offset, size, std::move(on_read)});
  }

  void cancel_jobs() override {
    direct_reads_.reset();
    for (auto& thread : threads_) thread.reset();
  }

 private:
  const std::filesystem::path directory_;
  const FileDescriptor descriptor_;  // Holds the lock.
  EventLoop& loop_;
  // Indexed by JobQueue. One thread suffices for kRead, because it only waits for device reads that
  // File::try_read has started; more threads are slower (journal/symbol-store.md).
  std::array<std::optional<storage::JobThread>, 3> threads_;
  std::optional<absl::StatusOr<std::unique_ptr<storage::DirectReadQueue>>> direct_reads_;
};

// Btrfs frees an extent only once all of it is overwritten, so overwrites would double a symbol file's space.
// New files inherit the directory's flag.
void disable_copy_on_write(int descriptor, const std::filesystem::path& path) {
  struct statfs file_system {};
  if (::fstatfs(descriptor, &file_system) != 0 || file_system.f_type != BTRFS_SUPER_MAGIC) return;
  int flags = 0;
  if (::ioctl(descriptor, FS_IOC_GETFLAGS, &flags) == 0) {
    flags |= FS_NOCOW_FL;
    if (::ioctl(descriptor, FS_IOC_SETFLAGS, &flags) == 0) return;
  }
  spdlog::warn("{}", std::string(make_errno_status("disable copy-on-write for", path).message()));
}

}  // namespace

absl::StatusOr<std::unique_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& directory,
                                                                   EventLoop& loop) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(directory, error);
  BATCHSTORE_RETURN_IF_ERROR(convert_error(error, "resolve the data directory", directory));
  BATCHSTORE_RETURN_IF_ERROR(create_directories_durably(path));
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_errno_status("open the data directory", path);
  auto files = std::make_unique<PosixFileSystem>(path, descriptor, loop);
  disable_copy_on_write(descriptor, path);
  if (::flock(descriptor, LOCK_EX | LOCK_NB) == 0) return files;
  if (errno != EWOULDBLOCK) return make_errno_status("lock", path);
  return absl::FailedPreconditionError(
      fmt::format("the data directory {} is in use by another process", path.string()));
}

}  // namespace batchstore
