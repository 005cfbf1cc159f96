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
  // Returns an error that flush would return, of a call that writes to `table`, and keeps it.
  Status find_error(TableId table) const;
  // Flushes. An error, which no caller can receive any more, is printed and fails the process at its exit.
  void drain();
  // For exit handlers. Unlike wait_for_writes, it also works on the client's thread, where it returns
  // the error of the writes that it has finished.
  Status wait_at_exit();
  // Like drain, but with wait_at_exit.
  void report_at_exit();
  // Drains, and stops the client's thread. If called on that thread, does both in the background.
  void stop_client();
  Status check_calling_thread() const;

 private:
  struct Entry {
    Operation operation;
    std::vector<TableId> tables;
    uint64_t sequence = 0;
    bool has_ended = false;  // Its on_complete has returned, so its result is about to be set.
  };

  // Returns whether all writes have completed. The exiting thread waits only until they are past their
  // deadlines, because a callback of this client may be blocked on a mutex that it holds.
  bool wait_for_all_writes() const;
  // Requires mutex_.
  bool has_capacity() const;
  void mark_ended(uint64_t sequence);
  // Removes the completed operations and returns their combined status. Requires mutex_.
  Status collect_results();

  std::shared_ptr<ClientThread> thread_;
  size_t capacity_;
  mutable std::mutex mutex_;
  std::condition_variable write_ended_;
  uint64_t last_sequence_ = 0;
  std::chrono::steady_clock::time_point last_deadline_;  // The maximum over all writes.
  std::vector<Entry> operations_;                        // Oldest first.
};

}  // namespace batchstore::client
