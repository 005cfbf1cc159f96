// Decides when the rows of a client's writes to one group start, so that overload waits here and not in the
// cluster. Pure. See journal/write-flow-control.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "client/flow/congestion_window.h"
#include "client/write/write_source.h"

namespace batchstore::client {

// One call may fill the window, and all calls together twice the window, so a large call holds up no other.
// The oldest call goes first, and refills only half a window or more, so that requests stay large. For the
// same reason a call's window is at least its own size, up to kLargeBatchBytes: small batches cost several
// times the CPU time per row, so a smaller window would lower the throughput.
class WriteWindow {
 public:
  static constexpr size_t kLargeBatchBytes = size_t{2} << 20U;
  static constexpr size_t kMaxBytes = size_t{6} << 20U;
  // Above that of lookups, because a sync may take that long whatever the load.
  static constexpr Duration kTargetDelay = kTargetQueueDelay * 5 / 2;

  // Starts up to the given number of rows, and returns how many. Fewer means that the source has no more.
  using RowStarter = absl::FunctionRef<size_t(WriteSource&, size_t)>;

  explicit WriteWindow(size_t initial_bytes) : window_(kMinBytes, initial_bytes) {}

  void add_source(WriteSource& source);
  // Starts no further row of `source`. Its open rows must still be passed to remove_rows.
  void remove_source(const WriteSource& source);
  bool can_start_rows() const;
  void start_rows(Duration now, RowStarter start_source_rows);

  // Each `cost` below is the sum of WriteSource::get_row_cost over some open rows.
  // A row that waits for a failed server says nothing about load, and counts only against 2 * kMaxBytes.
  void suspend_rows(size_t cost);
  void resume_rows(size_t cost);
  // A suspended row whose primary this client cannot reach counts against no limit.
  void exclude_rows(size_t cost) { suspended_bytes_ -= cost; }
  void include_rows(size_t cost) { suspended_bytes_ += cost; }
  bool can_include_rows() const { return window_.get_open_cost() + suspended_bytes_ < 2 * kMaxBytes; }
  // The rows must not be suspended.
  void remove_rows(const WriteSource& source, size_t cost);

  // `latency` is that of the rows' only attempt.
  void record_completion(size_t cost, Duration now, Duration latency);
  // The rows were answered with BUSY, or timed out.
  void record_overload(size_t cost) { window_.record_overload(cost); }

 private:
  static constexpr size_t kMinBytes = 4096;

  struct Entry {
    WriteSource* source = nullptr;
    size_t open_bytes = 0;
    bool has_started = false;
  };

  size_t get_size(const Entry& entry) const;
  // Returns the cost that may still start beside the open rows of all calls.
  size_t get_room(const Entry& entry) const;
  // Returns the call that starts rows next.
  std::optional<CallId> find_next_call() const;
  void leave_queue(CallId id);
  void fill_window(Entry& entry, RowStarter start_source_rows);

  CongestionWindow window_;
  BaseLatency base_latency_;
  size_t suspended_bytes_ = 0;
  absl::btree_map<CallId, Entry> entries_;  // Of the calls that may have rows left to start.
  absl::btree_set<CallId> ready_calls_;     // They do not wait for their own rows.
  absl::btree_set<CallId> overdue_calls_;   // They have waited for half their timeout.
};

}  // namespace batchstore::client
