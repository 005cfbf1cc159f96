#include "client/read/group_cache.h"

#include "common/check.h"

namespace batchstore::client {
namespace {

constexpr size_t kPrefetchDistance = 8;
constexpr Duration kPollIntervalPerWaiter = std::chrono::nanoseconds(250);  // Bounds the share of CPU time.
constexpr int kPollsPerHedgeDelay = 8;
constexpr Duration kMinClaimDuration = std::chrono::milliseconds(10);  // Outlasts a wait for a CPU.

// While changes are not listed, a lookup awaits another's read whose plan is up to this many changes older.
constexpr uint64_t kMaxAwaitedAge = 4096;

// Returns the stamps of the generation of `stamp`, from `change_count` changes before it.
cache::StampRange get_stamps_since(cache::Stamp stamp, uint64_t change_count) {
  if (stamp == 0) return {};
  return {stamp - std::min<uint64_t>(change_count, static_cast<uint32_t>(stamp)),
          cache::get_last_stamp(cache::get_generation(stamp))};
}

// Lists `item`, whose row is at least as new as at `stamp`, which is in the generation of view.head.
void list_cached_item(const cache::ChangeView& view, const PlanItem& item, cache::Stamp stamp,
                      PlanRequest& request) {
  if (stamp < view.head || !request.cached_ages.empty()) {
    request.cached_ages.resize(request.cached_items.size());
    request.cached_ages.push_back(static_cast<uint32_t>(view.head - std::min(stamp, view.head)));
  }
  request.cached_items.push_back(item);
}

}  // namespace

GroupCache::GroupCache(ClientContext& context, GroupId group, WaitEndHandler on_wait_end)
    : context_(context),
      cache_(context.cache.get()),
      group_(group),
      on_wait_end_(std::move(on_wait_end)),
      poll_timer_(context.runtime.create_timer([this] { poll_waiters(); })) {
  if (cache_ != nullptr) admission_.emplace(cache_->rows);
}

void GroupCache::remove_part(const ReadPart& part) {
  if (auto entry = waiters_.extract(part.options->call))
    part.options->phase_timer->set_wait(entry.mapped().wait, Wait::kNone);
  schedule_poll();  // Other parts may be waiting for its reads.
}

void GroupCache::schedule_poll() {
  if (!waiters_.empty()) poll_timer_->set_deadline(Duration{});
}

// While `part` has batches it cannot complete, so its polls only need to detect a failed reader.
Duration GroupCache::get_poll_interval(const ReadPart& part) {
  const Duration interval = part.flow->get_hedge_delay() / (part.batches.empty() ? kPollsPerHedgeDelay : 1);
  return std::min(interval, kMinClaimDuration / 2);
}

Duration GroupCache::get_claim_duration(const ReadBatch& batch) {
  return std::max(kMinClaimDuration, 2 * batch.get_flow().get_hedge_delay());
}

std::optional<cache::RowStore::Hit> GroupCache::read_row(const ReadPart& part, CachedTarget& cached) {
  const std::optional<cache::RowStore::Hit> hit = cache_->rows.read_row(
      part.get_row_key(*cached.target), cached.stamps, part.get_row_output(*cached.target));
  if (hit) cached.version = hit->version;
  return hit;
}

// Call for each `index` in order. An entry can be requested only once its bucket has arrived.
void GroupCache::prefetch_rows(const ReadPart& part, const cache::ChangeView& view,
                               std::span<ReadAttempt* const> attempts, size_t index) const {
  const size_t last_index = index + 2 * kPrefetchDistance;
  for (size_t next = index == 0 ? 0 : last_index; next <= last_index && next < attempts.size(); ++next) {
    const RowKey key = part.get_row_key(*attempts[next]->target);
    cache_->changes.prefetch_row(view, key);
    cache_->rows.prefetch_bucket(hash_row_key(key));
  }
  if (index + kPrefetchDistance < attempts.size())
    cache_->rows.prefetch_entry(hash_row_key(part.get_row_key(*attempts[index + kPrefetchDistance]->target)));
}

void GroupCache::deliver_row(ReadPart& part, const CachedTarget& cached) {
  ++context_.statistics.cache_hits;
  part.complete_in_place(*cached.target, *cached.version);
}

cache::ChangeView GroupCache::prepare_request(ReadBatch& batch, PlanRequest& request) {
  if (cache_ == nullptr) return {};
  const cache::ChangeView view = cache_->changes.get_view(group_);
  request.cache_id = cache_->id;
  request.change_log_id = view.generation.change_log_id;
  request.cache_cursor = view.get_cursor();
  request.cache_read_index = view.read_index;
  request.cached_items.clear();
  request.cached_ages.clear();
  if (!batch.get_options().uses_cache) return view;

  const ReadPart& part = batch.get_part();
  const Duration now = context_.runtime.get_time();
  const Duration expiry_time = now + get_claim_duration(batch);
  const cache::Stamp first_stamp = cache::get_first_stamp(cache::get_generation(view.head));
  const cache::Stamp min_awaited_stamp = get_stamps_since(view.head, kMaxAwaitedAge).first;
  const std::span<ReadAttempt* const> attempts = admission_->select_attempts(batch);
  size_t reuse_count = 0;
  for (size_t index = 0; index < attempts.size(); ++index) {
    prefetch_rows(part, view, attempts, index);
    ReadTarget& target = *attempts[index]->target;
    const RowKey key = part.get_row_key(target);
    const cache::StampRange unchanged = cache_->changes.get_unchanged_stamps(view, key);
    const cache::Stamp min_current_stamp = std::max(unchanged.first, view.gap_end);
    CachedTarget cached{
        &target, {min_current_stamp, unchanged.last}, cache::make_claim_key(key, unchanged.first)};
    // The leader knows whether an older entry has changed. It would expect a second request to await the
    // first.
    if (!target.is_changed) cached.stamps.first = std::min(min_current_stamp, first_stamp);
    const std::optional<cache::RowStore::Hit> hit = read_row(part, cached);
    if (!hit) {
      cached.stamps.first = std::min(min_current_stamp, std::max(unchanged.first, min_awaited_stamp));
      if (cache_->claims.try_claim(cached.claim, now, expiry_time)) target.claim = cached.claim;
      if (target.claim != 0 || target.has_waited) continue;
    }
    reuse_count += !hit || hit->is_new ? 1 : 0;
    batch.close_attempt(*attempts[index]);
    batch.get_cached_targets().push_back(cached);
    if (request.change_log_id == 0) continue;
    const cache::Stamp stamp = hit ? hit->stamp : cached.stamps.first;
    list_cached_item(view, target.item, stamp >= min_current_stamp ? view.head : stamp, request);
  }
  admission_->record_outcome(batch.get_open_count(), reuse_count);
  return view;
}

cache::Stamp GroupCache::apply_reply(const cache::ChangeView& request_view, const PlanReply& reply) {
  return cache_ == nullptr ? 0
                           : cache_->changes.apply_reply(request_view, reply, context_.config.group_count);
}

bool GroupCache::apply_changed_items(ReadBatch& batch, const PlanReply& reply) {
  std::vector<CachedTarget>& targets = batch.get_cached_targets();
  const std::vector<ChangedItem>& changes = reply.changed_items;
  if (std::ranges::adjacent_find(changes, std::greater_equal{}, &ChangedItem::item) != changes.end() ||
      std::ranges::any_of(changes, [&](const ChangedItem& change) {
        return change.item >= targets.size() || change.cursor > reply.cache_cursor;
      })) {
    return false;
  }
  for (CachedTarget& cached : targets) {
    // If the cache followed no log at the request, only a read that is as new as the reply is current.
    if (cached.stamps.last == 0) cached.stamps = get_stamps_since(batch.plan.stamp, 0);
  }
  for (const ChangedItem& change : changes) {
    ReadTarget& target = *targets[change.item].target;
    target.is_changed = true;
    const cache::StampRange stamps = get_stamps_since(batch.plan.stamp, reply.cache_cursor - change.cursor);
    const cache::ClaimKey claim = cache::make_claim_key(batch.get_part().get_row_key(target), stamps.first);
    if (change.is_shared) {  // The reader claims the row only when its own reply arrives.
      BATCHSTORE_PROBE("client.shared_changed_row");
      targets[change.item] = {&target, stamps, claim, std::nullopt,
                              context_.runtime.get_time() + get_claim_duration(batch)};
    } else {
      target.claim = claim;
      batch.add_attempt(target);
      targets[change.item].target = nullptr;
    }
  }
  std::erase_if(targets, [](const CachedTarget& cached) { return cached.target == nullptr; });
  return true;
}

void GroupCache::deliver_cached_targets(ReadBatch& batch) {
  for (const CachedTarget& cached : batch.get_cached_targets()) {
    cached.version ? deliver_row(batch.get_part(), cached) : add_waiter(batch.get_part(), cached);
  }
  batch.get_cached_targets().clear();
}

void GroupCache::renew_claims(ReadBatch& batch) {
  if (cache_ == nullptr) return;
  const Duration now = context_.runtime.get_time();
  const Duration expiry_time = batch.plan.last_round_time + get_claim_duration(batch);
  for (const ReadAttempt& attempt : batch.get_attempts()) {
    if (attempt.target->claim != 0) cache_->claims.renew_claim(attempt.target->claim, now, expiry_time);
  }
}

void GroupCache::store_row(const ReadBatch& batch, const ReadAttempt& attempt, Bytes content) {
  if (batch.plan.row_stamp != 0 && batch.get_options().uses_cache && !attempt.target->skips_cache) {
    cache_->rows.store_row(batch.get_part().get_row_key(*attempt.target), batch.plan.row_stamp,
                           attempt.trailer.version, content);
  }
  release_claim(*attempt.target);
}

void GroupCache::release_claim(ReadTarget& target) {
  if (target.claim != 0) cache_->claims.release_claim(std::exchange(target.claim, 0));
}

void GroupCache::add_waiter(ReadPart& part, const CachedTarget& waiter) {
  waiter.target->has_waited = true;
  PartWaiters& entry = waiters_[part.options->call];
  entry.part = &part;
  part.options->phase_timer->set_wait(entry.wait, Wait::kRead);
  entry.waiters.push_back(waiter);
  poll_timer_->set_deadline(Duration{});
}

void GroupCache::poll_waiters() {
  const Duration now = context_.runtime.get_time();
  int64_t waiter_count = 0;
  Duration interval = Duration::max();
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    ReadPart& part = *entry->second.part;
    std::vector<CachedTarget>& waiters = entry->second.waiters;
    std::vector<ReadTarget*> missed_targets;
    // A claim's duration comes from its owner, which may be stopped, and knows nothing of this call's
    // timeout.
    const bool can_wait =
        now - part.options->start_time < (part.options->deadline - part.options->start_time) / 4;
    const size_t ended_count = std::erase_if(waiters, [&](CachedTarget& waiter) {
      // In this order, because the reader stores the row before it releases the claim.
      const bool is_expected =
          can_wait && (now < waiter.min_wait_time || cache_->claims.is_claimed(waiter.claim, now));
      if (read_row(part, waiter)) {
        BATCHSTORE_PROBE("client.shared_read");
        deliver_row(part, waiter);
        return true;
      }
      if (!is_expected) missed_targets.push_back(waiter.target);
      return !is_expected;
    });
    if (!missed_targets.empty()) BATCHSTORE_PROBE("client.shared_read_failed");
    if (ended_count != 0) on_wait_end_(part, missed_targets);
    if (!waiters.empty()) interval = std::min(interval, get_poll_interval(part));
    if (waiters.empty()) part.options->phase_timer->set_wait(entry->second.wait, Wait::kNone);
    waiter_count += std::ssize(waiters);
    entry = waiters.empty() ? waiters_.erase(entry) : std::next(entry);
  }
  if (waiter_count == 0) return;
  poll_timer_->set_deadline(now + std::max(interval, waiter_count * kPollIntervalPerWaiter));
}

}  // namespace batchstore::client
