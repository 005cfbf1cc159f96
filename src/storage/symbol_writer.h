// Turns changes into log entries and buffered slots, allocates their space, and keeps the caches current.
#pragma once

#include "storage/checkpointer.h"
#include "storage/index_pages.h"
#include "storage/slot_allocator.h"
#include "storage/space_monitor.h"

namespace batchstore::storage {

// The slot that was allocated for a staged symbol.
struct StagedSlot {
  SlotNumber number = 0;
  bool is_durable = false;  // It has the symbol.
  bool is_taken = false;    // By the write of that symbol.
};

class SymbolWriter {
 public:
  SymbolWriter(StoreIndex& index, WriteAheadLog& log, WriteBuffer& buffer, IndexPages& pages,
               ClockCache& cache, Checkpointer& checkpointer, SpaceMonitor& space,
               const StoreOptions& options);

  // Applies `entry` to the index and appends it to the log.
  void commit_entry(const LogEntry& entry);
  void create_table(const CreateTableEntry& entry);
  void set_hints(const TableShape& shape);
  void drop_table(TableId table);

  // These implement the SymbolStore methods of the same names.
  void lose_tags(TableId table, uint64_t bucket);
  bool write_symbol(const TableIndex& table, StripeId stripe, uint64_t tag, Bytes symbol, Bytes record,
                    StagedSlot* staged_slot = nullptr);
  void import_symbols(TableIndex& table, StripeId first_stripe, std::span<const uint64_t> tags,
                      Bytes symbols);

  // Returns nullopt if the stripe must be written in place.
  std::optional<SlotNumber> allocate_staged_slot(const TableIndex& table, StripeId stripe);
  bool has_spare_space() const { return space_.has_spare_space(); }
  // A hint that a write follows, which may vacate `old_slot`.
  void prefetch_write(TableId table, StripeId stripe, SlotNumber old_slot) const;
  // Call after writes that have taken staged slots.
  void record_change() { checkpointer_.record_change(); }
  void release_slot(TableId table, SlotNumber slot) { allocators_.at(table).release_slot(slot); }

 private:
  struct TablePolicy {
    bool is_dense = false;
    bool is_write_once = false;
    // This process created the table. Otherwise an absent symbol's slot may hold an image that a crash or a
    // restored copy has removed from the index.
    bool writes_originals = false;
  };

  // Returns whether a stripe that has no slot would get the dense one.
  bool needs_dense_slot(const TableIndex& table, StripeId stripe);
  // Returns whether the stripe's next write maps it.
  bool should_map_symbol(const TableIndex& table, StripeId stripe);
  // If `is_required`, the table grows even if the disk has no spare space, and the result is not nullopt.
  std::optional<SlotNumber> allocate_slot(const TableIndex& table, bool is_required);
  // These complete `entry`, and commit it. `page` is empty unless the stripe has an entry in it.
  void write_mapped_symbol(const TableIndex& table, MapSymbolEntry entry, Bytes page,
                           StagedSlot* staged_slot);
  bool write_paged_symbol(const TableIndex& table, WriteSymbolEntry entry, Bytes page);
  // Returns the bucket's index page, or nullopt if it is unreadable. If it is damaged, declares its tags lost
  // and returns no bytes.
  std::optional<Bytes> load_page_or_lose_tags(const TableIndex& table, uint64_t bucket);
  // Returns the entry, without its tag, for a stripe that has none, or nullopt if grow_page fails.
  std::optional<IndexEntry> allocate_entry(const TableIndex& table, StripeId stripe);
  // Returns false, with no effect, if the page is unreadable.
  bool grow_page(const TableIndex& table, uint64_t bucket);
  void import_absent_symbols(TableIndex& table, StripeId first_stripe, std::span<const uint64_t> tags,
                             Bytes symbols);

  StoreIndex& index_;
  WriteAheadLog& log_;
  WriteBuffer& buffer_;
  IndexPages& pages_;
  ClockCache& cache_;
  Checkpointer& checkpointer_;
  SpaceMonitor& space_;
  const uint64_t slot_map_bytes_;
  // A table may have one unused slot per mapped symbol, and this much more for slots that await a checkpoint.
  const uint64_t min_unused_bytes_;
  absl::flat_hash_map<TableId, TablePolicy> policies_;
  absl::flat_hash_map<TableId, SlotAllocator> allocators_;
};

}  // namespace batchstore::storage
