#include "server/fold_worker.h"

#include "server/stored_symbol.h"
#include "server/symbol_loader.h"

namespace batchstore {
namespace {

constexpr size_t kMaxActiveFolds = 32;
// A read is served up to about 50 rounds after its snapshot, which is long with a low read budget.
constexpr int kMinRetentionRounds = 64;
constexpr Duration kUncongestedSyncLatency = std::chrono::milliseconds(2);
constexpr Duration kSaturatedSyncLatency = std::chrono::milliseconds(250);
constexpr int kCongestionDelayRetentions = 30;

}  // namespace

Duration FoldWorker::get_fold_horizon(Duration delay) const {
  const Duration retention = std::max(context_.get_timing().delta_retention,
                                      kMinRetentionRounds * context_.environment.config.get_round_duration());
  return context_.get_time() - retention - delay;
}

// A fold logs as many bytes as a PREPARE. So the slower the syncs, the more deltas are retained, up to 3/8 of
// their limit: folds then merge more deltas, and run when the disk has recovered.
Duration FoldWorker::get_congestion_delay() const {
  const std::chrono::duration<double> excess = context_.replica.get_sync_latency() - kUncongestedSyncLatency;
  const double allowed_fraction = std::min(excess / kSaturatedSyncLatency, 0.375);
  const double retained_fraction =
      static_cast<double>(context_.state.get_ledger().get_retained_bytes()) /
      static_cast<double>(context_.environment.config.limits.retained_delta_bytes);
  return retained_fraction < allowed_fraction
             ? kCongestionDelayRetentions * context_.get_timing().delta_retention
             : Duration{};
}

void FoldWorker::start_folds() {
  const Duration latest_queue_time = get_fold_horizon(get_congestion_delay());
  while (active_count_ < kMaxActiveFolds && !context_.replica.is_write_buffer_full()) {
    const std::optional<StripeKey> next = context_.state.get_ledger().pop_fold(latest_queue_time);
    if (!next) return;
    ++active_count_;
    context_.gate.request_maintenance(*next, false, [this, stripe = *next] {
      load_symbol<ReadMode::kBeforeWrite>(
          context_, repairer_, stripe, [this, stripe](const TableEntry* table, Bytes stored) {
            if (table != nullptr && !repairer_.is_repairing(stripe)) fold_symbol(*table, stripe, stored);
            context_.state.get_ledger().finish_fold(stripe, context_.get_time(), is_short_of_memory());
            --active_count_;
            start_folds();
          });
    });
  }
}

void FoldWorker::fold_symbol(const TableEntry& table, StripeKey stripe, Bytes stored) {
  DeltaLedger& ledger = context_.state.get_ledger();
  if (!ledger.has_deltas(stripe)) return;
  copy_symbol(table, stored, symbol_);
  if (ledger.advance_to_stable(table, stripe.stripe, get_fold_horizon(), symbol_)) {
    context_.replica.install_symbol(table, stripe.stripe, symbol_);
  } else {
    BATCHSTORE_PROBE("server.fold_found_gap");
    repairer_.request_repair(stripe);
  }
}

bool FoldWorker::is_short_of_memory() const {
  return context_.state.get_ledger().get_retained_bytes() >=
         context_.environment.config.limits.retained_delta_bytes / 2;
}

size_t FoldWorker::count_overdue_folds() const {
  const DeltaLedger& ledger = context_.state.get_ledger();
  // Waiting merges more deltas per fold and leaves peaks to readers, so only memory forces a fold.
  if (!is_short_of_memory()) return 0;
  return active_count_ + ledger.count_folds(get_fold_horizon());
}

}  // namespace batchstore
