#include "client/group_cache.h"

#include "common/check.h"

namespace batchstore::client {

GroupCache::GroupCache(ClientContext& context, MissHandler on_miss)
    : context_(context),
      rows_(context.cached_rows),
      on_miss_(std::move(on_miss)),
      miss_timer_(context.runtime.create_timer([this] { report_misses(); })) {}

void GroupCache::apply_reply(const PlanReply& reply) {
  if (context_.options.cache_bytes == 0) return;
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

bool GroupCache::contains_part(const ReadPart& part) const {
  return std::ranges::all_of(part.targets, [&](const ReadTarget& target) {
    return rows_.find_row(part.get_row_key(target), generation_) != nullptr;
  });
}

void GroupCache::add_targets(ReadBatch& batch, std::span<ReadTarget> targets) {
  constexpr size_t kPrefetchDistance = 8;
  const ReadPart& part = batch.get_part();
  if (!part.options->uses_cache) {
    for (ReadTarget& target : targets) batch.add_attempt(target);
    return;
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    if (index + kPrefetchDistance < targets.size())
      rows_.prefetch_row(part.get_row_key(targets[index + kPrefetchDistance]));
    const RowKey key = part.get_row_key(targets[index]);
    if (rows_.use_row(key, generation_) || find_valid_fetch(key) != nullptr) {
      batch.get_cached_targets().push_back(&targets[index]);
    } else {
      batch.add_attempt(targets[index]);
    }
  }
}

void GroupCache::prepare_request(ReadBatch& batch, PlanRequest& request) {
  request.change_log_id = cursor_.log_id;
  request.cache_cursor = cursor_.index;
  if (!batch.get_options().uses_cache) return;
  for (const ReadAttempt& attempt : batch.get_attempts()) {
    if (attempt.target->attempt_count != 1) continue;  // Its other attempt may have an older plan.
    const auto [fetch, is_new] = fetches_.try_emplace(batch.get_part().get_row_key(*attempt.target));
    if (!is_new && is_valid(fetch->second)) continue;
    fetch->second = {attempt.target};
    attempt.target->has_fetch = true;
  }
}

void GroupCache::record_plan(ReadBatch& batch) {
  for (const ReadAttempt& attempt : batch.get_attempts()) {
    if (!attempt.target->has_fetch) continue;
    const auto fetch = fetches_.find(batch.get_part().get_row_key(*attempt.target));
    if (fetch != fetches_.end() && fetch->second.owner == attempt.target && fetch->second.generation == 0) {
      fetch->second.generation = generation_;
    }
  }
}

void GroupCache::deliver_row(const Waiter& waiter, Version version, Bytes content) {
  ++context_.statistics.cache_hits;
  waiter.part->complete_target({.target = waiter.target, .trailer = {.version = version}}, content);
}

void GroupCache::resolve_cached_targets(ReadBatch& batch) {
  ReadPart& part = batch.get_part();
  std::vector<ReadTarget*>& targets = batch.get_cached_targets();
  // In two passes, so that the cache misses of the index lookups overlap instead of each waiting for a copy.
  found_rows_.clear();
  for (const ReadTarget* target : targets)
    found_rows_.push_back(rows_.find_row(part.get_row_key(*target), generation_));
  for (size_t index = 0; index < targets.size(); ++index) {
    if (index + 2 < targets.size()) __builtin_prefetch(found_rows_[index + 2]);
    const Waiter waiter{part.options->call, &part, targets[index]};
    if (const RowCache::Entry* const row = found_rows_[index]) {
      deliver_row(waiter, row->version, row->get_content());
    } else if (const Fetch* const fetch = find_valid_fetch(part.get_row_key(*waiter.target))) {
      fetch->owner->has_waiters = true;
      waiters_[fetch->owner].push_back(waiter);
    } else {
      missed_targets_.push_back(waiter);
      miss_timer_->set_deadline(Duration{});
    }
  }
  targets.clear();
}

void GroupCache::report_misses() {
  absl::btree_map<CallId, std::pair<ReadPart*, std::vector<ReadTarget*>>> misses;
  for (const Waiter& waiter : std::exchange(missed_targets_, {})) {
    if (context_.calls.find_call(waiter.call) == nullptr) continue;
    misses[waiter.call].first = waiter.part;
    misses[waiter.call].second.push_back(waiter.target);
  }
  for (const auto& [call, miss] : misses) on_miss_(*miss.first, miss.second);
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

void GroupCache::complete_fetch(const ReadPart& part, const ReadAttempt& attempt, Bytes content) {
  if (!attempt.target->has_fetch) return;
  const RowKey key = part.get_row_key(*attempt.target);
  std::vector<Waiter> waiters;
  if (end_fetch(key, *attempt.target, waiters))
    rows_.store_row(key, generation_, attempt.trailer.version, content);
  for (const Waiter& waiter : waiters) {
    if (context_.calls.find_call(waiter.call) != nullptr)
      deliver_row(waiter, attempt.trailer.version, content);
  }
}

void GroupCache::abandon_fetch(const ReadPart& part, ReadTarget& target) {
  if (target.has_waiters) miss_timer_->set_deadline(Duration{});
  end_fetch(part.get_row_key(target), target, missed_targets_);
}

}  // namespace batchstore::client
