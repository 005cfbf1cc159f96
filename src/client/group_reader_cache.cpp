#include "client/group_reader.h"
#include "client/lookup_call.h"

namespace batchstore::client {
namespace {

constexpr size_t kPrefetchDistance = 8;

// Only lookups use the cache.
LookupCall& get_lookup(const ReadPart& part) { return static_cast<LookupCall&>(*part.call); }

}  // namespace

bool GroupReader::uses_cache(const ReadPart& part) const {
  return context_.options.cache_bytes != 0 && !part.call->get_repaired_position();
}

bool GroupReader::is_cached(const ReadPart& part) const {
  return std::ranges::all_of(part.targets, [&](const ReadTarget& target) {
    return cache_.find_row(get_row_key(part, target)) != nullptr;
  });
}

void GroupReader::add_targets_through_cache(ReadBatch& batch, std::span<ReadTarget> targets) {
  for (size_t index = 0; index < targets.size(); ++index) {
    if (index + kPrefetchDistance < targets.size()) {
      context_.cached_rows.prefetch_row(get_row_key(*batch.part, targets[index + kPrefetchDistance]));
    }
    if (cache_.use_row(get_row_key(*batch.part, targets[index]))) {
      batch.cached_targets.push_back(&targets[index]);
    } else {
      add_attempt(batch, targets[index]);
    }
  }
}

void GroupReader::deliver_cached_row(const Waiter& waiter, Version version, Bytes content) {
  ++context_.statistics.cache_hits;
  get_lookup(*waiter.part).deliver_row(waiter.target->index, content, version);
  waiter.part->call->complete_target(*waiter.part, *waiter.target);
}

// Runs right after the reply to the batch's request was applied to the cache.
void GroupReader::resolve_cached_targets(ReadPart& part, std::span<ReadTarget* const> targets) {
  // In two passes, so that the cache misses of the index lookups overlap instead of each waiting for a copy.
  found_rows_.clear();
  for (const ReadTarget* target : targets) found_rows_.push_back(cache_.find_row(get_row_key(part, *target)));
  for (size_t index = 0; index < targets.size() && !part.call->is_finished(); ++index) {
    if (index + 2 < targets.size()) __builtin_prefetch(found_rows_[index + 2]);
    const Waiter waiter{part.call->get_id(), &part, targets[index]};
    if (const RowCache::Entry* const row = found_rows_[index]) {
      deliver_cached_row(waiter, row->version, row->get_content());
    } else if (!cache_.join_fetch(get_row_key(part, *waiter.target), waiter)) {
      missed_targets_.push_back(waiter);
      schedule_admission();
    }
  }
}

void GroupReader::share_fetched_row(const ReadPart& part, const ReadAttempt& attempt, Bytes content) {
  waiters_.clear();
  cache_.complete_fetch(get_row_key(part, *attempt.target), *attempt.target, attempt.trailer.version, content,
                        waiters_);
  for (const Waiter& waiter : waiters_) {
    if (context_.calls.find_call(waiter.call) != nullptr) {
      deliver_cached_row(waiter, attempt.trailer.version, content);
    }
  }
}

// The waiters read the row themselves, so that they share neither the owner's backoff nor its deadline.
void GroupReader::abandon_fetch(const ReadPart& part, ReadTarget& target) {
  if (!target.has_fetch) return;
  if (target.has_waiters) schedule_admission();
  cache_.abandon_fetch(get_row_key(part, target), target, missed_targets_);
}

// They bypass the cache, so a row that changes faster than it can be validated does not starve its readers.
void GroupReader::queue_missed_targets() {
  std::ranges::stable_sort(missed_targets_, {}, &Waiter::call);
  ReadBatch* batch = nullptr;
  for (const Waiter& waiter : missed_targets_) {
    if (context_.calls.find_call(waiter.call) == nullptr) continue;
    if (batch == nullptr || batch->part != waiter.part ||
        batch->attempts.size() == window_.get_plan_rows(waiter.part->call->get_reply_bytes())) {
      batch = &create_batch(*waiter.part);
      queue_batch(*batch);
    }
    add_attempt(*batch, *waiter.target);
  }
  missed_targets_.clear();
}

}  // namespace batchstore::client
