#include "server/state/snapshot_symbols.h"

#include <ranges>

#include "server/state/stored_symbol.h"

namespace batchstore {

SnapshotSymbols::SnapshotSymbols(const ServerContext& context, Replica& replica, RoundGate& gate,
                                 StoredSymbolReader& reader, RepairQueue& repairs)
    : context_(context),
      replica_(replica),
      gate_(gate),
      reader_(reader),
      repairs_(repairs),
      restore_timer_(context.environment.runtime.create_timer([this] { continue_restore(); })) {}

bool SnapshotSymbols::has_own_symbol(StripeKey stripe) const {
  return replica_.get_store().find_next_symbol(stripe.table, stripe.stripe) == stripe.stripe;
}

SnapshotSymbols::Cuts SnapshotSymbols::list_sharing_cuts(const TableEntry& table, StripeId stripe,
                                                         Epoch last_epoch) const {
  Cuts cuts;
  for (const SnapshotCut& cut : context_.state.get_view().snapshot_cuts) {
    if (cut.table == table.spec.id && cut.epoch <= last_epoch &&
        context_.state.get_tables().find_table(cut.snapshot) != nullptr &&
        !has_own_symbol({cut.snapshot, stripe})) {
      cuts.push_back(cut);
    }
  }
  return cuts;
}

Epoch SnapshotSymbols::get_complete_epoch(const TableEntry& table, StripeId stripe) const {
  const bool has_caught_up =
      replica_.has_caught_up(table) || (replica_.is_stripe_compared(table, stripe) &&
                                        repairs_.find_pending_stripe(table.spec.id, stripe) != stripe &&
                                        !repairs_.awaits_transfer({table.spec.id, stripe}));
  return has_caught_up ? get_stamp_epoch(context_.state.get_applied_index()) : Epoch{};
}

bool SnapshotSymbols::advance_to_cut(const TableEntry& table, StripeId stripe, const SnapshotCut& cut,
                                     MutableBytes symbol) const {
  return get_newest_epoch(table, symbol) < cut.epoch &&
         context_.state.get_ledger().advance_before_epoch(table, stripe, cut.epoch, symbol);
}

bool SnapshotSymbols::copy_to_snapshots(const TableEntry& table, StripeId stripe, Bytes stored,
                                        Epoch last_epoch) {
  const Cuts cuts = list_sharing_cuts(table, stripe, std::min(last_epoch, get_complete_epoch(table, stripe)));
  if (cuts.empty()) return true;
  Buffer shared;  // `stored` is invalid after the next call to the store.
  copy_symbol(table, stored, shared);
  if (!replica_.has_space_for_copies()) return false;
  for (const SnapshotCut& cut : cuts) {
    Buffer copy = shared;
    if (!advance_to_cut(table, stripe, cut, copy)) continue;
    if (!replica_.get_store().write_symbol(cut.snapshot, stripe, get_symbol_tag(table, copy), copy, {})) {
      repairs_.request_repair_unless_active({cut.snapshot, stripe});
      return false;
    }
  }
  return true;
}

bool SnapshotSymbols::needs_stored_symbol(const TableEntry& table, StripeId stripe) const {
  return context_.state.has_unfinished_restore(table.spec.id) ||
         !list_sharing_cuts(table, stripe, context_.get_epoch()).empty();
}

bool SnapshotSymbols::prepare_fold(const TableEntry& table, StripeId stripe, Bytes stored, Bytes symbol) {
  if (copy_to_snapshots(table, stripe, stored, get_newest_epoch(table, symbol))) return true;
  BATCHSTORE_PROBE("snapshot.fold_awaits_space");
  return false;
}

void SnapshotSymbols::preserve_symbol(const TableEntry& table, StripeId stripe,
                                      absl::AnyInvocable<void(Epoch)> on_done) {
  if (list_sharing_cuts(table, stripe, get_complete_epoch(table, stripe)).empty())
    return on_done(get_complete_epoch(table, stripe));
  auto on_symbol = [this, stripe, epoch = get_complete_epoch(table, stripe),
                    failed_read_count = replica_.get_store().get_failed_read_count(),
                    on_done = std::move(on_done)](const TableEntry* entry, Bytes stored) mutable {
    // A symbol that was read and failed its verification is of no use to the snapshots.
    if (entry == nullptr)
      return on_done(replica_.get_store().get_failed_read_count() == failed_read_count ? epoch : Epoch{});
    if (!copy_to_snapshots(*entry, stripe, stored, context_.get_epoch())) return on_done(Epoch{});
    BATCHSTORE_PROBE("snapshot.copied_before_repair");
    on_done(epoch);
  };
  const StripeKey key{table.spec.id, stripe};
  gate_.request_maintenance(key, /*is_urgent=*/true, [this, key, on_symbol = std::move(on_symbol)]() mutable {
    load_table_symbol(key, ReadMode::kBeforeWrite, {}, std::move(on_symbol));
  });
}

bool SnapshotSymbols::prepare_replacement(const TableEntry& table, StripeId stripe, Bytes symbol,
                                          Epoch preserved_epoch) {
  // A server that is catching up does not count as a copy.
  if (get_complete_epoch(table, stripe) == 0) return true;
  bool is_replaceable = true;
  for (const SnapshotCut& cut : list_sharing_cuts(table, stripe, get_newest_epoch(table, symbol))) {
    if (cut.epoch <= preserved_epoch) continue;
    repairs_.request_repair_unless_active({cut.snapshot, stripe});
    is_replaceable = false;
  }
  return is_replaceable;
}

bool SnapshotSymbols::has_cuts(TableId table) const {
  return std::ranges::count(context_.state.get_view().snapshot_cuts, table, &SnapshotCut::table) != 0 ||
         context_.state.has_unfinished_restore(table);
}

void SnapshotSymbols::prepare_installation(const TableEntry& table, StripeId stripe, Bytes symbol) {
  const Epoch newest_epoch = get_newest_epoch(table, symbol);
  BATCHSTORE_CHECK(newest_epoch <= context_.get_epoch());  // S1: the view has every cut before it.
  for (const SnapshotCut& cut : list_sharing_cuts(table, stripe, newest_epoch)) {
    BATCHSTORE_PROBE("snapshot.symbol_lost");
    replica_.get_store().lose_symbol(cut.snapshot, stripe);
    repairs_.request_repair_unless_active({cut.snapshot, stripe});
  }
  record_rewrite({table.spec.id, stripe}, newest_epoch);
}

bool SnapshotSymbols::install_symbol(const TableEntry& table, StripeId stripe, Bytes symbol) {
  prepare_installation(table, stripe, symbol);
  if (replica_.write_symbol(table, stripe, symbol)) return true;
  repairs_.request_repair_unless_active({table.spec.id, stripe});
  return false;
}

void SnapshotSymbols::rewrite_symbol(StripeKey stripe, absl::AnyInvocable<void(bool)> on_done) {
  auto on_symbol = [this, stripe, on_done = std::move(on_done)](const TableEntry* table,
                                                                Bytes symbol) mutable {
    on_done(table != nullptr &&
            (symbol.empty() || install_symbol(*table, stripe.stripe, Buffer(symbol.begin(), symbol.end()))));
  };
  gate_.request_guaranteed_maintenance(stripe, [this, stripe, on_symbol = std::move(on_symbol)]() mutable {
    load_table_symbol(stripe, ReadMode::kBeforeWrite, {}, std::move(on_symbol));
  });
}

void SnapshotSymbols::load_symbol(const TableEntry& table, StripeId stripe, ReadMode mode,
                                  LoadCallback on_symbol) {
  if (table.spec.is_snapshot()) return load_snapshot_symbol(table, stripe, mode, std::move(on_symbol));
  load_table_symbol({table.spec.id, stripe}, mode, {}, std::move(on_symbol));
}

void SnapshotSymbols::load_snapshot_symbol(const TableEntry& snapshot, StripeId stripe, ReadMode mode,
                                           LoadCallback on_symbol) {
  const StripeKey key{snapshot.spec.id, stripe};
  if (has_own_symbol(key)) {
    const std::vector<StripeId> lost_stripes =
        replica_.get_store().list_lost_tags(key.table, stripe / snapshot.placement.get_bucket_stripes());
    if (!std::ranges::binary_search(lost_stripes, stripe))
      return reader_.read_symbol(key, mode, std::move(on_symbol));
    repairs_.request_repair_unless_active(key);
    return on_symbol(nullptr, {});
  }
  auto on_shared = [this, key, mode, on_symbol = std::move(on_symbol)](const TableEntry* table,
                                                                       Bytes stored) mutable {
    const TableEntry* entry = context_.state.get_tables().find_visible_table(key.table);
    const SnapshotCut* cut = context_.state.get_view().find_snapshot_cut(key.table);
    if (table == nullptr || entry == nullptr || cut == nullptr) return on_symbol(nullptr, {});
    // A fold may have copied it meanwhile.
    if (has_own_symbol(key)) return load_snapshot_symbol(*entry, key.stripe, mode, std::move(on_symbol));
    Buffer symbol;
    copy_symbol(*table, stored, symbol);
    on_symbol(advance_to_cut(*table, key.stripe, *cut, symbol) ? entry : nullptr, symbol);
  };
  load_table_symbol({snapshot.spec.source_id, stripe}, mode, {}, std::move(on_shared));
}

TableId SnapshotSymbols::find_restore_source(const TableEntry& table, Bytes stored) const {
  for (const RestoreCut& cut : std::views::reverse(context_.state.get_unfinished_restores())) {
    if (cut.table == table.spec.id && has_version_in_epochs(table, stored, cut.first_epoch, cut.end_epoch))
      return cut.snapshot;
  }
  return 0;
}

TableId SnapshotSymbols::find_restore_source_of_corrupt_symbol(StripeKey stripe) const {
  if (repairs_.find_pending_stripe(stripe.table, stripe.stripe) != stripe.stripe)
    return 0;  // The server has moved.
  const auto rewrite = rewritten_epochs_.find(stripe);
  const Epoch max_epoch =
      std::max(untracked_epoch_, rewrite == rewritten_epochs_.end() ? 0 : rewrite->second);
  for (const RestoreCut& cut : std::views::reverse(context_.state.get_unfinished_restores())) {
    if (cut.table == stripe.table) return max_epoch < cut.end_epoch ? cut.snapshot : 0;
  }
  return 0;
}

void SnapshotSymbols::record_rewrite(StripeKey stripe, Epoch newest_epoch) {
  constexpr size_t kMaxRewriteCount = size_t{1} << 20U;
  const auto precedes_version = [&](const RestoreCut& cut) {
    return cut.table == stripe.table && cut.end_epoch <= newest_epoch;
  };
  if (std::ranges::none_of(context_.state.get_unfinished_restores(), precedes_version)) return;
  Epoch& epoch = rewritten_epochs_[stripe];
  epoch = std::max(epoch, newest_epoch);
  if (rewritten_epochs_.size() > kMaxRewriteCount) forget_rewrites();
}

void SnapshotSymbols::forget_rewrites() {
  rewritten_epochs_.clear();
  untracked_epoch_ = context_.get_epoch();
}

// The table's own symbol is read last, because a fold may replace it while the snapshot's is read.
void SnapshotSymbols::load_table_symbol(StripeKey stripe, ReadMode mode, RestoredSymbol known,
                                        LoadCallback on_symbol) {
  if (context_.state.get_tables().find_visible_table(stripe.table) == nullptr) return on_symbol(nullptr, {});
  auto on_stored = [this, stripe, mode, known = std::move(known), on_symbol = std::move(on_symbol)](
                       const TableEntry* table, Bytes stored) mutable {
    const TableId snapshot = table == nullptr ? find_restore_source_of_corrupt_symbol(stripe)
                                              : find_restore_source(*table, stored);
    if (snapshot == 0) return on_symbol(table, stored);
    if (snapshot == known.snapshot && !known.symbol.empty())
      return on_symbol(context_.state.get_tables().find_visible_table(stripe.table), known.symbol);
    if (snapshot == known.snapshot) {
      repairs_.request_repair_unless_active(stripe);
      return on_symbol(nullptr, {});
    }
    replica_.get_store().read_symbol(
        snapshot, stripe.stripe,
        [this, stripe, mode, snapshot, on_symbol = std::move(on_symbol)](SymbolState, Bytes symbol) mutable {
          load_table_symbol(stripe, mode, {snapshot, {symbol.begin(), symbol.end()}}, std::move(on_symbol));
        });
  };
  reader_.read_symbol(stripe, mode, std::move(on_stored));
}

// A restore overwrites slots, so on a full disk the log's reserve suffices for a few symbols at a time. Only
// its end lets a drop free the snapshot.
bool SnapshotSymbols::has_space_to_restore() const {
  constexpr uint64_t kMaxBytesOnFullDisk = uint64_t{64} << 10U;
  SymbolStore& store = replica_.get_store();
  const StoreSpace space = store.get_space();
  if (!space.needs_pause()) return true;
  const TableEntry* table = context_.state.get_tables().find_table(restore_.table);
  const uint64_t active_bytes = table == nullptr ? 0 : restoring_count_ * table->symbol_bytes;
  return space.writable_bytes == 0 && store.get_buffered_bytes() + active_bytes < kMaxBytesOnFullDisk;
}

void SnapshotSymbols::continue_restore() {
  const std::vector<RestoreCut>& restores = context_.state.get_unfinished_restores();
  if (restores.empty() || !context_.session.is_following()) return;
  if (std::exchange(restore_, restores.front()) != restores.front()) begin_restore_pass();
  SymbolStore& store = replica_.get_store();
  while (restoring_count_ < kMaxActiveRewrites) {
    const std::optional<StripeId> next = store.find_next_symbol(restore_.snapshot, next_stripe_);
    if (!next) {
      // Where the snapshot's symbol is lost, the table's is repaired instead.
      if (restoring_count_ == 0 && repairs_.count_table_repairs(restore_.table) == 0) finish_restore_pass();
      return;
    }
    if (replica_.is_write_buffer_full() || !has_space_to_restore()) return;
    next_stripe_ = *next + 1;
    ++restoring_count_;
    // One token for the snapshot's symbol, and one for the table's.
    gate_.request_guaranteed_maintenance(
        {restore_.snapshot, *next}, [this, stripe = StripeKey{restore_.table, *next}] {
          gate_.request_guaranteed_maintenance(stripe, [this, stripe] { restore_symbol(stripe); });
        });
  }
}

// A pass replaces the versions that any unfinished restore has rolled back. So it also does the work of the
// queued restores of the same snapshot.
void SnapshotSymbols::begin_restore_pass() {
  restores_of_pass_.clear();
  next_stripe_ = std::erase(copied_restores_, restore_) == 0 ? 0 : kMaxStripeCount;
  if (next_stripe_ != 0) return;
  for (const RestoreCut& cut : std::views::drop(context_.state.get_unfinished_restores(), 1)) {
    if (cut.table != restore_.table) continue;
    if (cut.snapshot != restore_.snapshot) break;
    restores_of_pass_.push_back(cut);
  }
}

void SnapshotSymbols::finish_restore_pass() {
  std::ranges::copy(restores_of_pass_, std::back_inserter(copied_restores_));
  replica_.finish_oldest_restore();
  if (!context_.state.get_unfinished_restores().empty()) return;
  copied_restores_.clear();
  forget_rewrites();
}

void SnapshotSymbols::restore_symbol(StripeKey stripe) {
  load_table_symbol(stripe, ReadMode::kBeforeWrite, {},
                    [this, stripe](const TableEntry* table, Bytes symbol) {
                      if (!repairs_.repeat_active_repair(stripe) && table != nullptr && !symbol.empty())
                        install_symbol(*table, stripe.stripe, Buffer(symbol.begin(), symbol.end()));
                      --restoring_count_;
                      restore_timer_->set_deadline(context_.get_time() + std::chrono::microseconds(100));
                    });
}

bool SnapshotSymbols::lacks_restore_source() const {
  return std::ranges::any_of(context_.state.get_unfinished_restores(), [&](const RestoreCut& cut) {
    return !replica_.get_store().list_lost_symbols(cut.snapshot).empty();
  });
}

}  // namespace batchstore
