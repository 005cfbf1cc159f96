// The thread that runs a client's core, and the state that it shares with the callers' threads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/api/client_engine.h"

namespace batchstore {
namespace client {

// Starts a call on the I/O thread.
using CallStarter =
    absl::AnyInvocable<CallId(ClientCore& core, Duration deadline, StatusCallback on_complete)>;

class IoThread : public std::enable_shared_from_this<IoThread> {
 public:
  static std::shared_ptr<IoThread> start(std::unique_ptr<ClientEngine> engine);

  Operation submit_call(Duration timeout, std::function<void(const Status&)> on_complete,
                        CallStarter start_call);
  // Returns once the call's buffers are no longer used.
  void cancel_call(const std::shared_ptr<Operation::State>& operation);
  // Cancels all calls and closes all connections. Waits for that, unless it is called from a callback.
  void stop();

  ClientStatistics get_statistics() const;
  bool is_current_thread() const { return std::this_thread::get_id() == thread_id_; }
  // False in a forked child, where the thread does not exist and the locks may be held.
  bool is_in_this_process() const;

 private:
  void run_loop();
  void start_operation(const std::shared_ptr<Operation::State>& operation, Duration deadline,
                       CallStarter& start_call);
  void cancel_operation(Operation::State& operation);
  void complete_operation(Operation::State& operation, Status status);

  std::unique_ptr<ClientEngine> engine_;
  uint64_t fork_count_ = 0;
  std::thread thread_;
  std::thread::id thread_id_;
  absl::flat_hash_map<CallId, std::shared_ptr<Operation::State>>
      operations_;  // In progress. I/O thread only.

  mutable std::mutex mutex_;
  bool is_stopping_ = false;
  ClientStatistics statistics_;  // As of the last completed call.
};

}  // namespace client

struct Operation::State {
  std::shared_ptr<client::IoThread> thread;

  // I/O thread only.
  std::function<void(const Status&)> on_complete;
  CallId call = 0;
  bool is_completing = false;

  std::mutex mutex;
  std::condition_variable completion;
  std::optional<Status> result;
};

struct Client::State {
  ~State() { thread->stop(); }

  std::shared_ptr<const client::ClusterAccess> access;
  ClientOptions options;
  std::shared_ptr<client::IoThread> thread;
};

struct Table::State {
  std::shared_ptr<Client::State> client;
  std::shared_ptr<const TableSpec> spec;
  TableInfo info;
};

}  // namespace batchstore
