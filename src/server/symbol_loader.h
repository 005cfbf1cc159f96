// Reads stored symbols, and sends corrupt ones to repair.
#pragma once

#include "server/repairer.h"

namespace batchstore {

// Calls on_symbol(table, stored), possibly inline. `table` is null if the symbol is corrupt, or if the table
// was dropped or the server moved during the read. `stored` is empty for an absent symbol, and valid until
// the next call to the store. The caller must have spent a token.
template <ReadMode kMode = ReadMode::kCached, typename OnSymbol>
void load_symbol(const ServerContext& context, Repairer& repairer, StripeKey stripe, OnSymbol on_symbol) {
  const TableEntry* visible_table = context.state.get_tables().find_visible_table(stripe.table);
  if (visible_table == nullptr) return on_symbol(nullptr, Bytes());
  SymbolStore& store = context.replica.get_store();
  if (const Bytes cached = store.find_cached_symbol(stripe.table, stripe.stripe, kMode); !cached.empty()) {
    return on_symbol(visible_table, cached);
  }
  store.read_symbol(stripe.table, stripe.stripe, kMode,
                    [&context, &repairer, stripe, position = context.state.get_position(),
                     on_symbol = std::move(on_symbol)](SymbolState state, Bytes stored) mutable {
                      const TableEntry* table = context.state.get_tables().find_visible_table(stripe.table);
                      if (table == nullptr || position != context.state.get_position())
                        return on_symbol(nullptr, Bytes());
                      if (state != SymbolState::kCorrupt) return on_symbol(table, stored);
                      BATCHSTORE_PROBE("server.corrupt_symbol_read");
                      ++context.status.corrupt_symbols;
                      if (!repairer.is_repairing(stripe)) repairer.request_repair(stripe);
                      on_symbol(nullptr, Bytes());
                    });
}

}  // namespace batchstore
