// Writes symbols to unused slots before the log names those, so that the log needs no copy of the symbols.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "storage/slot_arena.h"
#include "storage/symbol_writer.h"

namespace batchstore::storage {

class StagedWrites {
 public:
  StagedWrites(const StoreParts& store, SymbolWriter& writer);

  // These implement the SymbolStore methods of the same names. `table` is the resolved one of `table_id`.
  bool stage_symbol(TableId table_id, const TableIndex& table, StripeId stripe, uint64_t tag, Bytes symbol);
  bool start_neighbor_read();
  void write_staged_symbols(StagedSymbolCallback on_symbol);
  bool write_symbol(TableId table_id, const TableIndex& table, StripeId stripe, uint64_t tag, Bytes symbol,
                    Bytes record);

  // Marks the stripe's staged symbols as outdated.
  void record_write(TableId table_id, StripeId stripe);
  uint64_t get_buffered_bytes() const { return buffered_bytes_; }

 private:
  static constexpr size_t kPrefetchCount = 16;

  struct Symbol {
    TableId table_id = 0;
    TableId resolved_id = 0;
    uint64_t instance = 0;
    StripeId stripe = 0;
    uint64_t tag = 0;
    Bytes content;  // Of the slot.
    StagedSlot slot;
    std::optional<MappedSlot> replaced;
  };
  struct Batch {
    SlotArena arena;
    std::vector<SymbolFiles::Extent> extents;
    std::vector<Symbol> symbols;
    absl::flat_hash_set<std::pair<TableId, StripeId>> written_stripes;  // By logged writes.
    // Of start_neighbor_read. The extents before that index need no further check.
    absl::btree_set<FileLocation> checked_blocks;
    size_t first_unchecked_index = 0;
    uint64_t memory_bytes = 0;
    Duration deadline{};
    StagedSymbolCallback on_symbol;
    bool may_use_reserve = true;  // The batch takes no more space than logged writes would.
    bool is_durable = false;      // Belongs to the job until that has finished.
  };

  // Returns nullptr if the table has been dropped.
  const TableIndex* find_table(const Symbol& symbol) const;
  // Lets the cache misses of the first kPrefetchCount of `symbols` overlap.
  void prefetch_writes(std::span<const Symbol> symbols) const;
  void deliver_next_batch(bool is_durable);
  void finish_oldest_batch();

  const StoreParts store_;
  SymbolWriter& writer_;
  // Oldest first. The last one takes new symbols, and the others are being written.
  std::deque<std::shared_ptr<Batch>> batches_{std::make_shared<Batch>()};
  size_t delivered_count_ = 0;          // Of batches_: those that have timed out.
  Symbol* delivered_symbol_ = nullptr;  // The one that on_symbol is receiving.
  uint64_t buffered_bytes_ = 0;
  std::unique_ptr<Timer> timeout_timer_;
};

}  // namespace batchstore::storage
