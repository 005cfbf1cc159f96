#include "server/write/fold_worker.h"

#include <ranges>

#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

// A read is served up to about 50 rounds after its snapshot, which is long with a low read budget.
constexpr int kMinRetentionRounds = 64;
// From this share of `retained_delta_bytes`, a fold takes all deltas that are older than `lag_timeout`. The
// full retention would limit the write rate, and would need a fold per delta. A read that arrives later is
// retried.
constexpr double kShortRetentionFraction = 0.125;
constexpr Duration kUncongestedSyncLatency = std::chrono::milliseconds(2);
constexpr int kCongestionDelayRetentions = 30;

}  // namespace

Duration FoldWorker::get_fold_horizon(bool has_short_retention) const {
  const Timing& timing = context_.get_timing();
  const Duration retention =
      has_short_retention ? std::min(timing.lag_timeout, timing.delta_retention) : timing.delta_retention;
  return context_.get_time() -
         std::max(retention, kMinRetentionRounds * context_.environment.config.get_round_duration());
}

double FoldWorker::get_retained_fraction() const {
  return static_cast<double>(context_.state.get_ledger().get_retained_bytes()) /
         static_cast<double>(context_.environment.config.limits.retained_delta_bytes);
}

// A fold logs as many bytes as a PREPARE. So the slower the syncs, the more deltas are retained, up to 3/8 of
// their limit: folds then merge more deltas, and run when the disk has recovered.
Duration FoldWorker::get_congestion_delay() const {
  const std::chrono::duration<double> excess = replica_.get_sync_latency() - kUncongestedSyncLatency;
  const double allowed_fraction = std::min(excess / context_.get_timing().get_blocking_timeout(), 0.375);
  return get_retained_fraction() < allowed_fraction
             ? kCongestionDelayRetentions * context_.get_timing().delta_retention
             : Duration{};
}

void FoldWorker::start_folds() {
  if (due_stripes_.empty()) {
    // Under load, fewer and larger sweeps make the folded slots dense enough to share writes.
    if (get_retained_fraction() >= kShortRetentionFraction && !is_urgent() &&
        context_.get_time() < due_time_ + context_.get_timing().delta_retention / 2) {
      return;
    }
    const Duration latest_queue_time =
        is_urgent() ? get_fold_horizon(true) : get_fold_horizon(false) - get_congestion_delay();
    while (const std::optional<StripeKey> stripe =
               replica_.get_state().get_ledger().pop_fold(latest_queue_time)) {
      due_stripes_.push_back(*stripe);
    }
    if (due_stripes_.empty()) return;
    due_time_ = context_.get_time();
    std::ranges::sort(due_stripes_, std::greater());
    has_short_retention_ = get_retained_fraction() >= kShortRetentionFraction || is_urgent();
  }
  // Folds start in groups, whose cache misses overlap.
  if (active_count_ > kMaxActiveRewrites / 2 || replica_.is_write_buffer_full()) return;
  const size_t count = std::min(due_stripes_.size(), kMaxActiveRewrites - active_count_);
  const std::span stripes = std::span(due_stripes_).last(count);
  context_.state.get_ledger().prefetch_rows(count, [&](size_t index) {
    return RowKey{stripes[index].stripe, stripes[index].table, DeltaLedger::kEverySlot};
  });
  for (const StripeKey stripe : std::views::reverse(stripes)) start_fold(stripe);
  due_stripes_.resize(due_stripes_.size() - count);
}

void FoldWorker::start_fold(StripeKey stripe) {
  const auto on_symbol = [this, stripe](const TableEntry* table, Bytes stored) {
    const bool has_folded =
        table != nullptr && !repairs_.is_repairing(stripe) && fold_symbol(*table, stripe, stored);
    if (!has_folded) repairs_.prioritize_repair(stripe);
    replica_.get_state().get_ledger().finish_fold(stripe, context_.get_time(), has_folded && is_urgent());
    --active_count_;
    start_folds();
  };
  ++active_count_;
  gate_.request_maintenance(stripe, false, [this, stripe, on_symbol] {
    symbols_.load_symbol<ReadMode::kBeforeWrite>(stripe, on_symbol);
  });
}

bool FoldWorker::fold_symbol(const TableEntry& table, StripeKey stripe, Bytes stored) {
  const DeltaLedger& ledger = context_.state.get_ledger();
  if (!ledger.has_deltas(stripe)) return true;
  copy_symbol(table, stored, symbol_);
  // The writes do not wait for a rebuild whose space a damaged store takes, so they would exhaust the log's.
  const bool lacks_space = replica_.get_store().has_other_stores() && !replica_.has_caught_up(table) &&
                           !replica_.has_space_for_copies();
  if (!lacks_space &&
      ledger.advance_to_stable(table, stripe.stripe, get_fold_horizon(has_short_retention_), symbol_)) {
    return snapshots_.install_folded_symbol(table, stripe.stripe, stored, symbol_);
  }
  BATCHSTORE_PROBE("server.fold_found_gap");
  repairs_.request_repair(stripe);
  if (replica_.has_caught_up(table)) return false;
  discard_stable_deltas(table, stripe, stored);
  return true;
}

// The requested repair will contain them, and until then they would count against the limit of retained
// deltas. If a crash empties the repair queue, the next comparison with peers finds the stripe again.
void FoldWorker::discard_stable_deltas(const TableEntry& table, StripeKey stripe, Bytes stored) {
  BATCHSTORE_PROBE("catch_up.deltas_discarded");
  copy_symbol(table, stored, symbol_);
  AbsorbRecord record{stripe, {}};
  for (size_t slot = 0; slot < context_.environment.layout->get_parameters().slot_count; ++slot)
    record.versions.push_back(get_slot_version(table, symbol_, slot));
  context_.state.get_ledger().visit_deltas(stripe, stripe, [&](const RowKey& row, const Delta& delta) {
    if (delta.is_stable()) record.versions[row.slot] = std::max(record.versions[row.slot], delta.version);
  });
  replica_.log_record(record);
}

bool FoldWorker::is_urgent() const {
  return get_retained_fraction() >= 0.5 ||
         replica_.get_burst_bytes() < context_.state.get_ledger().get_retained_bytes();
}

size_t FoldWorker::count_overdue_folds() const {
  const DeltaLedger& ledger = context_.state.get_ledger();
  const size_t due_count = active_count_ + due_stripes_.size();
  if (is_urgent()) return due_count + ledger.count_folds(get_fold_horizon(true));
  // Waiting merges more deltas per fold and leaves peaks to readers. After that, reserved rounds raise this
  // server's backlog, so that hot reads move to others. They take at most a third of its tokens, and the
  // result covers two heartbeat intervals.
  const Timing& timing = context_.get_timing();
  if (context_.get_time() - due_time_ < timing.delta_retention / 4) return 0;
  const int64_t round_count =
      timing.heartbeat_interval * context_.environment.config.read_budget / std::chrono::seconds(1);
  return std::min(due_count, static_cast<size_t>(2 * round_count / 3 + 1));
}

}  // namespace batchstore
