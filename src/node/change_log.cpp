#include "node/change_log.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kMaxChangesPerFrame = kMaxFrameBytes / 2 / sizeof(RowKey);
// A client's token bucket, as shares of the log's capacity: 8,192 changes and 4,096 per second by default.
constexpr double kListedShare = 1.0 / 8;
constexpr double kListedSharePerSecond = 1.0 / 16;

}  // namespace

ChangeLog::ChangeLog(size_t capacity, uint64_t id)
    : capacity_(std::min(capacity, kMaxChangesPerFrame)), id_(id) {}

void ChangeLog::append_change(const RowKey& row) {
  rows_.push_back(row);
  if (rows_.size() <= capacity_) return;
  rows_.pop_front();
  ++first_cursor_;
}

void ChangeLog::restart_at(uint64_t cursor) {
  first_cursor_ = cursor;
  rows_.clear();
}

void ChangeLog::copy_changes(const PlanBatch& batch) {
  const uint64_t first_listed = batch.cache_cursor - batch.changes.size();
  const bool has_gap = first_listed > get_cursor();
  if (batch.change_log_id != id_ || has_gap || batch.cache_cursor < get_cursor()) restart_at(first_listed);
  id_ = batch.change_log_id;
  for (const RowKey& row : std::span(batch.changes).last(batch.cache_cursor - get_cursor()))
    append_change(row);
}

bool ChangeLog::list_changes(uint64_t cursor, std::vector<RowKey>& rows) const {
  if (!contains_cursor(cursor)) return false;
  rows.insert(rows.end(), rows_.begin() + static_cast<ptrdiff_t>(cursor - first_cursor_), rows_.end());
  return true;
}

// The changes that another client of the same cache has got count too, or each would get a share of them.
bool ChangeLog::try_take_tokens(ListedCursor& listed, uint64_t start, Duration now) const {
  const auto capacity = static_cast<double>(capacity_);
  const std::chrono::duration<double> elapsed = now - std::exchange(listed.refill_time, now);
  const bool is_same_log = listed.change_log_id == id_;
  const double refilled_count =
      is_same_log ? listed.token_count + elapsed.count() * capacity * kListedSharePerSecond : capacity;
  const auto change_count = static_cast<double>(get_cursor() - (is_same_log ? listed.cursor : start));
  const double remaining_count = std::min(refilled_count, capacity * kListedShare) - change_count;
  listed.token_count = std::max(remaining_count, 0.0);
  return remaining_count >= 0;
}

void ChangeLog::fill_batch(PlanBatch& batch, ListedCursor& listed, bool lists_whole_log, Duration now) const {
  batch.changes.clear();
  batch.change_log_id = batch.cache_cursor = 0;
  const uint64_t listed_cursor = listed.change_log_id == id_ ? listed.cursor : 0;
  uint64_t start = kNoCursor;
  for (const EncodedPlan& plan : batch.plans) {
    if (!plan.has_context()) continue;
    batch.change_log_id = id_;
    batch.cache_cursor = get_cursor();
    const uint64_t cursor = std::max(lists_whole_log ? first_cursor_ : plan.request_cursor, listed_cursor);
    if (contains_cursor(cursor)) start = std::min(start, cursor);
  }
  if (start == kNoCursor) return;
  if (lists_whole_log || try_take_tokens(listed, start, now)) {
    list_changes(start, batch.changes);
  } else {
    BATCHSTORE_PROBE("leader.changes_withheld");
  }
  listed.change_log_id = id_;
  listed.cursor = get_cursor();
}

}  // namespace batchstore
