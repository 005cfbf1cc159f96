#include "server/symbol_loader.h"

#include <ranges>

#include "server/stored_symbol.h"

namespace batchstore {
namespace {

struct SymbolLoad {
  const ServerContext& context;
  Repairer& repairer;
  StripeKey stripe;
  ReadMode mode;
};

// A symbol that was read from the snapshot of a restore.
struct RestoredSymbol {
  TableId snapshot = 0;
  Buffer symbol;
};

// Returns the snapshot of the newest restore that voids a version in `stored`, or 0.
TableId find_restore_source(const SymbolLoad& load, const TableEntry& table, Bytes stored) {
  for (const RestoreCut& cut : std::views::reverse(load.context.state.get_unfinished_restores())) {
    if (cut.table == table.spec.id && has_version_in_epochs(table, stored, cut.first_epoch, cut.end_epoch))
      return cut.snapshot;
  }
  return 0;
}

// The table's own symbol is read last, because a fold may replace it while the snapshot's is read.
void load_restored_symbol(const SymbolLoad& load, RestoredSymbol known, LoadCallback on_symbol) {
  auto on_stored = [load, known = std::move(known), on_symbol = std::move(on_symbol)](const TableEntry* table,
                                                                                      Bytes stored) mutable {
    const TableId snapshot = table == nullptr ? 0 : find_restore_source(load, *table, stored);
    if (snapshot == 0) return on_symbol(table, stored);
    if (snapshot == known.snapshot && !known.symbol.empty()) return on_symbol(table, known.symbol);
    if (snapshot == known.snapshot) {
      if (!load.repairer.is_repairing(load.stripe)) load.repairer.request_repair(load.stripe);
      return on_symbol(nullptr, {});
    }
    load.context.replica.get_store().read_symbol(
        snapshot, load.stripe.stripe,
        [load, snapshot, on_symbol = std::move(on_symbol)](SymbolState, Bytes symbol) mutable {
          load_restored_symbol(load, {snapshot, {symbol.begin(), symbol.end()}}, std::move(on_symbol));
        });
  };
  load_stored_symbol(load.context, load.repairer, load.stripe, load.mode, std::move(on_stored));
}

void load_snapshot_symbol(const SymbolLoad& load, TableId source_id, LoadCallback on_symbol) {
  const auto& [context, repairer, stripe, mode] = load;
  if (context.replica.has_symbol(stripe)) {
    if (context.replica.is_symbol_lost(stripe)) return on_symbol(nullptr, {});  // Its repair is pending.
    return load_stored_symbol(context, repairer, stripe, mode, std::move(on_symbol));
  }
  auto on_source = [load, on_symbol = std::move(on_symbol)](const TableEntry* source, Bytes stored) mutable {
    const ReplicaState& state = load.context.state;
    const TableEntry* snapshot = state.get_tables().find_visible_table(load.stripe.table);
    const SnapshotCut* cut = state.get_view().find_snapshot_cut(load.stripe.table);
    if (source == nullptr || snapshot == nullptr || cut == nullptr) return on_symbol(nullptr, {});
    if (load.context.replica.has_symbol(load.stripe)) {  // A fold has copied it meanwhile.
      return load_snapshot_symbol(load, source->spec.id, std::move(on_symbol));
    }
    Buffer symbol;
    copy_symbol(*source, stored, symbol);
    const bool is_at_cut = load.context.replica.advance_to_cut(*source, load.stripe.stripe, *cut, symbol);
    on_symbol(is_at_cut ? snapshot : nullptr, symbol);
  };
  load_restored_symbol({context, repairer, {source_id, stripe.stripe}, mode}, {}, std::move(on_source));
}

}  // namespace

void load_shared_symbol(const ServerContext& context, Repairer& repairer, StripeKey stripe, ReadMode mode,
                        LoadCallback on_symbol) {
  const SymbolLoad load{context, repairer, stripe, mode};
  const TableId source_id = context.state.get_tables().find_table(stripe.table)->spec.source_id;
  if (source_id != 0) return load_snapshot_symbol(load, source_id, std::move(on_symbol));
  load_restored_symbol(load, {}, std::move(on_symbol));
}

}  // namespace batchstore
