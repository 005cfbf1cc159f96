// The thread that runs a client's core, and the state that it shares with the callers' threads.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/api/client_engine.h"
#include "client/api/table_binding.h"

namespace batchstore {
namespace client {

struct CallPart;

// Starts the call of `part` on the I/O thread. A lookup may be started again.
using CallStarter = absl::AnyInvocable<CallId(ClientCore& core, const CallPart& part, Duration deadline,
                                              StatusCallback on_complete)>;

// One call of the core. `table` and `ids` name the rows on which it must follow the queued writes.
struct CallPart {
  CallStarter start_call;
  TableId table = 0;
  std::span<const int64_t> ids;
  std::shared_ptr<TableBinding> binding;  // Null unless the call is on rows.
  bool is_write = false;
  int64_t max_id = 0;  // Of `ids`, in unsigned order. Set at the submission.
  // Set when it starts, or refreshes its binding.
  std::shared_ptr<const TableSpec> spec;   // The binding's.
  GenerationRange* generations = nullptr;  // The operation's.
  LookupTiming timing;                     // Its `phases` are the operation's.
  CallId call = 0;
};
using CallParts = absl::InlinedVector<CallPart, 1>;

// Calls that start in one turn of the event loop, and complete as one Operation when the last has ended.
struct OperationRequest {
  CallParts parts;
  Duration timeout{};
  std::function<void(const Status&)> on_complete;
  bool is_queued_write = false;        // Later operations on its rows start after it has completed.
  bool has_internal_callback = false;  // on_complete runs no code of the application.
  bool is_background = false;
  LookupPhases* phases = nullptr;  // See CallOptions.
};

// Keeps the first error, except that an unknown outcome replaces any other.
void merge_status(Status& total, Status status);
Status make_forked_client_status();
// Returns a completed operation, having called `on_complete` if it is set.
Operation fail_operation(Status status, const std::function<void(const Status&)>& on_complete);

// Returns whether this is a client's thread on which ClientThread::begin_exit has run.
bool is_exiting_thread();
// Blocks the main thread for good during an exit inside a callback, since main() could end it with another
// status.
void suspend_main_thread_at_exit();
// Returns whether this is the I/O thread of any client.
bool is_client_thread();

class ClientThread : public std::enable_shared_from_this<ClientThread> {
 public:
  static std::shared_ptr<ClientThread> start(std::unique_ptr<ClientEngine> engine);

  Operation submit_operation(OperationRequest request);
  // Submits calls that follow no queued write, and waits for all. The CancellationScope applies.
  Status run_calls(Duration timeout, CallParts parts);
  Status run_call(Duration timeout, CallStarter start_call);
  // Returns once the call's buffers are no longer used.
  void cancel_call(const std::shared_ptr<Operation::State>& operation);
  // Cancels all calls and closes all connections. Waits for that, unless it is called from a callback.
  void stop();
  // For an exit handler that runs inside a callback, which therefore never returns. Continues this thread's
  // work until the queued writes have ended, or are past their deadlines, and returns their error. From now
  // on no callback runs and no wait ends, since the application has decided to exit and may hold its mutexes.
  Status finish_queued_writes();
  // Does nothing unless an exit inside a callback runs it. Then it finishes that client's queued writes. If
  // the process has queued a write, the other clients abandon the application's callbacks of all calls that
  // this thread does not submit later.
  static void begin_exit();

  ClientStatistics get_statistics() const;
  bool is_current_thread() const { return std::this_thread::get_id() == thread_id_; }
  // False in a forked child, where the thread does not exist and the locks may be held.
  bool is_in_this_process() const;

 private:
  using OperationPointer = std::shared_ptr<Operation::State>;

  struct QueuedWrite {
    const Operation::State* operation = nullptr;
    absl::flat_hash_set<std::pair<TableId, int64_t>> rows;
    std::vector<OperationPointer> dependents;
  };

