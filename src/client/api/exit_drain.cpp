#include "client/api/exit_drain.h"

#include <atomic>
#include <cstdlib>

#include "io/fork_guard.h"

namespace batchstore::client {
namespace {

constinit std::mutex exit_queues_mutex;                                   // Taken only under a ForkGuard.
constinit std::vector<std::weak_ptr<WriteQueue>>* exit_queues = nullptr;  // Never destroyed.
constinit std::atomic<bool> is_final_drain_started = false;

std::vector<std::shared_ptr<WriteQueue>> list_drainable_queues() {
  const ForkGuard fork_guard;
  const std::scoped_lock lock(exit_queues_mutex);
  std::vector<std::shared_ptr<WriteQueue>> queues;
  if (exit_queues == nullptr) return queues;
  for (const auto& reference : *exit_queues) {
    if (auto queue = reference.lock()) queues.push_back(std::move(queue));
  }
  return queues;
}

// Runs before the destructors of the application's earlier statics, which may end the process.
void wait_for_all_queues() {
  for (const auto& queue : list_drainable_queues()) queue->wait_for_writes(0, kMaxTimeout);
}

// Runs after them, because one of them may receive the errors from flush.
[[gnu::destructor]] void drain_all_queues() {
  is_final_drain_started = true;
  for (const auto& queue : list_drainable_queues()) queue->drain();
}

}  // namespace

bool has_final_drain_started() { return is_final_drain_started; }

void drain_at_exit(std::weak_ptr<WriteQueue> queue) {
  const ForkGuard fork_guard;
  const std::scoped_lock lock(exit_queues_mutex);
  if (exit_queues == nullptr) {
    exit_queues = new std::vector<std::weak_ptr<WriteQueue>>;
    std::ignore = std::atexit(wait_for_all_queues);
  }
  std::erase_if(*exit_queues, [](const auto& reference) { return reference.expired(); });
  exit_queues->push_back(std::move(queue));
}

}  // namespace batchstore::client
