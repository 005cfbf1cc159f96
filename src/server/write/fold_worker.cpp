#include "server/write/fold_worker.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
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
// A batch of staged symbols shares one sync, and is installed in one turn of the event loop.
constexpr size_t kMaxStagedCount = 4096;
constexpr size_t kMaxStagedBytes = size_t{4} << 20U;
// A batch stays open for at most this fraction of `delta_retention`. It then has about that fraction of the
// retained bytes.
constexpr int kBatchesPerRetention = 4;

}  // namespace

Duration FoldWorker::get_short_retention() const {
  return std::min(context_.get_timing().lag_timeout, context_.get_timing().delta_retention);
}

Duration FoldWorker::get_fold_horizon(bool has_short_retention) const {
  // A read of a replica decodes nothing, so it may yield a version from after its snapshot.
  if (has_short_retention && is_replicated()) return context_.get_time();
  const Duration retention =
      has_short_retention ? get_short_retention() : context_.get_timing().delta_retention;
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
  if (due_stripes_.empty()) collect_due_stripes();
  // Folds start in groups, whose cache misses overlap.
  for (size_t started_count = 0; !due_stripes_.empty();) {
    if (active_count_ > kMaxActiveRewrites / 2 || neighbor_token_ == NeighborToken::kRequested ||
        replica_.is_write_buffer_full())
      return;
    if (started_count >= kMaxStagedCount) return resume_timer_->set_deadline(context_.get_time());
    const size_t count = std::min(due_stripes_.size(), kMaxActiveRewrites - active_count_);
    start_fold_group(std::span(due_stripes_).last(count));
    due_stripes_.resize(due_stripes_.size() - count);
    started_count += count;
    write_batch_if_complete();
  }
}

void FoldWorker::collect_due_stripes() {
  const bool is_loaded = get_retained_fraction() >= kShortRetentionFraction;
  const bool is_immediate = is_urgent() || (is_loaded && is_replicated());
  // Under load, fewer and larger sweeps make the folded slots dense enough to share writes.
  if (is_loaded && !is_immediate &&
      context_.get_time() < due_time_ + context_.get_timing().delta_retention / 2)
    return;
  const Duration latest_queue_time =
      is_immediate ? get_fold_horizon(true) : get_fold_horizon(false) - get_congestion_delay();
  while (const std::optional<StripeKey> stripe =
             replica_.get_state().get_ledger().pop_fold(latest_queue_time))
    due_stripes_.push_back(*stripe);
  if (due_stripes_.empty()) return;
  due_time_ = context_.get_time();
  std::ranges::sort(due_stripes_, std::greater());
  has_short_retention_ = is_loaded || is_immediate;
}

void FoldWorker::prefetch_stripes(std::span<const StripeKey> stripes, uint32_t slot) const {
  context_.state.get_ledger().prefetch_rows(stripes.size(), [&](size_t index) {
    return RowKey{stripes[index].stripe, stripes[index].table, slot};
  });
}

void FoldWorker::start_fold_group(std::span<const StripeKey> stripes) {
  prefetch_stripes(stripes, DeltaLedger::kEverySlot);
  absl::InlinedVector<std::pair<const TableEntry*, StripeKey>, kMaxActiveRewrites> prepared;
  for (const StripeKey stripe : std::views::reverse(stripes)) {
    if (repairs_.is_ahead_of_rebuild(stripe)) {
      BATCHSTORE_PROBE("catch_up.fold_left_to_transfer");
      discard_stable_deltas(*context_.state.get_tables().find_table(stripe.table), stripe, {});
      finish_fold(stripe, /*has_folded=*/true);
      continue;
    }
    const TableEntry* table =
        is_replicated() ? context_.state.get_tables().find_visible_table(stripe.table) : nullptr;
    if (table != nullptr && replica_.get_store().prepare_write(stripe.table, stripe.stripe)) {
      prepared.emplace_back(table, stripe);
    } else {
      start_fold(stripe);
    }
  }
  const Duration horizon = get_fold_horizon(has_short_retention_);
  for (const auto& [table, stripe] : prepared) {
    if (!fold_without_read(*table, stripe, horizon)) start_fold(stripe);
  }
}

