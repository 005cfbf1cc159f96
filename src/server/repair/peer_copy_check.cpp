#include "server/repair/peer_copy_check.h"

#include <spdlog/spdlog.h>

#include "server/repair/repairer.h"

namespace batchstore {
namespace {

constexpr Duration kProgressTimeout = std::chrono::seconds(10);

}  // namespace

bool PeerCopyCheck::is_advancing() const {
  return !has_passed_ && last_progress_time_ && context_.get_time() < *last_progress_time_ + kProgressTimeout;
}

void PeerCopyCheck::advance_check() {
  if (has_passed_ || context_.get_time() < retry_time_) return;
  if (!last_progress_time_) {
    last_progress_time_ = context_.get_time();
    spdlog::warn(
        "the disk may not hold both the replaced store and the rebuilt one; the replaced store is kept until "
        "every missing symbol has been decoded from peers");
  }
  start_decodes();
  if (!waiting_stripes_.empty() || active_decode_count_ != 0) return;
  const auto& tables = context_.state.get_tables().get_entries();
  for (auto entry = tables.lower_bound(table_id_); entry != tables.end(); ++entry) {
    if (std::exchange(table_id_, entry->first) != entry->first) {
      next_bucket_ = next_pending_stripe_ = 0;
      listed_buckets_.clear();
    }
    const TableEntry& table = entry->second;
    if (table.spec.state == TableState::kImporting) continue;
    if (!listed_buckets_.empty()) return compare_stripes(table);
    if (!table.spec.is_snapshot() && next_bucket_ < table.placement.get_bucket_count())
      return list_buckets(table);
    if (add_pending_repairs(table)) return start_decodes();
  }
  BATCHSTORE_PROBE("catch_up.peer_copies_checked");
  has_passed_ = true;
}

void PeerCopyCheck::list_buckets(const TableEntry& table) {
  comparison_.start(table, {&next_bucket_, 1}, DigestKind::kUsedBuckets,
                    [this](const std::vector<uint64_t>& buckets) {
                      if (buckets.empty()) return retry_later();
                      next_bucket_ = buckets.back();
                      listed_buckets_.assign(buckets.begin(), buckets.end() - 1);
                      record_progress();
                    });
}

void PeerCopyCheck::compare_stripes(const TableEntry& table) {
  const auto count = static_cast<ptrdiff_t>(std::min(listed_buckets_.size(), kMaxTagBuckets));
  const std::vector<uint64_t> buckets(listed_buckets_.begin(), listed_buckets_.begin() + count);
  auto on_result = [this, buckets, count](const std::vector<uint64_t>& differences) {
    const TableEntry* entry = context_.state.get_tables().find_table(table_id_);
    if (differences.empty() || entry == nullptr) return retry_later();
    for (const StripeId stripe : list_differing_stripes(entry->placement, buckets, differences))
      add_stripe(*entry, stripe);
    listed_buckets_.erase(listed_buckets_.begin(), listed_buckets_.begin() + count);
    record_progress();
  };
  comparison_.start(table, buckets, DigestKind::kTags, std::move(on_result));
}

// The tags do not show corrupt symbols, nor the lost ones of a snapshot.
bool PeerCopyCheck::add_pending_repairs(const TableEntry& table) {
  while (waiting_stripes_.size() < RepairQueue::kMaxBacklog) {
    const std::optional<StripeId> stripe = repairs_.find_pending_stripe(table.spec.id, next_pending_stripe_);
    if (!stripe) break;
    add_stripe(table, *stripe);
    next_pending_stripe_ = *stripe + 1;
  }
  return !waiting_stripes_.empty();
}

void PeerCopyCheck::add_stripe(const TableEntry& table, StripeId stripe) {
  waiting_stripes_.insert({table.spec.id, stripe});
  for (const SnapshotCut& cut : context_.state.get_view().snapshot_cuts) {
    if (cut.table == table.spec.id) waiting_stripes_.insert({cut.snapshot, stripe});
  }
}

void PeerCopyCheck::start_decodes() {
  const TableDirectory& tables = context_.state.get_tables();
  while (!waiting_stripes_.empty() && active_decode_count_ < Repairer::kMaxBatchCount) {
    const TableId table_id = waiting_stripes_.begin()->table;
    const TableEntry* table = tables.find_visible_table(table_id);  // Null for a dropped or unfinished one.
    std::vector<StripeId> stripes;
    for (auto next = waiting_stripes_.begin(); next != waiting_stripes_.end() && next->table == table_id &&
                                               stripes.size() < Repairer::kBatchStripeCount;
         next = waiting_stripes_.erase(next)) {
      if (table != nullptr && next->stripe < table->placement.get_stripe_count() &&
          !context_.get_own_slots(*table, next->stripe).empty()) {
        stripes.push_back(next->stripe);
      }
    }
    if (!stripes.empty()) start_decode(*table, std::move(stripes));
  }
}

void PeerCopyCheck::start_decode(const TableEntry& table, std::vector<StripeId> stripes) {
  ++active_decode_count_;
  const auto remaining = std::make_shared<absl::btree_set<StripeId>>(stripes.begin(), stripes.end());
  const std::span<const StripeId> requested(stripes);  // Stays valid when the callback takes `stripes`.
  peer_reader_.decode_symbols(
      table.spec, context_.state.get_position(), requested,
      context_.get_time() + 2 * context_.get_timing().get_settle_timeout(),
      [remaining](StripeId stripe, Bytes) { remaining->erase(stripe); },
      [this, remaining, table_id = table.spec.id, stripes = std::move(stripes)](const Status&) {
        --active_decode_count_;
        for (const StripeId stripe : *remaining) waiting_stripes_.insert({table_id, stripe});
        if (!remaining->empty()) retry_later();
        if (remaining->size() < stripes.size()) record_progress();
      });
}

// Meanwhile the catch-up may use the comparison.
void PeerCopyCheck::retry_later() {
  retry_time_ = context_.get_time() + context_.get_timing().heartbeat_interval;
  on_progress_();
}

void PeerCopyCheck::record_progress() {
  last_progress_time_ = context_.get_time();
  on_progress_();
}

}  // namespace batchstore
