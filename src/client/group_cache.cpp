#include "client/group_cache.h"

#include "common/check.h"

namespace batchstore::client {

void GroupCache::apply_reply(const PlanReply& reply) {
  const ChangeCursor reply_cursor{reply.change_log_id, reply.cache_cursor};
  if (reply_cursor == cursor_) return;
  const uint64_t new_change_count = reply.cache_cursor - cursor_.index;
  const bool covers_all_changes = cursor_.log_id == reply.change_log_id &&
                                  cursor_.index < reply.cache_cursor &&
                                  new_change_count <= reply.changes.size();
  cursor_ = reply_cursor;
  if (!covers_all_changes) {
    BATCHSTORE_PROBE("client.cache_reset");
    ++generation_;
    return;
  }
  for (const RowKey& key : std::span(reply.changes).last(new_change_count)) {
    rows_.invalidate_row(key);
    const auto fetch = fetches_.find(key);
    if (fetch == fetches_.end() || fetch->second.generation == 0) continue;  // Its plan will be newer.
    BATCHSTORE_PROBE("client.cache_fill_raced_commit");
    fetches_.erase(fetch);
  }
}

GroupCache::Fetch* GroupCache::find_valid_fetch(const RowKey& key) {
  const auto fetch = fetches_.find(key);
  return fetch != fetches_.end() && is_valid(fetch->second) ? &fetch->second : nullptr;
}

bool GroupCache::use_row(const RowKey& key) {
  return rows_.use_row(key, generation_) || find_valid_fetch(key) != nullptr;
}

bool GroupCache::join_fetch(const RowKey& key, const Waiter& waiter) {
  const Fetch* const fetch = find_valid_fetch(key);
  if (fetch == nullptr) return false;
  fetch->owner->has_waiters = true;
  waiters_[fetch->owner].push_back(waiter);
  return true;
}

void GroupCache::begin_fetch(const RowKey& key, ReadTarget& target) {
  const auto [fetch, is_new] = fetches_.try_emplace(key);
  if (!is_new && is_valid(fetch->second)) return;
  fetch->second = {&target};
  target.has_fetch = true;
}

void GroupCache::mark_fetch_planned(const RowKey& key, const ReadTarget& target) {
  const auto fetch = fetches_.find(key);
  if (fetch != fetches_.end() && fetch->second.owner == &target && fetch->second.generation == 0) {
    fetch->second.generation = generation_;
  }
}

bool GroupCache::end_fetch(const RowKey& key, ReadTarget& target, std::vector<Waiter>& waiters) {
  if (!std::exchange(target.has_fetch, false)) return false;
  if (std::exchange(target.has_waiters, false)) {
    const auto joined = waiters_.extract(&target);
    waiters.insert(waiters.end(), joined.mapped().begin(), joined.mapped().end());
  }
  const auto fetch = fetches_.find(key);
  if (fetch == fetches_.end() || fetch->second.owner != &target) return false;
  const bool is_current = fetch->second.generation == generation_;
  fetches_.erase(fetch);
  return is_current;
}

void GroupCache::complete_fetch(const RowKey& key, ReadTarget& target, Version version, Bytes content,
                                std::vector<Waiter>& waiters) {
  if (end_fetch(key, target, waiters)) rows_.store_row(key, generation_, version, content);
}

void GroupCache::abandon_fetch(const RowKey& key, ReadTarget& target, std::vector<Waiter>& waiters) {
  end_fetch(key, target, waiters);
}

}  // namespace batchstore::client
