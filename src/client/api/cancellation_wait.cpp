// Keeps the callbacks of several clients from deadlocking when they cancel each other's calls.
#include "client/api/client_thread.h"
#include "io/fork_guard.h"

namespace batchstore::client {
namespace {

std::mutex wait_graph_mutex;

// Requires the operation's mutex.
bool is_cancellation_complete(const Operation::State& operation) {
  return operation.result.has_value() || operation.early_result.has_value();
}

}  // namespace

ClientThread::OperationPointer ClientThread::register_cancellation_wait(const OperationPointer& operation) {
  const ForkGuard fork_guard;
  const std::scoped_lock graph_lock(wait_graph_mutex);
  for (OperationPointer awaited = operation; awaited; awaited = awaited->thread->awaited_cancellation_) {
    if (const std::scoped_lock lock(awaited->mutex); is_cancellation_complete(*awaited)) break;
    if (awaited->thread.get() == this) return awaited;
  }
  awaited_cancellation_ = operation;
  return nullptr;
}

void ClientThread::wait_for_cancellation(const OperationPointer& operation) {
  while (const OperationPointer own_operation = register_cancellation_wait(operation)) {
    cancel_operation(own_operation);
    own_operation->release_buffers(own_operation->status);
  }
  {
    std::unique_lock lock(operation->mutex);
    operation->completion.wait(lock, [&] { return is_cancellation_complete(*operation); });
  }
  const ForkGuard fork_guard;
  const std::scoped_lock graph_lock(wait_graph_mutex);
  awaited_cancellation_.reset();
}

}  // namespace batchstore::client
