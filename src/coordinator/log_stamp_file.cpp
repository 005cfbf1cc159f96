#include "coordinator/log_stamp_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <tuple>
#include <utility>
#include <vector>

#include "common/errors.h"
#include "config/text_file.h"
#include "io/file_descriptor.h"

namespace batchstore {
namespace {

constexpr uint64_t kFormatMarker = 0x3173'706d'6174'7362;  // "bstamps1" in little-endian order.
constexpr std::chrono::milliseconds kSyncInterval(500);
// Per kSyncInterval. An I/O error also raises SIGBUS, and its access would be repeated without end.
constexpr uint32_t kMaxBusErrorCount = 1000;

std::atomic<LogStampFile*> last_opened_file = nullptr;

// Returns 0 or an error number. A store to a hole would raise SIGBUS on a full disk.
int allocate_file(const FileDescriptor& descriptor, size_t byte_count) {
  return posix_fallocate(descriptor.get(), 0, static_cast<off_t>(byte_count));
}

}  // namespace

absl::StatusOr<std::unique_ptr<LogStampFile>> LogStampFile::open(const std::filesystem::path& path,
                                                                 size_t server_count) {
  const std::filesystem::path directory = get_parent_directory(path);
  BATCHSTORE_RETURN_IF_ERROR(create_directory_tree(directory));
  FileDescriptor descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kPublicFileMode));
  if (!descriptor.is_open()) return absl::ErrnoToStatus(errno, "cannot open " + path.string());
  const size_t word_count = LogStampTable::count_words(server_count);
  const size_t byte_count = word_count * sizeof(uint64_t);
  if (const int error = allocate_file(descriptor, byte_count); error != 0)
    return absl::ErrnoToStatus(error, "cannot allocate " + path.string());
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot map " + path.string());
  std::unique_ptr<LogStampFile> file(
      new LogStampFile(std::move(descriptor), {static_cast<uint64_t*>(address), word_count}));
  last_opened_file = file.get();
  struct sigaction action {};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);

  uint64_t marker = 0;
  if (std::atomic_ref(file->words_.front()).compare_exchange_strong(marker, kFormatMarker)) {
    for (const std::filesystem::path& entry : {path, directory, directory.parent_path()}) {
      if (fsync(FileDescriptor(::open(entry.c_str(), O_RDONLY | O_CLOEXEC)).get()) != 0)
        return absl::ErrnoToStatus(errno, "cannot sync " + entry.string());
    }
  } else if (marker != kFormatMarker) {
    return make_failed_precondition("{} is damaged or has a later format; move it aside", path.string());
  }
  file->sync_thread_ = std::jthread(std::bind_front(&LogStampFile::sync_changes, file.get()));
  return file;
}

LogStampFile::~LogStampFile() {
  sync_thread_ = {};
  LogStampFile* expected = this;
  last_opened_file.compare_exchange_strong(expected, nullptr);
  munmap(words_.data(), words_.size_bytes());
}

// An access beyond the end of a truncated file raises SIGBUS, and is repeated when the handler returns.
void LogStampFile::handle_bus_error(int signal_number, siginfo_t* info, void* /*context*/) {
  const int saved_errno = errno;
  LogStampFile* const file = last_opened_file;
  if (file == nullptr || info->si_code != BUS_ADRERR || info->si_addr < file->words_.data() ||
      info->si_addr >= std::to_address(file->words_.end()) || ++file->bus_error_count_ > kMaxBusErrorCount ||
      allocate_file(file->descriptor_, file->words_.size_bytes()) != 0) {
    std::ignore = std::signal(signal_number, SIG_DFL);
    std::ignore = std::raise(signal_number);
  }
  errno = saved_errno;
}

// A truncation within the last page raises no SIGBUS, but later stores beyond the end would not be durable.
void LogStampFile::repair_truncation() {
  struct stat status {};
  const bool is_short =
      fstat(descriptor_.get(), &status) == 0 && std::cmp_less(status.st_size, words_.size_bytes());
  if (bus_error_count_.exchange(0) == 0 && !is_short) return;
  spdlog::warn("the file of log stamps was truncated; recording the servers' stamps again");
  if (const int error = allocate_file(descriptor_, words_.size_bytes()); error != 0)
    return spdlog::error("{}",
                         absl::ErrnoToStatus(error, "cannot allocate the file of log stamps").ToString());
  std::atomic_ref(words_.front()).store(kFormatMarker);
}

// A sync flushes the device's cache even if no page is dirty, so an idle group makes none.
void LogStampFile::sync_changes(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  std::vector<uint64_t> synced_words;
  for (bool is_stopping = false; !is_stopping;) {
    is_stopping = stop_condition.wait_for(lock, stop, kSyncInterval, [&] { return stop.stop_requested(); });
    repair_truncation();
    std::vector<uint64_t> words;
    for (uint64_t& word : words_) words.push_back(std::atomic_ref(word).load());
    if (std::exchange(synced_words, words) != words &&
        msync(words_.data(), words_.size_bytes(), MS_SYNC) != 0)
      spdlog::error("{}", absl::ErrnoToStatus(errno, "cannot sync the file of log stamps").ToString());
  }
}

}  // namespace batchstore
