#include "completion_queue.h"

#include <nanobind/nanobind.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <utility>

namespace batchstore::python {

CompletionQueue::CompletionQueue() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_ >= 0) return;
  PyErr_SetFromErrno(PyExc_OSError);
  throw nanobind::python_error();
}

CompletionQueue::~CompletionQueue() { close(descriptor_); }

void CompletionQueue::push_token(uint64_t token) {
  const std::scoped_lock lock(mutex_);
  if (tokens_.empty()) eventfd_write(descriptor_, 1);
  tokens_.push_back(token);
}

std::vector<uint64_t> CompletionQueue::take_tokens() {
  const std::scoped_lock lock(mutex_);
  eventfd_t count = 0;
  eventfd_read(descriptor_, &count);
  return std::exchange(tokens_, {});
}

void CompletionSignal::add_subscriber(std::shared_ptr<CompletionQueue> queue, uint64_t token) {
  const std::scoped_lock lock(mutex_);
  if (is_complete_) return queue->push_token(token);
  subscribers_.emplace_back(std::move(queue), token);
}

void CompletionSignal::notify_subscribers() {
  const std::scoped_lock lock(mutex_);
  is_complete_ = true;
  for (const auto& [queue, token] : std::exchange(subscribers_, {})) queue->push_token(token);
}

}  // namespace batchstore::python