bool FoldWorker::fold_without_read(const TableEntry& table, StripeKey stripe, Duration horizon) {
  symbol_.resize(table.symbol_bytes);
  if (repairs_.is_repairing(stripe) || snapshots_.needs_stored_symbol(table, stripe.stripe) ||
      lacks_space_for_rebuild(table) ||
      !context_.state.get_ledger().build_stable_symbol(table, stripe.stripe, horizon, symbol_)) {
    return false;
  }
  BATCHSTORE_PROBE("server.fold_without_read");
  const FoldResult result = store_symbol(table, stripe);
  if (result != FoldResult::kStaged) finish_fold(stripe, result == FoldResult::kFinished);
  return true;
}

// The writes do not wait for a rebuild whose space a damaged store takes, so they would exhaust the log's.
bool FoldWorker::lacks_space_for_rebuild(const TableEntry& table) const {
  return replica_.get_store().has_other_stores() && !replica_.has_caught_up(table) &&
         !replica_.has_space_for_copies();
}

void FoldWorker::start_fold(StripeKey stripe) {
  const auto on_symbol = [this, stripe](const TableEntry* table, Bytes stored) {
    const FoldResult result = table == nullptr ? FoldResult::kPostponed : fold_symbol(*table, stripe, stored);
    if (result != FoldResult::kStaged) finish_fold(stripe, result == FoldResult::kFinished);
    --active_count_;
    write_batch_if_complete();
    start_folds();
  };
  ++active_count_;
  gate_.request_maintenance(stripe, false, [this, stripe, on_symbol] {
    symbols_.load_symbol<ReadMode::kBeforeWrite>(stripe, on_symbol);
  });
}

void FoldWorker::finish_fold(StripeKey stripe, bool has_folded) {
  if (!has_folded) repairs_.prioritize_repair(stripe);
  DeltaLedger& ledger = replica_.get_state().get_ledger();
  // A replica's horizon can be the current time, at which a postponed fold would be repeated without a pause.
  const Duration delay = !has_folded && is_replicated() ? get_short_retention() : Duration{};
  if (ledger.has_deltas(stripe))
    ledger.finish_fold(stripe, context_.get_time() + delay, has_folded && is_urgent());
}

FoldWorker::FoldResult FoldWorker::fold_symbol(const TableEntry& table, StripeKey stripe, Bytes stored) {
  const DeltaLedger& ledger = context_.state.get_ledger();
  // A repair that keeps failing is nearly always active, and the writes must not wait for it. Any other one
  // should finish, since a discard would make it start again.
  const bool is_repairing = repairs_.is_repairing(stripe);
  if (is_repairing && (replica_.has_caught_up(table) || !repairs_.has_failed(stripe) || !is_urgent()))
    return FoldResult::kPostponed;
  if (!ledger.has_deltas(stripe)) return FoldResult::kFinished;
  copy_symbol(table, stored, symbol_);
  if (!is_repairing && !lacks_space_for_rebuild(table) &&
      ledger.advance_to_stable(table, stripe.stripe, get_fold_horizon(has_short_retention_), symbol_)) {
    return snapshots_.prepare_fold(table, stripe.stripe, stored, symbol_) ? store_symbol(table, stripe)
                                                                          : FoldResult::kPostponed;
  }
  BATCHSTORE_PROBE("server.fold_found_gap");
  // The catch-up finds a gap by itself, and its transfer costs less than a decode.
  const bool is_left_to_catch_up =
      !is_repairing && !lacks_space_for_rebuild(table) && !replica_.has_caught_up(table) &&
      (!replica_.is_stripe_compared(table, stripe.stripe) || repairs_.awaits_transfer(stripe));
  if (!is_left_to_catch_up) repairs_.request_repair(stripe);
  if (replica_.has_caught_up(table)) return FoldResult::kPostponed;
  discard_stable_deltas(table, stripe, stored);
  return FoldResult::kFinished;
}

