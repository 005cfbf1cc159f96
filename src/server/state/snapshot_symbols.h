// Owns the symbols that snapshots share with their tables. Every replacement of a stored symbol goes through
// this class, which keeps two invariants (docs/snapshots.md):
//
// S1. If a table's stored symbol has a version after a snapshot's cut, the snapshot has its own symbol, or
// that
//     symbol is marked as lost and its repair is pending.
// S2. Until a restore is finished, a stored symbol with a version that it has rolled back stands for the
//     snapshot's own symbol. So does a corrupt one that has not been written since the switch.
#pragma once

#include "server/read/round_gate.h"
#include "server/state/stored_symbol_reader.h"

namespace batchstore {

// The symbols that folds, or a restore, read at once in order to rewrite them.
inline constexpr size_t kMaxActiveRewrites = 32;

class SnapshotSymbols {
 public:
  using LoadCallback = absl::AnyInvocable<void(const TableEntry*, Bytes)>;

  SnapshotSymbols(const ServerContext& context, Replica& replica, RoundGate& gate, StoredSymbolReader& reader,
                  RepairQueue& repairs);

  // Implements SymbolLoader::load_symbol for a snapshot, or for a table with an unfinished restore.
  void load_symbol(const TableEntry& table, StripeId stripe, ReadMode mode, LoadCallback on_symbol);

  // Returns whether a snapshot shares the stripe's symbol, or an unfinished restore may replace it.
  bool needs_stored_symbol(const TableEntry& table, StripeId stripe) const;
  // Precedes the installation of `symbol`, which was folded from `stored`: gives the snapshots their copies
  // of `stored`. Returns false if the disk has no space for the copies or an index page is unreadable.
  [[nodiscard]] bool prepare_fold(const TableEntry& table, StripeId stripe, Bytes stored, Bytes symbol);
  // Precedes a repair: gives the snapshots their copies of the stored symbol if that is intact. `on_done` may
  // run inline. It receives the epoch up to which no cut needs the stored symbol any more.
  void preserve_symbol(const TableEntry& table, StripeId stripe, absl::AnyInvocable<void(Epoch)> on_done);
  // Returns whether a repair may install `symbol`, given the result of preserve_symbol. Otherwise the stored
  // symbol may be the last copy of a snapshot's, and this requests the repair of that one first.
  bool prepare_replacement(const TableEntry& table, StripeId stripe, Bytes symbol, Epoch preserved_epoch);
  // Precedes the import of `symbol`. A snapshot that shared the stored symbol and cannot share that one loses
  // its symbol. It has no effect unless the table has_cuts.
  void prepare_installation(const TableEntry& table, StripeId stripe, Bytes symbol);
  bool has_cuts(TableId table) const;
  // Calls prepare_installation, and replaces the stored symbol. Returns false, and requests a repair, if the
  // index page is unreadable.
  bool install_symbol(const TableEntry& table, StripeId stripe, Bytes symbol);
  // Reads a symbol from this server's store, and installs it again. Calls `on_done`, never inline, with
  // whether both succeeded.
  void rewrite_symbol(StripeKey stripe, absl::AnyInvocable<void(bool)> on_done);

  // Copies the symbols of the oldest unfinished restore back into its table.
  void continue_restore();
  // Returns whether an unfinished restore needs a lost symbol. Its snapshot may have been dropped, and then
  // has no repairs.
  bool lacks_restore_source() const;

 private:
  using Cuts = absl::InlinedVector<SnapshotCut, 1>;
  // A symbol that was read from the snapshot of a restore.
  struct RestoredSymbol {
    TableId snapshot = 0;
    Buffer symbol;
  };

  // A lost symbol counts as the snapshot's own.
  bool has_own_symbol(StripeKey stripe) const;
  // Returns the cuts, up to `last_epoch`, of the snapshots that share the symbol of `table`.
  Cuts list_sharing_cuts(const TableEntry& table, StripeId stripe, Epoch last_epoch) const;
  // Returns the epoch before which the stored symbol and retained deltas of `stripe` have every commit.
  Epoch get_complete_epoch(const TableEntry& table, StripeId stripe) const;
  // Applies the deltas before `cut` to a symbol of its table. Returns false if the symbol is past the cut, or
  // one is missing.
  bool advance_to_cut(const TableEntry& table, StripeId stripe, const SnapshotCut& cut,
                      MutableBytes symbol) const;
  // Returns false if the disk has no space, or a snapshot's index page is unreadable.
  bool copy_to_snapshots(const TableEntry& table, StripeId stripe, Bytes stored, Epoch last_epoch);

  void load_snapshot_symbol(const TableEntry& snapshot, StripeId stripe, ReadMode mode,
                            LoadCallback on_symbol);
  void load_table_symbol(StripeKey stripe, ReadMode mode, RestoredSymbol known, LoadCallback on_symbol);
  // Returns the snapshot of the newest restore that has rolled back a version in `stored`, or 0.
  TableId find_restore_source(const TableEntry& table, Bytes stored) const;
  // For a symbol whose versions are unreadable. Returns the snapshot of its table's newest unfinished
  // restore if the symbol is known to have no later version, or else 0.
  TableId find_restore_source_of_corrupt_symbol(StripeKey stripe) const;
  void record_rewrite(StripeKey stripe, Epoch newest_epoch);
  void forget_rewrites();
  bool has_space_to_restore() const;
  void begin_restore_pass();
  void finish_restore_pass();
  void restore_symbol(StripeKey stripe);

  const ServerContext& context_;
  Replica& replica_;
  RoundGate& gate_;
  StoredSymbolReader& reader_;
  RepairQueue& repairs_;
  std::unique_ptr<Timer> restore_timer_;
  RestoreCut restore_;                        // The one that next_stripe_ belongs to.
  std::vector<RestoreCut> restores_of_pass_;  // The later restores that the pass for restore_ copies too.
  std::vector<RestoreCut> copied_restores_;   // Those of finished passes.
  StripeId next_stripe_ = 0;
  size_t restoring_count_ = 0;
  // The newest epoch of each symbol that has gained a version from after an unfinished restore. Complete only
  // for the restores that switched after `untracked_epoch_`.
  absl::btree_map<StripeKey, Epoch> rewritten_epochs_;
  Epoch untracked_epoch_ = context_.get_epoch();
};

}  // namespace batchstore
