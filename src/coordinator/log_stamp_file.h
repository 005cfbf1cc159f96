// Keeps a LogStampTable in a shared mapping of a file. An update is a store to memory, and survives the
// process at once. A thread makes it durable within about 500 ms, and so does the destructor.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <thread>

#include "coordinator/log_stamp_table.h"

namespace batchstore {

class LogStampFile {
 public:
  // Creates the file and its directory if necessary. Fails if the file has another format.
  static absl::StatusOr<std::unique_ptr<LogStampFile>> open(const std::filesystem::path& path,
                                                            size_t server_count);
  LogStampFile(const LogStampFile&) = delete;
  LogStampFile& operator=(const LogStampFile&) = delete;
  ~LogStampFile();

  LogStampTable get_table() const { return LogStampTable(words_); }

 private:
  explicit LogStampFile(std::span<uint64_t> words) : words_(words) {}

  void sync_changes(const std::stop_token& stop) const;

  std::span<uint64_t> words_;
  std::jthread sync_thread_;
};

}  // namespace batchstore
