#include "node/change_log.h"

#include <algorithm>

namespace batchstore {
namespace {

constexpr size_t kMaxChangesPerFrame = kMaxFrameBytes / 2 / sizeof(RowKey);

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

void ChangeLog::fill_batch(PlanBatch& batch, ListedCursor& listed, bool lists_whole_log) const {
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
  if (list_changes(start, batch.changes)) listed = {id_, get_cursor()};
}

}  // namespace batchstore
