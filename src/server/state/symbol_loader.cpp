#include "server/state/symbol_loader.h"

#include <ranges>

#include "server/state/stored_symbol.h"

namespace batchstore {

void SymbolLoader::request_repair(StripeKey stripe) {
  if (!repairer_.is_repairing(stripe)) repairer_.request_repair(stripe);
}

TableId SymbolLoader::find_restore_source(const TableEntry& table, Bytes stored) const {
  for (const RestoreCut& cut : std::views::reverse(context_.state.get_unfinished_restores())) {
    if (cut.table == table.spec.id && has_version_in_epochs(table, stored, cut.first_epoch, cut.end_epoch))
      return cut.snapshot;
  }
  return 0;
}

// The table's own symbol is read last, because a fold may replace it while the snapshot's is read.
void SymbolLoader::load_restored_symbol(StripeKey stripe, ReadMode mode, RestoredSymbol known,
                                        LoadCallback on_symbol) {
  auto on_stored = [this, stripe, mode, known = std::move(known), on_symbol = std::move(on_symbol)](
                       const TableEntry* table, Bytes stored) mutable {
    const TableId snapshot = table == nullptr ? 0 : find_restore_source(*table, stored);
    if (snapshot == 0) return on_symbol(table, stored);
    if (snapshot == known.snapshot && !known.symbol.empty()) return on_symbol(table, known.symbol);
    if (snapshot == known.snapshot) {
      request_repair(stripe);
      return on_symbol(nullptr, {});
    }
    replica_.get_store().read_symbol(
        snapshot, stripe.stripe,
        [this, stripe, mode, snapshot, on_symbol = std::move(on_symbol)](SymbolState, Bytes symbol) mutable {
          load_restored_symbol(stripe, mode, {snapshot, {symbol.begin(), symbol.end()}},
                               std::move(on_symbol));
        });
  };
  load_stored_symbol(stripe, mode, std::move(on_stored));
}

void SymbolLoader::load_snapshot_symbol(StripeKey stripe, ReadMode mode, TableId source_id,
                                        LoadCallback on_symbol) {
  if (replica_.has_symbol(stripe)) {
    if (replica_.is_symbol_lost(stripe)) return on_symbol(nullptr, {});  // Its repair is pending.
    return load_stored_symbol(stripe, mode, std::move(on_symbol));
  }
  auto on_source = [this, stripe, mode, on_symbol = std::move(on_symbol)](const TableEntry* source,
                                                                          Bytes stored) mutable {
    const ReplicaState& state = context_.state;
    const TableEntry* snapshot = state.get_tables().find_visible_table(stripe.table);
    const SnapshotCut* cut = state.get_view().find_snapshot_cut(stripe.table);
    if (source == nullptr || snapshot == nullptr || cut == nullptr) return on_symbol(nullptr, {});
    if (replica_.has_symbol(stripe)) {  // A fold has copied it meanwhile.
      return load_snapshot_symbol(stripe, mode, source->spec.id, std::move(on_symbol));
    }
    Buffer symbol;
    copy_symbol(*source, stored, symbol);
    const bool is_at_cut = replica_.advance_to_cut(*source, stripe.stripe, *cut, symbol);
    on_symbol(is_at_cut ? snapshot : nullptr, symbol);
  };
  load_restored_symbol({source_id, stripe.stripe}, mode, {}, std::move(on_source));
}

}  // namespace batchstore
