#include "server/repair/restore_worker.h"

#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

constexpr size_t kMaxActiveCopies = 32;

}  // namespace

void RestoreWorker::start_copies() {
  const std::vector<RestoreCut>& restores = context_.state.get_unfinished_restores();
  if (restores.empty() || !context_.session.is_following()) return;
  if (std::exchange(restore_, restores.front()) != restores.front()) next_stripe_ = 0;
  for (size_t count = active_count_; count < kMaxActiveCopies && !replica_.is_write_buffer_full(); ++count) {
    const std::optional<StripeId> next =
        replica_.get_store().find_next_symbol(restore_.snapshot, next_stripe_);
    if (!next) {
      // A void symbol whose copy is corrupt is repaired instead.
      if (active_count_ == 0 && repairer_.get_pending_count() == 0) replica_.finish_oldest_restore();
      return;
    }
    next_stripe_ = *next + 1;
    ++active_count_;
    // One token for the snapshot's symbol, and one for the table's.
    gate_.request_maintenance(
        {restore_.snapshot, *next}, false, [this, stripe = StripeKey{restore_.table, *next}] {
          gate_.request_maintenance(stripe, false, [this, stripe] { copy_symbol_back(stripe); });
        });
  }
}

void RestoreWorker::copy_symbol_back(StripeKey stripe) {
  symbols_.load_symbol<ReadMode::kBeforeWrite>(
      stripe, [this, stripe](const TableEntry* table, Bytes restored) {
        if (table != nullptr && !restored.empty() && !repairer_.is_repairing(stripe)) {
          copy_symbol(*table, restored, symbol_);
          replica_.install_symbol(*table, stripe.stripe, symbol_);
        }
        --active_count_;
        timer_->set_deadline(context_.get_time() + std::chrono::microseconds(100));
      });
}

}  // namespace batchstore
