// Keeps a LogStampTable in a shared mapping of a file. An update is a store to memory, and survives the
// process at once. A thread makes it durable within about 500 ms, and so does the destructor.
#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <memory>
#include <thread>

#include "coordinator/log_stamp_table.h"
#include "io/file_descriptor.h"

namespace batchstore {

class LogStampFile {
 public:
  // Creates the file and its directory if necessary. Fails if the file has another format.
  // Installs a SIGBUS handler, so that the process survives a truncation of the file that it opened last.
  static absl::StatusOr<std::unique_ptr<LogStampFile>> open(const std::filesystem::path& path,
                                                            size_t server_count);
  LogStampFile(const LogStampFile&) = delete;
  LogStampFile& operator=(const LogStampFile&) = delete;
  ~LogStampFile();

  LogStampTable get_table() const { return LogStampTable(words_); }

 private:
  LogStampFile(FileDescriptor descriptor, std::span<uint64_t> words)
      : descriptor_(std::move(descriptor)), words_(words) {}

  static void handle_bus_error(int signal_number, siginfo_t* info, void* context);
  void repair_truncation();
  void sync_changes(const std::stop_token& stop);

  FileDescriptor descriptor_;
  std::span<uint64_t> words_;
  std::atomic<uint32_t> bus_error_count_ = 0;  // Since the last repair_truncation.
  std::jthread sync_thread_;
};

}  // namespace batchstore
