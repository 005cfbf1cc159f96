// The in-memory metadata of one table: which symbols exist, where they are, and each bucket's summary.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "storage/bucket_map.h"
#include "storage/slot_format.h"

namespace batchstore::storage {

// Copying takes time for every 32 to 64 buckets. The copy may be read on another thread.
class TableIndex {
 public:
  explicit TableIndex(const CreateTableEntry& definition) : definition_(definition) {}

  const CreateTableEntry& get_definition() const { return definition_; }
  const TableShape& get_shape() const { return definition_.shape; }
  uint64_t get_instance() const { return definition_.instance; }
  uint64_t get_symbol_count() const { return symbol_count_; }
  SlotMapSize get_slot_map_size() const { return slot_map_size_; }
  uint64_t get_cloned_bytes() const { return buckets_.get_cloned_bytes(); }
  uint64_t get_bucket(StripeId stripe) const { return stripe / get_shape().bucket_stripes; }
  size_t get_index_in_bucket(StripeId stripe) const { return stripe % get_shape().bucket_stripes; }

  // Returns the summary of an empty dense bucket if nothing was written to `bucket`.
  const BucketSummary& get_summary(uint64_t bucket) const;
  bool is_present(StripeId stripe) const;
  StripeSet get_lost_tags(uint64_t bucket) const;
  // Returns the stripes that have an entry in the index page: they are present, not mapped, and their tag is
  // not lost.
  StripeSet get_tagged_stripes(uint64_t bucket) const {
    const BucketSummary& summary = get_summary(bucket);
    return summary.present.expand_set() - summary.slot_map.get_stripes() - get_lost_tags(bucket);
  }
  std::vector<StripeId> list_lost_symbols() const;
  // Returns whether the stripe is one of get_tagged_stripes.
  bool has_tag(StripeId stripe) const;
  std::optional<MappedSlot> find_mapped_slot(StripeId stripe) const;
  // Starts to load what find_mapped_slot needs into the CPU's cache. Returns whether the stripe is mapped.
  bool prefetch_mapped_slot(StripeId stripe) const;
  // The last argument is whether the stripe's bucket is packed.
  void visit_mapped_symbols(absl::FunctionRef<void(StripeId, const MappedSlot&, bool)> visit_symbol) const;
  std::optional<StripeId> find_next_symbol(StripeId stripe) const;
  // Returns the segments that hold symbols.
  absl::btree_set<InstanceKey> list_segments() const;

  FileLocation locate_page(uint64_t bucket) const;
  size_t get_page_bytes(uint64_t bucket) const;
  // `entry` is ignored in a dense bucket.
  FileLocation locate_slot(StripeId stripe, const IndexEntry& entry) const;
  // Returns the offset of `size` unused bytes in the packed space. The entry that names it allocates them.
  uint64_t find_packed_space(size_t size) const;

  // These take the get_page_bytes bytes of a bucket's index page.
  bool verify_page(uint64_t bucket, Bytes page) const;
  // Passes each tagged stripe's index in the bucket, and its entry.
  void visit_page(uint64_t bucket, Bytes page,
                  absl::FunctionRef<void(size_t, const IndexEntry&)> visit_entry) const;
  // Requires has_tag(stripe) and a verified page.
  IndexEntry find_entry(StripeId stripe, Bytes page) const;

  // Returns an address without entries, which starts with the symbol that `entry` describes.
  SlotAddress locate_run(StripeId stripe, const IndexEntry& entry) const;
  // These return what an applied entry writes to the symbol files.
  SlotAddress make_slot_address(const WriteSymbolEntry& entry) const;
  SlotAddress make_slot_address(const MapSymbolEntry& entry) const;
  MovedPage make_moved_page(const MovePageEntry& entry) const;

  // These return false, and change nothing, if `entry` is invalid for this table.
  bool apply_entry(const WriteSymbolEntry& entry);
  bool apply_entry(const MapSymbolEntry& entry);
  bool apply_entry(const LoseTagsEntry& entry);
  bool apply_entry(const LoseSymbolEntry& entry);
  bool apply_entry(const MovePageEntry& entry);
  bool apply_entry(const BucketEntry& entry);
  bool apply_entry(const SlotMapEntry& entry);
  bool apply_entry(const PackedSizeEntry& entry);
  // Adds consecutive absent symbols of one dense bucket.
  void add_imported_symbols(StripeId first_stripe, std::span<const uint64_t> tags, bool are_originals);

  // Emits entries from which StoreIndex::apply_entry rebuilds this table.
  void emit_entries(absl::FunctionRef<void(const LogEntry&)> emit_entry) const;

 private:
  const MappedSlot* find_slot_map_entry(StripeId stripe) const;
  // Removes a stripe that is not mapped from its index page or from the lost tags, or else makes it present.
  void clear_page_entry(BucketSummary& summary, StripeId stripe, const IndexEntry& old_entry);

  CreateTableEntry definition_;
  BucketMap buckets_;
  absl::btree_map<uint64_t, StripeSet> lost_tags_;  // Only non-empty sets.
  uint64_t symbol_count_ = 0;
  SlotMapSize slot_map_size_;
  uint64_t packed_bytes_ = 0;  // The end of the last allocation in the packed space.
};

}  // namespace batchstore::storage