// A few symbols cost less in the log than with a sync of their own. During a restore, a symbol is valid only
// when it is read.
FoldWorker::FoldResult FoldWorker::store_symbol(const TableEntry& table, StripeKey stripe) {
  if (context_.state.get_ledger().get_retained_bytes() <
          context_.environment.config.limits.min_staging_bytes ||
      context_.state.has_unfinished_restore(stripe.table) ||
      !replica_.get_store().stage_symbol(stripe.table, stripe.stripe, get_symbol_tag(table, symbol_),
                                         symbol_)) {
    return snapshots_.install_symbol(table, stripe.stripe, symbol_) ? FoldResult::kFinished
                                                                    : FoldResult::kPostponed;
  }
  if (staged_stripes_.empty()) {
    staged_epoch_ = context_.get_epoch();
    batch_timer_->set_deadline(context_.get_time() +
                               context_.get_timing().delta_retention / kBatchesPerRetention);
  }
  staged_stripes_.push_back(stripe);
  staged_bytes_ += symbol_.size();
  if (staged_stripes_.size() >= kMaxStagedCount || staged_bytes_ >= kMaxStagedBytes) write_staged_symbols();
  return FoldResult::kStaged;
}

void FoldWorker::write_batch_if_complete() {
  if (active_count_ != 0 || !due_stripes_.empty()) return;
  if (has_short_retention_ ||
      staged_bytes_ >= context_.environment.config.limits.min_staging_bytes / kBatchesPerRetention)
    write_staged_symbols();
}

void FoldWorker::write_staged_symbols() {
  if (staged_stripes_.empty() || neighbor_token_ == NeighborToken::kRequested) return;
  if (neighbor_token_ == NeighborToken::kNone) return request_neighbor_token();
  if (replica_.get_store().start_neighbor_read()) {
    BATCHSTORE_PROBE("server.neighbor_read_paid");
    return request_neighbor_token();
  }
  staged_bytes_ = 0;
  batch_timer_->cancel();
  replica_.get_store().write_staged_symbols([this, epoch = staged_epoch_,
                                             stripes = std::exchange(staged_stripes_, {}),
                                             index = size_t{0}](const StagedSymbol& staged) mutable {
    if (index % kMaxActiveRewrites == 0)
      prefetch_stripes(
          std::span(stripes).subspan(index, std::min(kMaxActiveRewrites, stripes.size() - index)), 0);
    ++index;
    install_staged_symbol(staged, epoch);
  });
}

// The check whether the page cache has a block already starts its read, so it needs a token in advance. An
// unused one is kept for the next batch.
void FoldWorker::request_neighbor_token() {
  neighbor_token_ = NeighborToken::kRequested;
  gate_.request_maintenance(staged_stripes_.front(), false, [this] {
    neighbor_token_ = NeighborToken::kHeld;
    write_staged_symbols();
    if (neighbor_token_ == NeighborToken::kHeld) resume_timer_->set_deadline({});
  });
}

// A view may have rolled back the symbol's versions. Otherwise it still consists of the stored symbol and
// stable deltas, as if it were folded now with an earlier horizon.
void FoldWorker::install_staged_symbol(const StagedSymbol& staged, Epoch epoch) {
  const StripeKey stripe{staged.table, staged.stripe};
  const TableEntry* table = context_.state.get_tables().find_visible_table(stripe.table);
  const bool is_valid = staged.is_current && epoch == context_.get_epoch() && table != nullptr &&
                        !repairs_.is_repairing(stripe);
  if (!is_valid) BATCHSTORE_PROBE("server.staged_fold_outdated");
  finish_fold(stripe, is_valid && snapshots_.install_symbol(*table, stripe.stripe, staged.symbol));
  if (!due_stripes_.empty() && !resume_timer_->is_set()) resume_timer_->set_deadline({});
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
  // Each staged symbol may need one neighboring block.
  const size_t neighbor_count = neighbor_token_ == NeighborToken::kRequested ? staged_stripes_.size() : 0;
  const size_t due_count = active_count_ + neighbor_count + due_stripes_.size();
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
