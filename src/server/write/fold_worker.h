// Folds stable deltas into the stored symbols, all deltas of one symbol for one token. A replica's new
// image needs neither a read nor a token.
#pragma once

#include "server/read/round_gate.h"
#include "server/state/replica.h"
#include "server/state/symbol_loader.h"

namespace batchstore {

class FoldWorker {
 public:
  FoldWorker(const ServerContext& context, Replica& replica, RoundGate& gate, SymbolLoader& symbols,
             SnapshotSymbols& snapshots, RepairQueue& repairs)
      : context_(context),
        replica_(replica),
        gate_(gate),
        symbols_(symbols),
        snapshots_(snapshots),
        repairs_(repairs),
        batch_timer_(context.environment.runtime.create_timer([this] { write_staged_symbols(); })),
        resume_timer_(context.environment.runtime.create_timer([this] { start_folds(); })) {}

  void start_folds();
  // Returns how many folds should no longer wait for spare tokens.
  size_t count_overdue_folds() const;

 private:
  enum class FoldResult : uint8_t {
    kFinished,
    kStaged,     // The symbol is installed when its batch is durable.
    kPostponed,  // The fold must wait for a repair or for disk space.
  };

  void collect_due_stripes();
  // `slot` is DeltaLedger::kEverySlot if the deltas' bytes will be needed too.
  void prefetch_stripes(std::span<const StripeKey> stripes, uint32_t slot) const;
  void start_fold_group(std::span<const StripeKey> stripes);
  // Returns false, with no effect, if the fold needs the stored symbol.
  bool fold_without_read(const TableEntry& table, StripeKey stripe, Duration horizon);
  bool lacks_space_for_rebuild(const TableEntry& table) const;
  FoldResult fold_symbol(const TableEntry& table, StripeKey stripe, Bytes stored);
  // Stages symbol_, or else installs it.
  FoldResult store_symbol(const TableEntry& table, StripeKey stripe);
  void write_batch_if_complete();
  // First reads the blocks around the batch's slots, one per token.
  void write_staged_symbols();
  void request_neighbor_token();
  // `epoch` is that of the batch's first fold.
  void install_staged_symbol(const StagedSymbol& staged, Epoch epoch);
  void finish_fold(StripeKey stripe, bool has_folded);
  void discard_stable_deltas(const TableEntry& table, StripeKey stripe, Bytes stored);
  // Returns the latest stable time of a delta that may be folded.
  Duration get_fold_horizon(bool has_short_retention) const;
  bool is_replicated() const { return context_.environment.layout->get_parameters().is_replicated; }
  double get_retained_fraction() const;
  // Returns whether writes wait for folds, or soon will, for lack of memory or disk space.
  bool is_urgent() const;
  Duration get_short_retention() const;
  void start_fold(StripeKey stripe);
  // Returns how much longer than the retention a stripe waits for its fold.
  Duration get_congestion_delay() const;

  const ServerContext& context_;
  Replica& replica_;
  RoundGate& gate_;
  SymbolLoader& symbols_;
  SnapshotSymbols& snapshots_;
  RepairQueue& repairs_;
  // Popped from the ledger, in decreasing order. Folds of neighbors share index pages and device writes.
  std::vector<StripeKey> due_stripes_;
  Duration due_time_{};               // When due_stripes_ was filled.
  bool has_short_retention_ = false;  // For those stripes.
  size_t active_count_ = 0;
  // The token for the next read of a neighboring block. No fold starts while it is requested.
  enum class NeighborToken : uint8_t { kNone, kRequested, kHeld } neighbor_token_ = NeighborToken::kNone;
  Buffer symbol_;
  // These describe the store's open batch.
  std::vector<StripeKey> staged_stripes_;
  size_t staged_bytes_ = 0;
  Epoch staged_epoch_ = 0;
  std::unique_ptr<Timer> batch_timer_;
  std::unique_ptr<Timer> resume_timer_;
};

}  // namespace batchstore
