// The in-memory metadata of a store: which symbols exist, and a summary of each bucket's tags.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "storage/log_entry.h"

namespace batchstore::storage {

class TableIndex {
 public:
  explicit TableIndex(const CreateTableEntry& definition) : definition_(definition) {}

  const CreateTableEntry& get_definition() const { return definition_; }
  const TableShape& get_shape() const { return definition_.shape; }
  uint64_t get_instance() const { return definition_.instance; }
  uint64_t get_symbol_count() const { return symbol_count_; }
  uint64_t get_bucket(StripeId stripe) const { return stripe / get_shape().bucket_stripes; }
  size_t get_index_in_bucket(StripeId stripe) const { return stripe % get_shape().bucket_stripes; }

  // Returns an all-zero summary for a bucket without symbols.
  const BucketSummary& get_summary(uint64_t bucket) const;
  bool is_present(StripeId stripe) const;
  // Returns the stripes that are present and whose tag is not lost.
  StripeSet get_tagged_stripes(uint64_t bucket) const;
  bool has_tag(StripeId stripe) const;
  std::optional<StripeId> find_next_symbol(StripeId stripe) const;
  // Returns whether `tags` has the current tag of each of the bucket's tagged stripes.
  bool verify_tags(uint64_t bucket, std::span<const uint64_t> tags) const;

  // `old_tag` is ignored unless has_tag(stripe).
  void replace_tag(StripeId stripe, uint64_t old_tag, uint64_t tag);
  // Adds consecutive absent symbols of one bucket.
  void add_symbols(StripeId first_stripe, std::span<const uint64_t> tags);
  void lose_tags(uint64_t bucket);

  // Emits entries from which StoreIndex::apply_entry rebuilds this table.
  void emit_entries(absl::FunctionRef<void(const LogEntry&)> emit_entry) const;
  void restore_bucket(const BucketEntry& entry);

 private:
  CreateTableEntry definition_;
  absl::btree_map<uint64_t, BucketSummary> buckets_;
  absl::btree_map<uint64_t, StripeSet> lost_tags_;  // Only non-empty sets.
  uint64_t symbol_count_ = 0;
};

class StoreIndex {
 public:
  // Fails with DataLoss, and changes nothing, if `entry` is invalid for the tables that exist.
  absl::Status apply_entry(const LogEntry& entry);

  // Returns nullptr if there is no such table. The result is valid until the table is dropped.
  TableIndex* find_table(TableId table);
  const TableIndex* find_table(TableId table) const;
  const std::map<TableId, TableIndex>& get_tables() const { return tables_; }

 private:
  static bool apply_change(const RecordEntry&) { return true; }
  bool apply_change(const CreateTableEntry& entry);
  bool apply_change(const DropTableEntry& entry);
  bool apply_change(const WriteSymbolEntry& entry);
  bool apply_change(const LoseTagsEntry& entry);
  bool apply_change(const BucketEntry& entry);

  std::map<TableId, TableIndex> tables_;
};

}  // namespace batchstore::storage
