// Bounds a client's queued writes, and keeps their errors until a caller receives them. Thread-safe.
#pragma once

#include "client/api/client_thread.h"

namespace batchstore::client {

// Makes the exit status of this process 1 if it would be 0.
void fail_process_at_exit();

class WriteQueue : public std::enable_shared_from_this<WriteQueue> {
 public:
  WriteQueue(std::shared_ptr<ClientThread> thread, size_t capacity)
      : thread_(std::move(thread)), capacity_(capacity) {}

  // The contracts are those of the Client's methods.
  Result<Operation> enqueue_writes(OperationRequest request);
  bool wait_for_writes(size_t max_count, Duration timeout) const;
  Status flush();
  // Returns whether fewer than `capacity` writes were in progress within `timeout`.
  bool wait_for_capacity(Duration timeout);
  // Returns an error that flush would return, of a call that writes to that table, and keeps it.
  Status find_error(uint64_t origin_id) const;
  // Flushes. An error, which no caller can receive any more, is printed and fails the process at its exit.
  void drain();

 private:
  struct Entry {
    Operation operation;
    std::vector<uint64_t> tables;  // See CallPart::table.
  };

  // Requires mutex_.
  bool has_capacity() const;
  // Removes the completed operations and returns their combined status. Requires mutex_.
  Status collect_results();

  std::shared_ptr<ClientThread> thread_;
  size_t capacity_;
  mutable std::mutex mutex_;
  std::condition_variable write_ended_;
  bool is_registered_for_exit_ = false;
  std::vector<Entry> operations_;  // Oldest first.
};

}  // namespace batchstore::client
