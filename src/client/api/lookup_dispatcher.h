// Runs a client's lookups: the small ones on its own core, and shares of the large ones on lookup threads.
#pragma once

#include <absl/container/btree_map.h>

#include "client/api/lookup_thread.h"
#include "client/api/split_policy.h"

namespace batchstore::client {

// Keeps the first error, except that an unknown outcome replaces any other, and any error replaces
// kUnwrittenRow, which promises a complete output.
void merge_status(Status& total, Status status);

// All methods and callbacks run on the thread of `engine`. A lookup thread never waits for that one, and a
// lookup for which no thread can be had runs on the engine's core. The threads compete with that core for
// descriptors and connections, so they all end when any of them, or the core, reaches a limit on those.
class LookupDispatcher final : public StoredRowReader {
 public:
  explicit LookupDispatcher(ClientEngine& engine);
  ~LookupDispatcher() override;

  CallId get_rows(std::span<const TableRows> lookups, const LookupOptions& options, Duration deadline,
                  StatusCallback on_complete) override;
  // The same with a given `split`.
  CallId get_rows(std::span<const TableRows> lookups, const LookupOptions& options, const LookupSplit& split,
                  Duration deadline, StatusCallback on_complete);
  // Also takes the ids of the core's calls.
  void cancel_call(CallId call) override;
  // Cancels the lookups on the threads, joins those, and runs the callbacks.
  void stop();

  // Returns the totals of the core and the threads.
  ClientStatistics get_statistics() const;

 private:
  struct Share;
  struct SplitLookup;
  using LookupPointer = std::shared_ptr<SplitLookup>;

  struct ThreadSlot {
    bool is_connected() const { return thread && thread->is_connected(); }

    std::unique_ptr<LookupThread> thread;  // Null until it is needed, or if it cannot start.
    size_t pending_id_count = 0;
  };

  Duration sum_cpu_times() const;
  // Returns the indexes of the first `thread_count` slots, by rising load.
  std::vector<size_t> rank_slots(size_t thread_count);
  // Makes the threads that `split` prefers connect, and returns false if a lookup may wait for one.
  bool require_threads(const LookupSplit& split);
  void start_waiting_lookups();
  void start_shares(const LookupPointer& lookup);
  void post_share(const LookupPointer& lookup, uint32_t share_index);
  void start_on_core(SplitLookup& lookup);
  void finish_lookup(CallId call);
  void cancel_shares(const LookupPointer& lookup);
  // Each lookup that is in progress on them, and is not cancelled, starts again on the core.
  void join_threads();
  // An idle thread follows no change of the cluster, so it may know none of the present addresses. Replaces
  // the threads if the core has learned of other coordinators than those from which they started.
  void follow_coordinators();
  // The result may run on any thread.
  Callback make_limit_handler();
  void suspend_threads();

  ClientEngine& engine_;
  std::shared_ptr<const ClusterAccess> thread_access_ = engine_.access;
  SplitPolicy policy_;
  std::vector<ThreadSlot> slots_;
  absl::btree_map<CallId, LookupPointer> lookups_;  // Those that are not calls of the core alone.
  CallId next_id_ = CallId{1} << 63U;               // Above those of the core.
  Duration suspension_end_time_ = Duration::min();
  ClientStatistics joined_statistics_;  // Of the threads that have ended.
};

}  // namespace batchstore::client
