// The thread that runs a client's core, and the state that it shares with the callers' threads.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/api/callback_thread.h"
#include "client/api/lookup_dispatcher.h"
#include "client/api/table_binding.h"

namespace batchstore {
namespace client {

struct CallPart;

// Starts the call of `part` on the I/O thread.
using CallStarter = absl::AnyInvocable<CallId(ClientCore& core, const CallPart& part, Duration deadline,
                                              StatusCallback on_complete)>;

// One call of the core, or one table of a lookup. `table` and `ids` name the rows on which it must follow the
// queued writes.
struct CallPart {
  CallStarter start_call;  // Null for a lookup, whose tables share calls. It may be started again.
  uint64_t table = 0;      // The get_origin_id() of the table, or of an optimizer state's parent.
  std::span<const int64_t> ids;
  std::shared_ptr<TableBinding> binding;  // Null unless the call is on rows.
  bool is_write = false;
  std::shared_ptr<const void> input_copy;  // If set, owns the ids and values until the operation completes.
  MutableBytes rows;                       // Both are the outputs of a lookup.
  std::span<uint64_t> versions;
  std::shared_ptr<TableBinding> state_binding;  // Of a gradient's optimizer state.
  bool uses_cache = true;                       // See TableLookup.
  int64_t max_id = 0;                           // Of `ids`, in unsigned order. Set at the submission.
  // Set when it starts, or refreshes its binding.
  std::shared_ptr<const TableSpec> spec;  // The binding's.
  std::shared_ptr<const TableSpec> state_spec;
  CallId call = 0;
};
using CallParts = absl::InlinedVector<CallPart, 1>;

// Calls that start in one turn of the event loop, and complete as one Operation when the last has ended.
struct OperationRequest {
  CallParts parts;
  Duration timeout{};
  CompletionCallback on_complete;
  Callback on_result;            // Optional. Runs on the I/O thread once the Operation has its result.
  bool is_queued_write = false;  // Later operations on its rows start after it has completed.
  bool is_background = false;
  LookupPhases* phases = nullptr;  // See CallOptions.
};

Status make_forked_client_status();
// Returns a completed operation, having called `on_complete` if it is set.
Operation fail_operation(Status status, const CompletionCallback& on_complete);

class ClientThread : public std::enable_shared_from_this<ClientThread> {
 public:
  static std::shared_ptr<ClientThread> start(std::unique_ptr<ClientEngine> engine);

  // Once this has succeeded, submit_operation does not refuse `request`.
  Status prepare_submission(const OperationRequest& request);
  Operation submit_operation(OperationRequest request);
  // Submits calls that follow no queued write, and waits for all. The CancellationScope applies.
  Status run_calls(Duration timeout, CallParts parts);
  Status run_call(Duration timeout, CallStarter start_call);
  // Returns once the call's buffers are no longer used.
  void cancel_call(const std::shared_ptr<Operation::State>& operation);
  // Cancels all calls, closes all connections, and stops the callback thread.
  void stop();

  ClientStatistics get_statistics() const;
  // False in a forked child, where the thread does not exist and the locks may be held.
  bool is_in_this_process() const;

 private:
  using OperationPointer = std::shared_ptr<Operation::State>;

  struct QueuedWrite {
    const Operation::State* operation = nullptr;
    absl::flat_hash_set<std::pair<uint64_t, int64_t>> rows;
    std::vector<OperationPointer> dependents;
  };

  void run_loop();
  void schedule_operation(const OperationPointer& operation);
  // Makes `operation` a dependent of the queued writes with which it shares a row. Returns whether there is
  // one.
  bool wait_for_queued_writes(const OperationPointer& operation);
  void start_operation(const OperationPointer& operation);
  void start_parts(const OperationPointer& operation);
  StatusCallback make_call_callback(const OperationPointer& operation);
  void start_lookups(const OperationPointer& operation);
  // Wraps the callback of a call that starts now, so that a timeout names this thread if that was the cause.
  StatusCallback add_lateness_check(const Operation::State& operation, StatusCallback on_complete);
  void finish_parts(const OperationPointer& operation);
  // Reads the catalog into the parts' bindings, and starts the parts if all their ids are then in range.
  // After a `refusal`, it starts them only if a table has moved, and otherwise completes the operation with
  // that.
  void refresh_bindings(const OperationPointer& operation, Status refusal = {});
  // Calls refresh_bindings or start_parts after a delay that grows with the operation's restarts.
  void schedule_restart(const OperationPointer& operation, bool needs_refresh, Status refusal = {});
  void cancel_operation(const OperationPointer& operation);
  void complete_operation(const OperationPointer& operation, Status status);
  // Does nothing unless `operation` is a lookup.
  void record_lookup(Operation::State& operation);
  void release_dependents(const Operation::State& write);

  std::unique_ptr<ClientEngine> engine_;
  std::unique_ptr<LookupDispatcher> dispatcher_;
  uint64_t fork_count_ = 0;
  std::thread thread_;
  std::shared_ptr<CallbackThread> callback_thread_ = std::make_shared<CallbackThread>();
  absl::flat_hash_set<OperationPointer> operations_;  // In progress. I/O thread only.
  std::vector<QueuedWrite> queued_writes_;            // In progress. I/O thread only.

  mutable std::mutex mutex_;
  bool is_stopping_ = false;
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
};

}  // namespace batchstore
