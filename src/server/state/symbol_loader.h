// Reads stored symbols, and sends corrupt ones to repair.
#pragma once

#include "server/repair/repairer.h"

namespace batchstore {

class SymbolLoader {
 public:
  SymbolLoader(const ServerContext& context, Replica& replica, ServerStatus& status, Repairer& repairer)
      : context_(context), replica_(replica), status_(status), repairer_(repairer) {}

  // Calls on_symbol(table, stored), possibly inline. `table` is null if the symbol is corrupt, or if the
  // table was dropped or the server moved during the read. `stored` is empty for an absent symbol, and valid
  // until the next call to the store. The caller must have spent a token.
  template <ReadMode kMode = ReadMode::kCached, typename OnSymbol>
  void load_symbol(StripeKey stripe, OnSymbol on_symbol) {
    const TableEntry* table = context_.state.get_tables().find_visible_table(stripe.table);
    if (table == nullptr) return on_symbol(nullptr, Bytes());
    if (table->spec.is_snapshot())
      return load_snapshot_symbol(stripe, kMode, table->spec.source_id, std::move(on_symbol));
    if (context_.state.has_unfinished_restore(stripe.table)) {
      return load_restored_symbol(stripe, kMode, {}, std::move(on_symbol));
    }
    const Bytes cached = replica_.get_store().find_cached_symbol(stripe.table, stripe.stripe, kMode);
    if (!cached.empty()) return on_symbol(table, cached);
    load_stored_symbol(stripe, kMode, std::move(on_symbol));
  }

 private:
  using LoadCallback = absl::AnyInvocable<void(const TableEntry*, Bytes)>;

  // A symbol that was read from the snapshot of a restore.
  struct RestoredSymbol {
    TableId snapshot = 0;
    Buffer symbol;
  };

  // Yields what the store has under `stripe`, whatever the snapshots and restores.
  template <typename OnSymbol>
  void load_stored_symbol(StripeKey stripe, ReadMode mode, OnSymbol on_symbol) {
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
          request_repair(stripe);
          on_symbol(nullptr, Bytes());
        });
  }

  // For a table with an unfinished restore, whose void symbols stand for those of the snapshot.
  void load_restored_symbol(StripeKey stripe, ReadMode mode, RestoredSymbol known, LoadCallback on_symbol);
  // For a snapshot, which shares its unchanged symbols with the table `source_id`.
  void load_snapshot_symbol(StripeKey stripe, ReadMode mode, TableId source_id, LoadCallback on_symbol);
  // Returns the snapshot of the newest restore that voids a version in `stored`, or 0.
  TableId find_restore_source(const TableEntry& table, Bytes stored) const;
  void request_repair(StripeKey stripe);

  const ServerContext& context_;
  Replica& replica_;
  ServerStatus& status_;
  Repairer& repairer_;
};

}  // namespace batchstore