  void run_loop();
  void schedule_operation(const OperationPointer& operation);
  // Makes `operation` a dependent of the queued writes with which it shares a row. Returns whether there is
  // one.
  bool wait_for_queued_writes(const OperationPointer& operation);
  void start_operation(const OperationPointer& operation);
  void start_parts(const OperationPointer& operation);
  void finish_parts(const OperationPointer& operation);
  // Reads the catalog into the parts' bindings, and starts the parts if all their ids are then in range.
  void refresh_bindings(const OperationPointer& operation);
  void cancel_operation(const OperationPointer& operation);
  // Blocks this client's callback until another client has cancelled `operation`. If that client waits for
  // this one in turn, directly or through others, first cancels the operation that is awaited here.
  void wait_for_cancellation(const OperationPointer& operation);
  // Records the wait for `operation`, unless it would close a cycle. Then returns this client's awaited
  // operation.
  OperationPointer register_cancellation_wait(const OperationPointer& operation);
  void complete_operation(const OperationPointer& operation, Status status);
  // Does nothing unless `operation` is a lookup.
  void record_lookup(Operation::State& operation);
  void run_callback(Operation::State& operation);
  // Waits for the end of the loop, unless a callback is blocked, as on a mutex that the exiting thread holds.
  // Then returns true, and the thread never continues after that callback, because the calls' buffers may be
  // destroyed.
  bool suspend_if_blocked();
  void end_operation_at_exit(Operation::State& operation);
  void release_dependents(const Operation::State& write);

  std::unique_ptr<ClientEngine> engine_;
  uint64_t fork_count_ = 0;
  std::thread thread_;
  std::thread::id thread_id_;
  absl::flat_hash_set<OperationPointer> operations_;     // In progress. I/O thread only.
  std::vector<QueuedWrite> queued_writes_;               // In progress. I/O thread only.
  std::vector<OperationPointer> completing_operations_;  // Their callbacks are running. I/O thread only.
  std::vector<OperationPointer> abandoned_operations_;   // Keeps their callbacks alive. I/O thread only.
  std::optional<Status> exit_status_;  // Of the queued writes since finish_queued_writes. I/O thread only.
  OperationPointer awaited_cancellation_;  // Guarded by a mutex that all clients share.

  mutable std::mutex mutex_;
  std::condition_variable loop_end_;
  bool is_stopping_ = false;
  bool is_suspended_ = false;
  uint32_t running_callback_count_ = 0;
  uint64_t started_callback_count_ = 0;
  ClientStatistics statistics_;  // As of the last completed call.
};

}  // namespace client

struct Operation::State {
  std::shared_ptr<client::ClientThread> thread;

  // I/O thread only.
  enum class Phase : uint8_t { kWaiting, kRefreshing, kRunning, kCancelling, kCompleted };
  Phase phase = Phase::kWaiting;
  client::OperationRequest request;
  Duration submission_time{};
  Duration late_time{};  // From then until the I/O thread saw it.
  Duration deadline{};
  bool is_submitted_at_exit = false;  // By the exiting thread.
  // kWaiting: the queued writes that it awaits. kRunning: its calls in progress.
  size_t pending_count = 0;
  std::unique_ptr<Timer> waiting_timer;
  CallId refresh_call = 0;
  uint32_t restart_count = 0;
  Status status;                // Of the calls that have ended.
  GenerationRange generations;  // Of the lookups that have ended.
  LookupPhases phases;          // Of the lookup that ended last.

  std::mutex mutex;
  std::condition_variable completion;
  std::optional<Status> result;
  bool is_abandoned = false;  // Its callback was skipped, and only the exiting thread sees `result`.
  // Ends the waits in other clients' callbacks although this call's callback may still run.
  std::optional<Status> early_result;

  void release_buffers(Status final_status) {
    const std::scoped_lock lock(mutex);
    early_result = std::move(final_status);
    completion.notify_all();
  }
};

}  // namespace batchstore
