#include "storage/posix_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <mutex>

#include "common/errors.h"
#include "io/file_descriptor.h"
#include "storage/aligned_buffer.h"
#include "storage/sector_size.h"

namespace batchstore::storage {
namespace {

// Besides EIO, the block layer reports medium and integrity errors, and file systems failed checksums.
absl::Status make_read_error(const std::filesystem::path& path) {
  const bool is_device_error =
      errno == EIO || errno == ENODATA || errno == EILSEQ || errno == EBADMSG || errno == EUCLEAN;
  const absl::Status status = make_errno_status("read", path);
  return is_device_error ? absl::DataLossError(status.message()) : status;
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, std::filesystem::path path) : descriptor_(descriptor), path_(std::move(path)) {
    struct statfs attributes {};
    is_memory_backed_ = ::fstatfs(descriptor, &attributes) == 0 && attributes.f_type == TMPFS_MAGIC;
  }

  absl::Status read(uint64_t offset, MutableBytes output) override {
    while (!output.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          ::pread(descriptor_.get(), output.data(), output.size(), static_cast<off_t>(offset)));
      if (count < 0) return make_read_error(path_);
      if (count == 0) break;
      output = output.subspan(count);
      offset += count;
    }
    std::ranges::fill(output, std::byte{0});
    return absl::OkStatus();
  }

  absl::Status read_directly(uint64_t offset, MutableBytes output) override {
    const int descriptor = get_direct_descriptor();
    if (descriptor < 0) return read(offset, output);
    const BlockRange range(offset, output.size());
    const AlignedBuffer blocks(range.size);
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::pread(descriptor, blocks.get_bytes().data(), range.size, static_cast<off_t>(range.offset)));
    if (count < 0) return make_read_error(path_);
    std::ranges::fill(blocks.get_bytes().subspan(count), std::byte{0});
    std::memcpy(output.data(), &blocks.get_bytes()[offset - range.offset], output.size());
    return absl::OkStatus();
  }

  // On a miss the kernel starts the device read, so the queue depth does not depend on the reading threads.
  bool try_read(uint64_t offset, MutableBytes output) override {
    if (is_memory_backed_) return read(offset, output).ok();
    if (supports_nowait_.load(std::memory_order_relaxed)) {
      const iovec vector{output.data(), output.size()};
      const ssize_t count = ::preadv2(descriptor_.get(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT);
      if (count >= 0 || errno != EOPNOTSUPP) return count == std::ssize(output);
      supports_nowait_.store(false, std::memory_order_relaxed);
    }
    ::posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), std::ssize(output), POSIX_FADV_WILLNEED);
    return false;
  }

  absl::StatusOr<uint64_t> get_size() override {
    struct stat attributes {};
    if (::fstat(descriptor_.get(), &attributes) != 0) return make_errno_status("stat", path_);
    return attributes.st_size;
  }

  absl::Status check_name() override { return compare_inode(AT_FDCWD, path_.c_str()); }

  // Linux reports no alignment before version 6.1, or for a file system without direct I/O.
  size_t get_sector_bytes() override {
    if (is_memory_backed_) return kMinSectorBytes;
    struct statx attributes {};
    ::statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes);
    return choose_sector_bytes(
        attributes.stx_dio_offset_align,
        fmt::format("/sys/dev/block/{}:{}", attributes.stx_dev_major, attributes.stx_dev_minor));
  }

  absl::Status write(uint64_t offset, Bytes data) override { return write_fully(descriptor_, offset, data); }

  // Bypasses the page cache, which saves a third of the CPU time; see journal/symbol-store.md.
  absl::Status write_durably(uint64_t offset, Bytes data) override {
    if (!durable_descriptor_.is_open() && !open_durable_descriptor()) {
      BATCHSTORE_RETURN_IF_ERROR(write(offset, data));
      return sync();
    }
    if (reinterpret_cast<uintptr_t>(data.data()) % kBlockBytes == 0)
      return write_fully(durable_descriptor_, offset, data);
    const AlignedBuffer blocks(data.size());
    const MutableBytes aligned_data = blocks.get_bytes().first(data.size());
    std::ranges::copy(data, aligned_data.begin());
    return write_fully(durable_descriptor_, offset, aligned_data);
  }

  bool is_memory_backed() override { return is_memory_backed_; }

  absl::Status allocate(uint64_t offset, uint64_t size) override {
    do {
      errno = ::posix_fallocate(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(size));
    } while (errno == EINTR);
    return errno == 0 ? absl::OkStatus() : make_errno_status("allocate", path_);
  }

  absl::Status truncate(uint64_t size) override {
    return ::ftruncate(descriptor_.get(), static_cast<off_t>(size)) == 0
               ? absl::OkStatus()
               : make_errno_status("truncate", path_);
  }

  // A failed writeback is reported by the next sync.
  void start_writeback(uint64_t offset, uint64_t size) override {
    ::sync_file_range(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                      SYNC_FILE_RANGE_WRITE);
  }

  // The next sync would not report an error again.
  absl::Status wait_for_writeback(uint64_t offset, uint64_t size) override {
    const int result = ::sync_file_range(descriptor_.get(), static_cast<off_t>(offset),
                                         static_cast<off_t>(size), SYNC_FILE_RANGE_WAIT_BEFORE);
    return result == 0 || errno == ENOSYS ? absl::OkStatus() : make_sync_error(path_);
  }

  absl::Status sync() override {
    return ::fdatasync(descriptor_.get()) == 0 ? absl::OkStatus() : make_sync_error(path_);
  }

  int get_nowait_descriptor() {
    return !is_memory_backed_ && supports_nowait_.load(std::memory_order_relaxed) ? get_direct_descriptor()
                                                                                  : -1;
  }

 private:
  // Fails like check_name unless statx's arguments `descriptor` and `path` refer to this file.
  // Asks only for the inode: a query of the timestamps can make the next write update them.
  absl::Status compare_inode(int descriptor, const char* path) const {
    struct statx opened {};
    struct statx named {};
    if (::statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_INO, &opened) != 0 ||
        ::statx(descriptor, path, AT_EMPTY_PATH, STATX_INO, &named) != 0) {
      return make_errno_status("stat", path_);
    }
    if (opened.stx_ino == named.stx_ino && opened.stx_dev_major == named.stx_dev_major &&
        opened.stx_dev_minor == named.stx_dev_minor) {
      return absl::OkStatus();
    }
    return make_failed_precondition("{} was replaced by another file while the server had it open",
                                    path_.string());
  }

  absl::Status write_fully(const FileDescriptor& descriptor, uint64_t offset, Bytes data) const {
    while (!data.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          ::pwrite(descriptor.get(), data.data(), data.size(), static_cast<off_t>(offset)));
      if (count < 0) return make_errno_status("write", path_);
      data = data.subspan(count);
      offset += count;
    }
    return absl::OkStatus();
  }

  // Returns a closed descriptor and sets errno on failure, and also if path_ now refers to another file.
  FileDescriptor reopen_file(int flags) const {
    FileDescriptor reopened(::open(path_.c_str(), flags | O_CLOEXEC));
    if (!reopened.is_open() || compare_inode(reopened.get(), "").ok()) return reopened;
    reopened = FileDescriptor();
    errno = ENOENT;
    return reopened;
  }

  bool open_durable_descriptor() {
    durable_descriptor_ = reopen_file(O_WRONLY | O_DSYNC);
    if (!durable_descriptor_.is_open()) return false;
    ::fcntl(durable_descriptor_.get(), F_SETFL, O_DIRECT);  // Where this is refused, O_DSYNC suffices.
    return true;
  }

  // Returns -1 if the file cannot be opened for direct I/O.
  int get_direct_descriptor() {
    const std::scoped_lock lock(direct_open_mutex_);
    if (should_open_direct_descriptor_) {
      direct_descriptor_ = reopen_file(O_RDONLY | O_DIRECT);
      should_open_direct_descriptor_ = !direct_descriptor_.is_open() && errno != EINVAL;
    }
    return direct_descriptor_.get();
  }

  const FileDescriptor descriptor_;
  std::mutex direct_open_mutex_;
  bool should_open_direct_descriptor_ = true;
  FileDescriptor direct_descriptor_;
  FileDescriptor durable_descriptor_;
  const std::filesystem::path path_;
  bool is_memory_backed_ = false;
  std::atomic<bool> supports_nowait_ = true;
};

}  // namespace

