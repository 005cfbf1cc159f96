// Reads what the store has under a stripe, whatever the snapshots and restores, and sends corrupt symbols to
// repair.
#pragma once

#include "protocol/status_messages.h"
#include "server/repair/repair_queue.h"
#include "server/server_context.h"
#include "server/state/replica.h"

namespace batchstore {

class StoredSymbolReader {
 public:
  StoredSymbolReader(const ServerContext& context, Replica& replica, ServerStatus& status,
                     RepairQueue& repairs)
      : context_(context), replica_(replica), status_(status), repairs_(repairs) {}

  // Calls `on_symbol` as SymbolLoader::load_symbol does.
  template <typename OnSymbol>
  void read_symbol(StripeKey stripe, ReadMode mode, OnSymbol on_symbol) {
    replica_.get_store().read_symbol(
        stripe.table, stripe.stripe, mode,
        [this, stripe, position = context_.state.get_position(), on_symbol = std::move(on_symbol)](
            SymbolState state, Bytes stored) mutable {
          const TableEntry* table = context_.state.get_tables().find_visible_table(stripe.table);
          if (table == nullptr || position != context_.state.get_position())
            return on_symbol(nullptr, Bytes());
          if (state != SymbolState::kCorrupt) return on_symbol(table, stored);
          BATCHSTORE_PROBE("server.corrupt_symbol_read");
          ++status_.corrupt_symbols;
          repairs_.request_repair_unless_active(stripe);
          on_symbol(nullptr, Bytes());
        });
  }

 private:
  const ServerContext& context_;
  Replica& replica_;
  ServerStatus& status_;
  RepairQueue& repairs_;
};

}  // namespace batchstore
