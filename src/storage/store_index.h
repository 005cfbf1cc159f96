// The in-memory metadata of a store, as a pure function of its log entries.
#pragma once

#include <map>

#include "storage/table_index.h"

namespace batchstore::storage {

class StoreIndex {
 public:
  // Fails with FailedPrecondition, and changes nothing, if `entry` is invalid for the tables that exist.
  absl::Status apply_entry(const LogEntry& entry);
  // Returns the equivalent of an entry of format version 1, or nullopt if apply_entry takes `entry` as it is.
  std::optional<LogEntry> upgrade_entry(const LogEntry& entry) const;

  // Returns nullptr if there is no such table. The result is valid until the table is dropped.
  TableIndex* find_table(TableId table);
  const TableIndex* find_table(TableId table) const;
  // Returns the id of the table's extension if that stores `stripe`, or else `table`.
  TableId resolve_stripe(TableId table, StripeId stripe) const;
  // Returns the shape of the extension that the table should get before `stripe` is written, if any.
  std::optional<TableShape> plan_extension(TableId table, StripeId stripe) const;
  const std::map<TableId, TableIndex>& get_tables() const { return tables_; }
  // Returns the size of all symbols' slots.
  uint64_t count_slot_bytes() const;
  SlotMapSize get_slot_map_size() const { return slot_map_size_; }

 private:
  static bool apply_change(const RecordEntry&) { return true; }
  static bool apply_change(const RequireCheckpointEntry&) { return true; }
  static bool apply_change(const DeferredWriteEntry&) { return true; }
  static bool apply_change(const WriteSymbolEntryV1&) { return false; }
  static bool apply_change(const BucketEntryV1&) { return false; }
  bool apply_change(const CreateTableEntry& entry);
  bool apply_change(const CreateExtensionEntry& entry) { return apply_change(entry.definition); }
  bool apply_change(const DropTableEntry& entry);
  template <typename TableEntry>
  bool apply_change(const TableEntry& entry) {
    TableIndex* table = find_table(entry.table);
    if (table == nullptr) return false;
    const SlotMapSize old_size = table->get_slot_map_size();
    const bool is_applied = table->apply_entry(entry);
    replace_slot_map_size(old_size, table->get_slot_map_size());
    return is_applied;
  }
  void replace_slot_map_size(SlotMapSize old_size, SlotMapSize new_size) {
    slot_map_size_.symbol_count += new_size.symbol_count - old_size.symbol_count;
    slot_map_size_.bucket_count += new_size.bucket_count - old_size.bucket_count;
  }

  std::map<TableId, TableIndex> tables_;
  SlotMapSize slot_map_size_;  // Of all tables.
};

}  // namespace batchstore::storage
