// The life cycle of a call: its deadline, its cancellation, and a callback that runs exactly once.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <optional>

#include "client/client_core.h"

namespace batchstore::client {

class CallRegistry;

using TableCreationIds = absl::InlinedVector<uint64_t, 1>;

class Call {
 public:
  explicit Call(StatusCallback on_complete) : on_complete_(std::move(on_complete)) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  virtual ~Call() = default;

  CallId get_id() const { return id_; }
  Duration get_start_time() const { return start_time_; }
  Duration get_deadline() const { return deadline_; }
  bool is_finished() const { return result_.has_value(); }

  // Stops the call's work at once. The callback runs, and the call is destroyed, later in this turn of the
  // event loop, so the caller's stack never sees either. Does nothing if the call is finished.
  void finish(Status result);
  // Like finish, but also stops the work later in this turn, so the caller's data structures do not change.
  void defer_finish(Status result);
  // Finishes a call that may be incomplete.
  void abort(Status cause) { finish(get_abort_status(std::move(cause))); }

  // A group has a new leader or view.
  virtual void on_group_change() {}

 protected:
  virtual void start() = 0;
  // Removes every reference to the call and its buffers. Runs once, possibly without start().
  virtual void stop() = 0;
  // Explains why the call is still incomplete at its deadline.
  virtual Status describe_timeout() const = 0;
  virtual Status get_abort_status(Status cause) const { return cause; }
  // Runs start() again in the next turn of the event loop, so that a long start delays no other call.
  void defer_start();

 private:
  friend class CallRegistry;

  void run_start();
  void stop_once();

  CallRegistry* registry_ = nullptr;
  CallId id_ = 0;
  TableCreationIds table_creation_ids_;
  Duration start_time_{};
  Duration deadline_{};
  StatusCallback on_complete_;
  std::optional<Status> result_;
  absl::AnyInvocable<Status()> check_readiness_;  // Set until the call starts.
  bool is_stopped_ = false;
  std::unique_ptr<Timer> deadline_timer_;
  std::unique_ptr<Timer> start_timer_;
};

class CallRegistry {
 public:
  static constexpr Duration kNoDeadline = Duration::max();

  explicit CallRegistry(Runtime& runtime);

  // Unless `precondition` is OK, the call fails with it instead of starting. While `check_readiness` fails,
  // the call waits for a group change, and at its deadline fails with that error.
  CallId start_call(std::unique_ptr<Call> call, Duration deadline, Status precondition = {},
                    TableCreationIds table_creation_ids = {},
                    absl::AnyInvocable<Status()> check_readiness = nullptr);
  // Runs the callback before it returns, unless it has run already.
  void cancel_call(CallId id);
  void abort_all_calls(const Status& cause);
  void abort_table_calls(uint64_t table_creation_id, const Status& cause);
  // Like abort_table_calls, but spares the calls whose outcome would then be unknown.
  void refuse_table_calls(uint64_t table_creation_id, const Status& cause);
  void notify_group_change();
  // Records why a connection failed although its node may be healthy. The calls that are in progress name
  // `cause` first if they fail for a lack of replies.
  void record_refusal(std::string cause);
  // Returns `result` with that cause, if it applies to a call that began at `start_time`.
  Status prepend_refusal(Duration start_time, Status result) const;

  // Returns nullptr unless the call is in progress.
  Call* find_call(CallId id);
  bool has_calls() const { return !calls_.empty(); }

 private:
  friend class Call;

  static void start_if_ready(Call& call);
  static void run_callback(Call& call);
  // A copy, because a call can start another while the caller iterates.
  std::vector<Call*> list_calls() const;
  void retire_finished_calls();

  Runtime& runtime_;
  CallId next_id_ = 1;
  absl::btree_map<CallId, std::unique_ptr<Call>> calls_;
  std::deque<Call*> finished_calls_;
  std::unique_ptr<Timer> retire_timer_;
  std::string last_refusal_;
  Duration last_refusal_time_ = Duration::min();
};

}  // namespace batchstore::client
