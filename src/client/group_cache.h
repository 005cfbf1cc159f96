// Keeps one group's cached rows, and its fetches in flight, coherent with the leader's commits.
#pragma once

#include "client/client_context.h"
#include "client/read_batch.h"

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
  // Receives targets that were expected from the cache, but must be read.
  using MissHandler = absl::AnyInvocable<void(ReadPart&, std::span<ReadTarget* const>)>;

  GroupCache(ClientContext& context, MissHandler on_miss);

  bool contains_part(const ReadPart& part) const;
  // Adds each target to `batch`, as a cached target or as an attempt.
  void add_targets(ReadBatch& batch, std::span<ReadTarget> targets);
  void prepare_request(ReadBatch& batch, PlanRequest& request);
  // Requires every kOk and kBusy reply, in order. A skipped one may empty the cache.
  void apply_reply(const PlanReply& reply);
  // For both, the last applied reply is that to the request of `batch`.
  void record_plan(ReadBatch& batch);
  void resolve_cached_targets(ReadBatch& batch);
  void complete_fetch(const ReadPart& part, const ReadAttempt& attempt, Bytes content);
  // The waiters read the row themselves, so that they share neither the owner's backoff nor its deadline.
  void abandon_fetch(const ReadPart& part, ReadTarget& target);

 private:
  struct Fetch {
    ReadTarget* owner = nullptr;
    uint64_t generation = 0;  // 0 until it is planned.
  };

  bool is_valid(const Fetch& fetch) const { return fetch.generation == 0 || fetch.generation == generation_; }
  Fetch* find_valid_fetch(const RowKey& key);
  // Returns whether the fetch was planned and is still valid.
  bool end_fetch(const RowKey& key, ReadTarget& target, std::vector<Waiter>& waiters);
  void deliver_row(const Waiter& waiter, Version version, Bytes content);
  void report_misses();

  ClientContext& context_;
  RowCache& rows_;
  MissHandler on_miss_;
  std::unique_ptr<Timer> miss_timer_;
  std::vector<Waiter> missed_targets_;
  std::vector<const RowCache::Entry*> found_rows_;
  ChangeCursor cursor_;
  uint64_t generation_ = 1;  // Incrementing it invalidates every row and planned fetch of the group.
  absl::flat_hash_map<RowKey, Fetch> fetches_;
  // By owner. They outlast an invalidation of the fetch, because each was validated when it joined.
  absl::flat_hash_map<const ReadTarget*, absl::InlinedVector<Waiter, 1>> waiters_;
};

}  // namespace batchstore::client
