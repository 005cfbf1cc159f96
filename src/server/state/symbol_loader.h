// Reads the symbol of any table or snapshot, without the retained deltas of a table.
#pragma once

#include "server/state/snapshot_symbols.h"

namespace batchstore {

class SymbolLoader {
 public:
  SymbolLoader(const ServerContext& context, Replica& replica, StoredSymbolReader& reader,
               SnapshotSymbols& snapshots)
      : context_(context), replica_(replica), reader_(reader), snapshots_(snapshots) {}

  // Calls on_symbol(table, stored), possibly inline. `table` is null if the symbol is corrupt, or if the
  // table was dropped or the server moved during the read. `stored` is empty for an absent symbol, and valid
  // until the next call to the store. The caller must have spent a token.
  template <ReadMode kMode = ReadMode::kCached, typename OnSymbol>
  void load_symbol(StripeKey stripe, OnSymbol on_symbol) {
    const TableEntry* table = context_.state.get_tables().find_visible_table(stripe.table);
    if (table == nullptr) return on_symbol(nullptr, Bytes());
    if (table->spec.is_snapshot() || context_.state.has_unfinished_restore(stripe.table)) {
      return snapshots_.load_symbol(*table, stripe.stripe, kMode, std::move(on_symbol));
    }
    const Bytes cached = replica_.get_store().find_cached_symbol(stripe.table, stripe.stripe, kMode);
    if (!cached.empty()) return on_symbol(table, cached);
    reader_.read_symbol(
        stripe, kMode,
        [this, stripe, on_symbol = std::move(on_symbol)](const TableEntry* entry, Bytes stored) mutable {
          if (entry == nullptr || !context_.state.has_unfinished_restore(stripe.table))
            return on_symbol(entry, stored);
          // A restore has begun during the read, and may have rolled back `stored`.
          snapshots_.load_symbol(*entry, stripe.stripe, kMode, std::move(on_symbol));
        });
  }

 private:
  const ServerContext& context_;
  Replica& replica_;
  StoredSymbolReader& reader_;
  SnapshotSymbols& snapshots_;
};

}  // namespace batchstore
