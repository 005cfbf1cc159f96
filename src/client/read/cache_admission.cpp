#include "client/read/cache_admission.h"

namespace batchstore::client {
namespace {

constexpr size_t kProbePrefetchDistance = 16;
// A plan stores all its rows while the credit is at least kMinCredit. A miss without a ghost costs 1, and one
// with an old ghost earns 1. The second request for a new row earns enough to repay the first.
constexpr int64_t kCreditPerReuse = 2;
constexpr int64_t kMinCredit = kMaxPlanItems;
constexpr int64_t kMaxCredit = 4 * kMinCredit;
// Under uniform traffic, the rows with old ghosts would only replace equally useful ones. This share of a
// plan lets the cache follow a working set that is mixed with a scan.
constexpr int64_t kOldGhostDivisor = 32;

}  // namespace

std::span<ReadAttempt* const> CacheAdmission::select_attempts(ReadBatch& batch) {
  selected_attempts_.clear();
  is_limited_ =
      batch.get_part().lane == Lane::kBulk && !rows_.has_unused_memory(batch.get_options().max_reply_bytes);
  spends_credit_ = is_limited_ && rows_.get_credit() >= kMinCredit;
  if (is_limited_ && !spends_credit_) {
    probe_rows(batch);
    return selected_attempts_;
  }
  for (ReadAttempt& attempt : batch.get_attempts()) {
    if (!attempt.is_open) continue;
    attempt.target->skips_cache = false;
    selected_attempts_.push_back(&attempt);
  }
  return selected_attempts_;
}

void CacheAdmission::probe_rows(ReadBatch& batch) {
  using Presence = cache::RowStore::Presence;
  const ReadPart& part = batch.get_part();
  const std::span<ReadAttempt> attempts = batch.get_attempts();
  hashes_.clear();
  for (const ReadAttempt& attempt : attempts)
    hashes_.push_back(hash_row_key(part.get_row_key(*attempt.target)));
  const uint64_t clock = rows_.get_ghost_clock();
  const int64_t old_ghost_quota = std::ssize(attempts) / kOldGhostDivisor;
  int64_t absent_count = 0;
  int64_t old_ghost_count = 0;
  int64_t young_ghost_count = 0;
  size_t skipped_bytes = 0;
  for (size_t index = 0, prefetched_count = 0; index < attempts.size(); ++index) {
    for (; prefetched_count < std::min(index + kProbePrefetchDistance, attempts.size()); ++prefetched_count)
      rows_.prefetch_bucket(hashes_[prefetched_count]);
    if (!attempts[index].is_open) continue;
    ReadTarget& target = *attempts[index].target;
    const Presence presence = rows_.probe_row(hashes_[index], clock);
    const bool has_quota = presence == Presence::kOldGhost && old_ghost_count++ < old_ghost_quota;
    absent_count += presence == Presence::kAbsent ? 1 : 0;
    young_ghost_count += presence == Presence::kYoungGhost ? 1 : 0;
    target.skips_cache = presence <= Presence::kOldGhost && !has_quota && target.claim == 0;
    if (target.skips_cache) {
      skipped_bytes += cache::RowStore::get_entry_bytes(batch.get_options().get_table(target).reply_bytes);
    } else {
      selected_attempts_.push_back(&attempts[index]);
    }
  }
  rows_.advance_ghost_clock(skipped_bytes);
  add_credit(kCreditPerReuse * young_ghost_count + old_ghost_count - absent_count);
}

void CacheAdmission::record_outcome(size_t miss_count, size_t reuse_count) {
  if (!is_limited_) return;
  add_credit(kCreditPerReuse * static_cast<int64_t>(reuse_count) -
             static_cast<int64_t>(spends_credit_ ? miss_count : 0));
}

// A concurrent change may be lost, which only delays a decision.
void CacheAdmission::add_credit(int64_t change) {
  rows_.set_credit(std::clamp<int64_t>(rows_.get_credit() + change, 0, kMaxCredit));
}

}  // namespace batchstore::client
