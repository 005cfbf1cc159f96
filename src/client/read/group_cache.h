// Serves a group's lookups from the host's cache, fills it, and merges concurrent misses. See docs/cache.md.
#pragma once

#include "client/client_context.h"
#include "client/read/cache_admission.h"

namespace batchstore::client {

// A hit is copied to the caller's buffer before the plan request is sent. It is current up to the request's
// cursor by the cache's own records, or else up to its own stamp. The leader's reply covers the rest, until
// the request arrives. Without a cache, no method has any effect.
class GroupCache {
 public:
  // Called when targets stop waiting for another lookup's read, with those that did not get their row.
  using WaitEndHandler = absl::AnyInvocable<void(ReadPart&, std::span<ReadTarget* const>)>;

  GroupCache(ClientContext& context, GroupId group, WaitEndHandler on_wait_end);

  void remove_part(const ReadPart& part);
  // Polls for the awaited rows later in this turn of the event loop. Call when a batch ends.
  void schedule_poll();

  // Turns the attempts that need no read into cached targets, claims the others, and sets the cache's fields
  // of `request`. Returns the view that apply_reply needs.
  cache::ChangeView prepare_request(ReadBatch& batch, PlanRequest& request);
  // Requires every kOk and kBusy reply, in order: a skipped one may empty the cache. Returns the reply's
  // stamp.
  cache::Stamp apply_reply(const cache::ChangeView& request_view, const PlanReply& reply);
  // Makes each changed target an attempt again, or lets it await another lookup's read. Requires
  // BatchPlan::stamp. Returns false, with no effect, if reply.changed_items is malformed.
  bool apply_changed_items(ReadBatch& batch, const PlanReply& reply);
  // Delivers each cached target, now or once its row is stored. Requires a confirmed reply.
  void deliver_cached_targets(ReadBatch& batch);
  // Extends the claims of `batch` until its reads are late.
  void renew_claims(ReadBatch& batch);
  void store_row(const ReadBatch& batch, const ReadAttempt& attempt, Bytes content);
  // The waiters then read the row themselves, so they share neither the owner's backoff nor its deadline.
  void release_claim(ReadTarget& target);

 private:
  // The targets that other lookups are reading.
  struct PartWaiters {
    ReadPart* part = nullptr;
    std::vector<CachedTarget> waiters;
    Wait wait = Wait::kNone;
  };

  // Returns for how long a read is awaited after its plan request, and again after its round.
  static Duration get_claim_duration(const ReadBatch& batch);
  static Duration get_poll_interval(const ReadPart& part);
  // Copies the row to the caller's buffer and sets cached.version, or returns nothing.
  std::optional<cache::RowStore::Hit> read_row(const ReadPart& part, CachedTarget& cached);
  void prefetch_rows(const ReadPart& part, const cache::ChangeView& view,
                     std::span<ReadAttempt* const> attempts, size_t index) const;
  void deliver_row(ReadPart& part, const CachedTarget& cached);
  void add_waiter(ReadPart& part, const CachedTarget& waiter);
  void poll_waiters();

  ClientContext& context_;
  cache::HostCache* cache_;  // Null without a cache.
  std::optional<CacheAdmission> admission_;
  GroupId group_;
  WaitEndHandler on_wait_end_;
  absl::btree_map<CallId, PartWaiters> waiters_;
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace batchstore::client
