#include "coordinator/change_service.h"

#include <bit>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kChangeSlotCount = 65536;
constexpr size_t kForgottenSlotsPerChange = 8;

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

void ChangeService::follow_log() {
  if (is_in_use_ && 2 * (log_.get_cursor() - last_indexed_cursor_) >= log_.get_capacity())
    index_new_changes();
}

void ChangeService::index_new_changes() {
  if (last_indexed_cursor_ == log_.get_cursor()) return;
  if (last_indexed_cursor_ < log_.get_first_cursor())
    first_indexed_cursor_ = last_indexed_cursor_ = log_.get_first_cursor();
  new_changes_.clear();
  log_.list_changes(last_indexed_cursor_, new_changes_);
  for (const RowKey& row : new_changes_) {
    const uint64_t row_hash = hash_row_key(row);
    last_changes_[row_hash] = ++last_indexed_cursor_;
    coarse_changes_[row_hash % coarse_changes_.size()] = last_indexed_cursor_;
    table_changes_[row.table % table_changes_.size()] = last_indexed_cursor_;
  }
  if (last_changes_.size() > log_.get_capacity() * 3 / 2) forget_old_changes();
}

void ChangeService::forget_old_changes() {
  BATCHSTORE_PROBE("leader.changes_forgotten");
  forgotten_changes_.resize(std::bit_ceil(kForgottenSlotsPerChange * log_.get_capacity()));
  absl::erase_if(last_changes_, [&](const auto& entry) {
    const auto [row_hash, cursor] = entry;
    if (cursor > log_.get_first_cursor()) return false;
    uint64_t& slot = forgotten_changes_[row_hash & (forgotten_changes_.size() - 1)];
    slot = std::max(slot, cursor);
    return true;
  });
}

uint64_t ChangeService::find_last_change(uint64_t row_hash) const {
  if (const auto change = last_changes_.find(row_hash); change != last_changes_.end()) return change->second;
  return forgotten_changes_.empty() ? 0 : forgotten_changes_[row_hash & (forgotten_changes_.size() - 1)];
}

void ChangeService::validate_cached_items(PlanRequest& request, std::vector<ChangedItem>& changed_items) {
  changed_items.clear();
  if (request.cached_items.empty()) return;
  is_in_use_ = true;
  index_new_changes();
  const std::optional<uint64_t> cursor = find_cursor(request);
  if (cursor == last_indexed_cursor_ && request.cached_ages.empty()) return;
  if (cursor && *cursor >= first_indexed_cursor_ && *cursor <= last_indexed_cursor_) {
    // The cursor of a continued log is 0, so no item of its predecessor may have an age.
    const auto max_age =
        static_cast<uint32_t>(std::min<uint64_t>(*cursor - first_indexed_cursor_, UINT32_MAX));
    list_changed_items(request, *cursor, max_age, changed_items);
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
void ChangeService::list_changed_items(const PlanRequest& request, uint64_t cursor, uint32_t max_age,
                                       std::vector<ChangedItem>& changed_items) {
  const auto get_age = [&](uint32_t item) {
    return request.cached_ages.empty() ? 0 : request.cached_ages[item];
  };
  const auto may_lack_change = [&](uint32_t item, uint64_t change_cursor) {
    return get_age(item) > max_age || change_cursor > cursor - get_age(item);
  };
  hashes_.resize(std::max(hashes_.size(), request.cached_items.size()));
  for (uint32_t index = 0; index < request.cached_items.size(); ++index) {
    const RowKey row = request.get_row_key(request.cached_items[index]);
    const uint64_t hash = hashes_[index] = hash_row_key(row);
    if (!may_lack_change(index, std::min(coarse_changes_[hash % coarse_changes_.size()],
                                         table_changes_[row.table % table_changes_.size()])))
      continue;
    last_changes_.prefetch(hash);
    if (!forgotten_changes_.empty())
      __builtin_prefetch(&forgotten_changes_[hash & (forgotten_changes_.size() - 1)]);
    changed_items.emplace_back().item = index;
  }
  for (ChangedItem& changed : changed_items) {
    uint64_t& hash = hashes_[changed.item];
    changed.cursor = find_last_change(hash);
    if (!may_lack_change(changed.item, changed.cursor)) continue;
    changed.cursor = std::max(changed.cursor, first_indexed_cursor_);
    hash = mix_bits(mix_bits(hash + changed.cursor) + request.cache_id);
    __builtin_prefetch(&planned_reads_[hash % kChangeSlotCount]);
  }
  std::erase_if(changed_items,
                [&](const ChangedItem& changed) { return !may_lack_change(changed.item, changed.cursor); });
  for (ChangedItem& changed : changed_items) {
    const uint64_t read_hash = hashes_[changed.item];
    changed.is_shared = std::exchange(planned_reads_[read_hash % kChangeSlotCount], read_hash) == read_hash;
  }
}

}  // namespace batchstore
