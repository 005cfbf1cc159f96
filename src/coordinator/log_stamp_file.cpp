#include "coordinator/log_stamp_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "common/errors.h"
#include "config/text_file.h"
#include "io/file_descriptor.h"

namespace batchstore {
namespace {

constexpr uint64_t kFormatMarker = 0x3173'706d'6174'7362;  // "bstamps1" in little-endian order.
constexpr std::chrono::milliseconds kSyncInterval(500);

}  // namespace

absl::StatusOr<std::unique_ptr<LogStampFile>> LogStampFile::open(const std::filesystem::path& path,
                                                                 size_t server_count) {
  const std::filesystem::path directory = get_parent_directory(path);
  BATCHSTORE_RETURN_IF_ERROR(create_directory_tree(directory));
  const FileDescriptor descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kPublicFileMode));
  if (!descriptor.is_open()) return absl::ErrnoToStatus(errno, "cannot open " + path.string());
  const size_t word_count = LogStampTable::count_words(server_count);
  const size_t byte_count = word_count * sizeof(uint64_t);
  // A store to a hole would raise SIGBUS on a full disk.
  if (const int error = posix_fallocate(descriptor.get(), 0, static_cast<off_t>(byte_count)); error != 0)
    return absl::ErrnoToStatus(error, "cannot allocate " + path.string());
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot map " + path.string());
  std::unique_ptr<LogStampFile> file(new LogStampFile({static_cast<uint64_t*>(address), word_count}));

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
  munmap(words_.data(), words_.size_bytes());
}

// A sync flushes the device's cache even if no page is dirty, so an idle group makes none.
void LogStampFile::sync_changes(const std::stop_token& stop) const {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  std::vector<uint64_t> synced_words;
  for (bool is_stopping = false; !is_stopping;) {
    is_stopping = stop_condition.wait_for(lock, stop, kSyncInterval, [&] { return stop.stop_requested(); });
    std::vector<uint64_t> words;
    for (uint64_t& word : words_) words.push_back(std::atomic_ref(word).load());
    if (std::exchange(synced_words, words) != words &&
        msync(words_.data(), words_.size_bytes(), MS_SYNC) != 0)
      spdlog::error("{}", absl::ErrnoToStatus(errno, "cannot sync the file of log stamps").ToString());
  }
}

}  // namespace batchstore