absl::Status make_errno_status(const char* operation, const std::filesystem::path& path) {
  const int error_number = errno;
  const absl::Status status =
      absl::ErrnoToStatus(error_number, fmt::format("cannot {} {}", operation, path.string()));
  // Callers retry after ResourceExhausted, which Abseil also returns for a medium error (ENODATA).
  const bool is_retryable =
      error_number == ENOSPC || error_number == EDQUOT || error_number == EMFILE || error_number == ENFILE;
  return absl::IsResourceExhausted(status) && !is_retryable ? absl::UnavailableError(status.message())
                                                            : status;
}

absl::Status make_sync_error(const std::filesystem::path& path) {
  return absl::UnavailableError(make_errno_status("sync", path).message());
}

int get_direct_descriptor(File& file) { return static_cast<PosixFile&>(file).get_nowait_descriptor(); }

absl::StatusOr<std::shared_ptr<File>> open_posix_file(const std::filesystem::path& path, OpenMode mode) {
  const int descriptor =
      ::open(path.c_str(), O_RDWR | O_CLOEXEC | (mode == OpenMode::kCreate ? O_CREAT : 0), 0600);
  if (descriptor < 0) return make_errno_status("open", path);
  ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);  // Disables readahead.
  return std::make_shared<PosixFile>(descriptor, path);
}

}  // namespace batchstore::storage
