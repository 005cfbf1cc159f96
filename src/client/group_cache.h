// Keeps one group's cached rows, and its fetches in flight, coherent with the leader's commits.
#pragma once

#include "client/read_call.h"
#include "client/row_cache.h"

namespace batchstore::client {

// A position in a leader's list of changed rows.
struct ChangeCursor {
  uint64_t log_id = 0;
  uint64_t index = 0;
  bool operator==(const ChangeCursor&) const = default;
};

// A lookup's target that is not being read. It is dangling once the call has finished.
struct Waiter {
  CallId call = 0;
  ReadPart* part = nullptr;
  ReadTarget* target = nullptr;
};

// Invariant: every valid row, and the result of every valid fetch, is at least as new as the row was when the
// leader sent the last applied reply. So a lookup may use either right after the reply to its own request.
class GroupCache {
 public:
  explicit GroupCache(RowCache& rows) : rows_(rows) {}

  ChangeCursor get_cursor() const { return cursor_; }
  // Requires every kOk and kBusy reply, in order. A skipped one may empty the cache.
  void apply_reply(const PlanReply& reply);

  // Counts a use, and returns whether the row is cached or being fetched.
  bool use_row(const RowKey& key);
  const RowCache::Entry* find_row(const RowKey& key) const { return rows_.find_row(key, generation_); }
  // Returns false if the row has no valid fetch.
  bool join_fetch(const RowKey& key, const Waiter& waiter);

  // `target` must have no attempt that is already planned. Does nothing if the row has a valid fetch.
  void begin_fetch(const RowKey& key, ReadTarget& target);
  // The last applied reply holds a plan for `target`, so every later change invalidates its fetch.
  void mark_fetch_planned(const RowKey& key, const ReadTarget& target);
  // Stores the row if the fetch is still valid. Both append the fetch's waiters to `waiters`.
  void complete_fetch(const RowKey& key, ReadTarget& target, Version version, Bytes content,
                      std::vector<Waiter>& waiters);
  void abandon_fetch(const RowKey& key, ReadTarget& target, std::vector<Waiter>& waiters);

 private:
  struct Fetch {
    ReadTarget* owner = nullptr;
    uint64_t generation = 0;  // 0 until it is planned.
  };

  bool is_valid(const Fetch& fetch) const { return fetch.generation == 0 || fetch.generation == generation_; }
  Fetch* find_valid_fetch(const RowKey& key);
  // Returns whether the fetch was planned and is still valid.
  bool end_fetch(const RowKey& key, ReadTarget& target, std::vector<Waiter>& waiters);

  RowCache& rows_;
  ChangeCursor cursor_;
  uint64_t generation_ = 1;  // Incrementing it invalidates every row and planned fetch of the group.
  absl::flat_hash_map<RowKey, Fetch> fetches_;
  // By owner. They outlast an invalidation of the fetch, because each was validated when it joined.
  absl::flat_hash_map<const ReadTarget*, absl::InlinedVector<Waiter, 1>> waiters_;
};

}  // namespace batchstore::client
