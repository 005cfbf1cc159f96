// One pool's tables in one catalog generation, with their placements.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>

#include "placement/placement.h"
#include "protocol/metadata_messages.h"
#include "protocol/read_messages.h"

namespace batchstore {

struct StripeKey {
  TableId table = 0;
  StripeId stripe = 0;
  auto operator<=>(const StripeKey&) const = default;
  BATCHSTORE_FIELDS(table, stripe)
};

inline StripeKey get_stripe_key(const RowKey& row) { return {row.table, row.stripe}; }

struct TableEntry {
  TableSpec spec;
  Placement placement;
  size_t record_bytes = 0;
  size_t symbol_bytes = 0;
};

class TableDirectory {
 public:
  TableDirectory(std::shared_ptr<const Layout> layout, uint32_t pool)
      : layout_(std::move(layout)), pool_(pool) {}
  TableDirectory(const TableDirectory&) = delete;
  TableDirectory& operator=(const TableDirectory&) = delete;

  // Invalidates all entries unless the generation is unchanged.
  void set_catalog(const Catalog& catalog);
  uint32_t get_pool() const { return pool_; }
  // Unlike the entries, it has the tables of all pools.
  const Catalog& get_catalog() const { return catalog_; }
  const absl::btree_map<TableId, TableEntry>& get_entries() const { return entries_; }

  const TableEntry* find_table(TableId table) const;
  // Like find_table, but skips unfinished imports and snapshots.
  const TableEntry* find_visible_table(TableId table) const;
  // For a table that is not visible: kUnknownTable if it is gone, kRetry if it may still appear.
  ReplyCode get_missing_table_code(TableId table) const;

  // Returns an empty set unless `row` is a valid row of a visible table.
  PositionSet get_holders(const RowKey& row) const;
  // Returns 0 if the table is unknown.
  RowClass get_row_class(const RowKey& row) const;

 private:
  std::shared_ptr<const Layout> layout_;
  uint32_t pool_;
  Catalog catalog_;
  absl::btree_map<TableId, TableEntry> entries_;
  // A write looks up its table many times, and a node of entries_ holds only a few.
  absl::flat_hash_map<TableId, const TableEntry*> entries_by_id_;
};

}  // namespace batchstore
