// Tells an asyncio event loop which operations have completed, without taking the GIL. Thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

namespace batchstore::python {

class CompletionQueue {
 public:
  CompletionQueue();  // Raises OSError if the process has no free descriptor.
  CompletionQueue(const CompletionQueue&) = delete;
  CompletionQueue& operator=(const CompletionQueue&) = delete;
  ~CompletionQueue();

  // Readable while the queue holds a token.
  int get_descriptor() const { return descriptor_; }
  void push_token(uint64_t token);
  std::vector<uint64_t> take_tokens();

 private:
  int descriptor_;
  std::mutex mutex_;
  std::vector<uint64_t> tokens_;
};

// The subscribers to the completion of one operation.
class CompletionSignal {
 public:
  // Pushes `token` to `queue` when the operation completes, or at once if it has.
  void add_subscriber(std::shared_ptr<CompletionQueue> queue, uint64_t token);
  void notify_subscribers();

 private:
  std::mutex mutex_;
  bool is_complete_ = false;
  std::vector<std::pair<std::shared_ptr<CompletionQueue>, uint64_t>> subscribers_;
};

}  // namespace batchstore::python
