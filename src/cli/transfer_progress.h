// Prints the progress of a transfer to standard error, and turns SIGINT and SIGTERM into its cancellation.
#pragma once

#include <string>

#include "tensor_file/table_transfer.h"

namespace batchstore {

// At most one exists at a time. A second signal ends the process at once.
class TransferProgress {
 public:
  explicit TransferProgress(std::string action);
  TransferProgress(const TransferProgress&) = delete;
  TransferProgress& operator=(const TransferProgress&) = delete;
  ~TransferProgress();

  ProgressCallback get_callback();

 private:
  void print_progress(uint64_t row_count, uint64_t total_row_count);

  std::string action_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  double printed_seconds_ = 0;
  bool is_complete_ = false;
  bool has_open_line_ = false;
};

// Makes the next SIGINT or SIGTERM set the flag that is_interrupted returns, instead of ending the process.
void catch_interrupts();
bool is_interrupted();

}  // namespace batchstore
