// Decides when the rows of a client's lookups start, so that overload waits here and not in the cluster.
// See journal/flow-control.md.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>

#include "client/read/read_part.h"
#include "config/read_budget.h"

namespace batchstore::client {

class GroupReader;

// A call advances by steps of one plan in each of its groups, and takes a step only if all their windows have
// room. So under overload the groups work on the same lookups. A row counts against its window until it is
// complete, except during the backoff after a failure.
class FlowController {
 public:
  struct Entry {
    const ReadOptions& options;
    std::span<ReadPart> parts;  // By group.
    size_t class_index = 0;
    bool has_started = false;
    bool has_waited = false;  // For earlier calls, a window or a route, before its first step.
    bool is_overdue = false;  // Over half of its timeout passed before its first step.
    Wait wait = Wait::kNone;  // kPlan while its next step needs a group that has no route.
  };

  // `config` is read at each use.
  FlowController(Runtime& runtime, const ClusterConfig& config);

  // In the order of the groups.
  void add_group(GroupReader& reader) { readers_.push_back(&reader); }
  void add_call(Entry& call);
  void remove_call(Entry& call);
  // A leader has admitted a plan of the call that `granted_part` belongs to.
  void record_grants(const ReadPart& granted_part);
  // Call when rows have stopped counting, or a group may have a route again.
  void schedule_steps();

  // A call's window and plans are sized for its widest rows. That limits the other tables of the same width
  // class by less than a factor of 2.
  static size_t get_width_class(size_t row_bytes);
  // Returns the most rows of one plan request.
  size_t get_plan_rows(const ReadOptions& options, Lane lane) const;
  // Returns a part that keeps `call` from its next step, or null.
  const ReadPart* find_blocked_part(const Entry& call, bool is_overtaking = false) const;

 private:
  using CallsByTime = absl::btree_map<std::pair<Duration, CallId>, Entry*>;

  // The small lookups, or bulk lookups whose sizes differ by less than a factor of 8. A lookup waits only for
  // those of its own class.
  struct SizeClass {
    bool has_calls() const { return !recent_calls.empty() || !overdue_calls.empty(); }

    std::deque<ReadFlow> flows;  // By group.
    CallsByTime recent_calls;    // By arrival time.
    CallsByTime overdue_calls;   // By deadline.
  };
  static constexpr size_t kSizeClassCount = 4;

  static size_t get_max_rows(const ReadOptions& options);
  ReadBudget get_budget(const ReadOptions& options) const;
  // Returns the rows that a group serves in `quantum_count` quanta, or SIZE_MAX without a read budget.
  size_t count_served_rows(const ReadOptions& options, size_t quantum_count) const;
  Lane choose_lane(const Entry& call) const;
  bool awaits_admission(const ReadPart& part) const;
  // Takes all the steps that the windows allow. Returns whether the call has none left.
  bool advance_call(Entry& call, bool is_overtaking);
  void advance_class(SizeClass& size_class);
  // Advances the newest of `calls`, as overtakers while `size_class` has recent calls.
  void advance_newest_calls(SizeClass& size_class, CallsByTime& calls);

  Runtime& runtime_;
  const ClusterConfig& config_;
  std::unique_ptr<Timer> timer_;
  std::vector<GroupReader*> readers_;
  std::array<SizeClass, kSizeClassCount + 1> size_classes_;  // The last has the background calls.
};

}  // namespace batchstore::client
