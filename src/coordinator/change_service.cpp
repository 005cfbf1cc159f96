#include "coordinator/change_service.h"

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kChangeSlotCount = 65536;

}  // namespace

ChangeService::ChangeService(const PlanState& state) : state_(state), planned_reads_(kChangeSlotCount) {}

bool ChangeService::is_continued(const PlanRequest& request) const {
  const PredecessorLog& predecessor = state_.predecessor;
  return request.change_log_id != 0 && request.change_log_id == predecessor.change_log_id &&
         request.cache_read_index >= predecessor.stable_index;
}

std::optional<uint64_t> ChangeService::find_cursor(const PlanRequest& request) const {
  if (request.change_log_id == log_.get_id()) return request.cache_cursor;
  return is_continued(request) ? std::optional<uint64_t>(0) : std::nullopt;
}

void ChangeService::index_new_changes() {
  if (last_indexed_cursor_ == log_.get_cursor()) return;
  new_changes_.clear();
  last_indexed_cursor_ = std::max(last_indexed_cursor_, log_.get_first_cursor());
  log_.list_changes(last_indexed_cursor_, new_changes_);
  for (const RowKey& row : new_changes_) {
    const uint64_t row_hash = hash_row_key(row);
    last_changes_[row_hash] = ++last_indexed_cursor_;
    coarse_changes_[row_hash % coarse_changes_.size()] = last_indexed_cursor_;
  }
  const uint64_t first_cursor = log_.get_first_cursor();
  if (last_changes_.size() > (log_.get_cursor() - first_cursor) * 3 / 2)
    absl::erase_if(last_changes_, [&](const auto& entry) { return entry.second <= first_cursor; });
}

void ChangeService::validate_cached_items(PlanRequest& request, std::vector<ChangedItem>& changed_items) {
  changed_items.clear();
  if (request.cached_items.empty()) return;
  index_new_changes();
  const std::optional<uint64_t> cursor = find_cursor(request);
  if (cursor == last_indexed_cursor_) return;
  if (cursor && *cursor >= log_.get_first_cursor() && *cursor < last_indexed_cursor_) {
    list_changed_items(request, *cursor, changed_items);
  } else {
    for (uint32_t index = 0; index < request.cached_items.size(); ++index)
      changed_items.push_back({.item = index});
  }
  for (const ChangedItem& changed : changed_items) {
    BATCHSTORE_PROBE("leader.cached_item_changed");
    if (!changed.is_shared) request.items.push_back(request.cached_items[changed.item]);
  }
}

// Each pass prefetches for the next, so that the cache misses of a request overlap.
void ChangeService::list_changed_items(const PlanRequest& request, uint64_t cursor,
                                       std::vector<ChangedItem>& changed_items) {
  hashes_.resize(std::max(hashes_.size(), request.cached_items.size()));
  for (uint32_t index = 0; index < request.cached_items.size(); ++index) {
    const PlanItem& item = request.cached_items[index];
    const uint64_t hash = hashes_[index] = hash_row_key(request.get_row_key(item));
    if (coarse_changes_[hash % coarse_changes_.size()] <= cursor) continue;
    last_changes_.prefetch(hash);
    changed_items.emplace_back().item = index;
  }
  for (ChangedItem& changed : changed_items) {
    uint64_t& hash = hashes_[changed.item];
    const auto change = last_changes_.find(hash);
    changed.cursor = change == last_changes_.end() ? 0 : change->second;
    hash = mix_bits(mix_bits(hash + changed.cursor) + request.cache_id);
    __builtin_prefetch(&planned_reads_[hash % kChangeSlotCount]);
  }
  std::erase_if(changed_items, [&](const ChangedItem& changed) { return changed.cursor <= cursor; });
  for (ChangedItem& changed : changed_items) {
    const uint64_t read_hash = hashes_[changed.item];
    changed.is_shared = std::exchange(planned_reads_[read_hash % kChangeSlotCount], read_hash) == read_hash;
  }
}

}  // namespace batchstore
