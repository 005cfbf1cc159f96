// Holds a client's new lookups while a leader refuses its earlier ones. A lookup starts in all its groups or
// in none, so under overload the groups spend their tokens on the same lookups. See journal/overload.md.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <vector>

#include "client/read/read_part.h"

namespace batchstore::client {

// A started lookup's part is *pending* until the leader has admitted a plan request for each of its targets.
// Each group has a limit on pending parts, which BUSY halves and a part that was never refused raises by one.
class LookupQueue {
 public:
  struct Entry {
    const ReadOptions& options;
    std::span<ReadPart> parts;  // By group.
    Callback start_parts;
    absl::AnyInvocable<bool()> is_cached;
  };

  explicit LookupQueue(Runtime& runtime);

  void set_group_count(size_t group_count);

  // Runs Entry::start_parts, at once unless a group of `call` is at its limit.
  void add_call(Entry& call);
  void remove_call(Entry& call);
  // Returns a group whose limit holds `call`, or else its first group.
  GroupId find_limiting_group(const Entry& call) const;

  void record_refusal(ReadPart& part);
  // `target_count` more targets of `part` had their first plan request admitted.
  void record_admission(ReadPart& part, size_t target_count);

 private:
  struct GroupLimit {
    size_t pending_count = 0;
    size_t max_pending_count = SIZE_MAX / 2;
  };
  using CallsByTime = absl::btree_map<std::pair<Duration, CallId>, Entry*>;

  // Lookups whose sizes differ by less than a factor of 8. A lookup waits only for those of its own class.
  struct SizeClass {
    std::vector<GroupLimit> groups;
    CallsByTime recent_calls;   // By arrival time.
    CallsByTime overdue_calls;  // By deadline. They have spent over half of their timeout here.
  };
  static constexpr size_t kSizeClassCount = 6;

  static size_t get_class_index(const ReadOptions& options);
  const ReadPart* find_limited_part(const Entry& call) const;
  GroupLimit& get_limit(const ReadPart& part);
  bool try_start_call(Entry& call);
  void end_pending_part(ReadPart& part);
  void schedule_starts(const SizeClass& size_class);
  void start_held_calls(SizeClass& size_class);

  Runtime& runtime_;
  std::unique_ptr<Timer> timer_;
  std::array<SizeClass, kSizeClassCount> size_classes_;
};

}  // namespace batchstore::client
