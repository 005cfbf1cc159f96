// The rows of a leader's recent commits, which invalidate the clients' caches, or a gateway's copy of them.
// Pure.
#pragma once

#include <deque>

#include "protocol/plan_messages.h"

namespace batchstore {

// Up to where the changes have been listed or withheld on one connection.
struct ListedCursor {
  uint64_t change_log_id = 0;
  uint64_t cursor = 0;
  // A token bucket, from which each new change of the log takes one token.
  double token_count = 0;
  Duration refill_time{};
};

// A cursor is a number of changes since the log began.
class ChangeLog {
 public:
  // `id` is GroupView::leader_id, or 0 for a copy that follows no log yet.
  ChangeLog(size_t capacity, uint64_t id);

  void append_change(const RowKey& row);
  // Invalidates every row in the caches.
  void discard_changes() { restart_at(discard_cursor_ = get_cursor() + 1); }
  // Makes this log a copy of the one that `batch` has its changes from. Forgets what precedes a gap.
  void copy_changes(const PlanBatch& batch);

  uint64_t get_id() const { return id_; }
  size_t get_capacity() const { return capacity_; }
  uint64_t get_discard_cursor() const { return discard_cursor_; }
  uint64_t get_first_cursor() const { return first_cursor_; }
  uint64_t get_cursor() const { return first_cursor_ + rows_.size(); }
  bool contains_cursor(uint64_t cursor) const { return cursor >= first_cursor_ && cursor <= get_cursor(); }
  // Appends the rows changed since `cursor`. Returns false if they are no longer all known.
  bool list_changes(uint64_t cursor, std::vector<RowKey>& rows) const;

  // Sets the change log's fields of `batch` for its plans, or clears them if no plan has a context. It lists
  // the changes that their caches lack, or with `lists_whole_log` all, except those up to `listed`: a client
  // with several requests in flight repeats an old cursor in each, but needs each change only once. While
  // the log grows quickly, a client gets none, so that its link does not grow with the updates.
  void fill_batch(PlanBatch& batch, ListedCursor& listed, bool lists_whole_log, Duration now) const;

 private:
  void restart_at(uint64_t cursor);
  bool try_take_tokens(ListedCursor& listed, uint64_t start, Duration now) const;

  size_t capacity_;
  uint64_t id_;
  uint64_t first_cursor_ = 0;
  uint64_t discard_cursor_ = 0;
  std::deque<RowKey> rows_;
};

}  // namespace batchstore
