// Reads stored symbols, and sends corrupt ones to repair.
#pragma once

#include "server/repairer.h"

namespace batchstore {

using LoadCallback = absl::AnyInvocable<void(const TableEntry*, Bytes)>;

// Like load_symbol, but yields what the store has under `stripe`, whatever the snapshots and restores.
template <typename OnSymbol>
void load_stored_symbol(const ServerContext& context, Repairer& repairer, StripeKey stripe, ReadMode mode,
                        OnSymbol on_symbol) {
  context.replica.get_store().read_symbol(
      stripe.table, stripe.stripe, mode,
      [&context, &repairer, stripe, position = context.state.get_position(),
       on_symbol = std::move(on_symbol)](SymbolState state, Bytes stored) mutable {
        const TableEntry* table = context.state.get_tables().find_visible_table(stripe.table);
        if (table == nullptr || position != context.state.get_position()) return on_symbol(nullptr, Bytes());
        if (state != SymbolState::kCorrupt) return on_symbol(table, stored);
        BATCHSTORE_PROBE("server.corrupt_symbol_read");
        ++context.status.corrupt_symbols;
        if (!repairer.is_repairing(stripe)) repairer.request_repair(stripe);
        on_symbol(nullptr, Bytes());
      });
}

// Implements load_symbol for a snapshot, which shares its unchanged symbols with its table, and for a table
// with an unfinished restore, whose void symbols stand for those of the snapshot.
void load_shared_symbol(const ServerContext& context, Repairer& repairer, StripeKey stripe, ReadMode mode,
                        LoadCallback on_symbol);

// Calls on_symbol(table, stored), possibly inline. `table` is null if the symbol is corrupt, or if the table
// was dropped or the server moved during the read. `stored` is empty for an absent symbol, and valid until
// the next call to the store. The caller must have spent a token.
template <ReadMode kMode = ReadMode::kCached, typename OnSymbol>
void load_symbol(const ServerContext& context, Repairer& repairer, StripeKey stripe, OnSymbol on_symbol) {
  const TableEntry* table = context.state.get_tables().find_visible_table(stripe.table);
  if (table == nullptr) return on_symbol(nullptr, Bytes());
  if (table->spec.is_snapshot() || context.state.has_unfinished_restore(stripe.table)) {
    return load_shared_symbol(context, repairer, stripe, kMode, std::move(on_symbol));
  }
  const Bytes cached = context.replica.get_store().find_cached_symbol(stripe.table, stripe.stripe, kMode);
  if (!cached.empty()) return on_symbol(table, cached);
  load_stored_symbol(context, repairer, stripe, kMode, std::move(on_symbol));
}

}  // namespace batchstore
