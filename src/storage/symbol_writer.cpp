#include "storage/symbol_writer.h"

#include "common/check.h"

namespace batchstore::storage {

SymbolWriter::SymbolWriter(StoreIndex& index, WriteAheadLog& log, WriteBuffer& buffer, IndexPages& pages,
                           ClockCache& cache, Checkpointer& checkpointer, SpaceMonitor& space,
                           const StoreOptions& options)
    : index_(index),
      log_(log),
      buffer_(buffer),
      pages_(pages),
      cache_(cache),
      checkpointer_(checkpointer),
      space_(space),
      slot_map_bytes_(options.slot_map_bytes),
      min_unused_bytes_(2 * options.checkpoint_log_bytes) {
  for (const auto& [id, table] : index_.get_tables()) allocators_.try_emplace(id, table);
  checkpointer_.on_checkpoint_start = [this] {
    for (auto& [id, allocator] : allocators_) allocator.begin_checkpoint();
  };
  checkpointer_.on_checkpoint_end = [this] {
    for (auto& [id, allocator] : allocators_) allocator.finish_checkpoint();
  };
  buffer_.on_import_discarded = [this](const SlotRun& run) {
    BATCHSTORE_PROBE("storage.import_discarded");
    const TableIndex* table = index_.find_table(run.table.shape.id);
    if (table != nullptr && table->get_instance() == run.table.instance)
      lose_tags(run.table.shape.id, run.get_bucket_key().second);
  };
}

void SymbolWriter::commit_entry(const LogEntry& entry) {
  BATCHSTORE_CHECK(index_.apply_entry(entry).ok());
  log_.append_entry(entry);
  checkpointer_.record_change();
}

void SymbolWriter::create_table(const CreateTableEntry& entry) {
  const TableId id = entry.shape.id;
  commit_entry(id < kExtensionFlag ? LogEntry(entry) : CreateExtensionEntry{entry});
  policies_[id].writes_originals = true;
  // A running checkpoint lacks the table, so it must not free any of its slots.
  SlotAllocator& allocator = allocators_.try_emplace(id, *index_.find_table(id)).first->second;
  if (checkpointer_.is_running()) allocator.begin_checkpoint();
}

void SymbolWriter::set_hints(const TableShape& shape) {
  policies_[shape.id].is_dense = shape.is_dense;
  policies_[shape.id].is_write_once = shape.is_write_once;
}

void SymbolWriter::drop_table(TableId table) {
  commit_entry(DropTableEntry{table});
  for (const TableId id : {table, table | kExtensionFlag}) {
    policies_.erase(id);
    allocators_.erase(id);
    pages_.erase_table(id);
    cache_.erase_table(id);
  }
}

bool SymbolWriter::write_symbol(const TableIndex& table, StripeId stripe, uint64_t tag, Bytes symbol,
                                Bytes record, StagedSlot* staged_slot) {
  const TableId id = table.get_shape().id;
  const std::optional<Bytes> page =
      table.has_tag(stripe) ? load_page_or_lose_tags(table, table.get_bucket(stripe)) : Bytes();
  if (!page) return false;
  const uint64_t cloned_bytes = table.get_cloned_bytes();
  if (should_map_symbol(table, stripe)) {
    write_mapped_symbol(table,
                        {.table = id, .stripe = stripe, .mapped = {tag}, .symbol = symbol, .record = record},
                        *page, staged_slot);
  } else if (!write_paged_symbol(
                 table,
                 {.table = id, .stripe = stripe, .index_entry = {tag}, .symbol = symbol, .record = record},
                 *page)) {
    return false;
  }
  checkpointer_.count_cloned_bytes(table.get_cloned_bytes() - cloned_bytes);
  cache_.replace_value(id, stripe, symbol);
  return true;
}

bool SymbolWriter::write_paged_symbol(const TableIndex& table, WriteSymbolEntry entry, Bytes page) {
  const std::optional<IndexEntry> old_entry =
      page.empty() ? allocate_entry(table, entry.stripe) : table.find_entry(entry.stripe, page);
  if (!old_entry) return false;
  if (page.empty()) space_.count_accepted_bytes(get_slot_bytes(table.get_shape()));
  entry.old_tag = old_entry->tag;
  entry.index_entry = {entry.index_entry.tag, old_entry->slot_offset, old_entry->page_index};
  entry.is_original = page.empty() && policies_[entry.table].writes_originals &&
                      !table.is_present(entry.stripe) &&
                      !table.get_summary(table.get_bucket(entry.stripe)).is_packed();
  commit_entry(entry);
  const SlotAddress address = table.make_slot_address(entry);
  pages_.update_entries(address, address.entries.size());
  buffer_.add_logged_slot(address, {entry.index_entry.tag, entry.symbol, entry.is_original});
  return true;
}

void SymbolWriter::write_mapped_symbol(const TableIndex& table, MapSymbolEntry entry, Bytes page,
                                       StagedSlot* staged_slot) {
  std::optional<SlotNumber> old_slot;
  if (const std::optional<MappedSlot> mapped = table.find_mapped_slot(entry.stripe)) {
    old_slot = mapped->slot;
  } else if (!page.empty()) {
    old_slot = entry.stripe;
    entry.old_tag = table.find_entry(entry.stripe, page).tag;
  }
  entry.is_packed = !old_slot;
  if (staged_slot != nullptr && (staged_slot->is_durable || !old_slot)) {
    staged_slot->is_taken = true;
    if (old_slot) release_slot(entry.table, *old_slot);
    entry.mapped.slot = staged_slot->number;
  } else {
    entry.mapped.slot = old_slot ? *old_slot : allocate_slot(table, true).value();
  }
  if (staged_slot != nullptr && staged_slot->is_durable) {
    BATCHSTORE_PROBE("storage.staged_symbol_installed");
    entry.symbol = {};
    BATCHSTORE_CHECK(index_.apply_entry(entry).ok());
    return log_.append_entry(entry);
  }
  commit_entry(entry);
  buffer_.add_logged_slot(table.make_slot_address(entry), {entry.mapped.tag, entry.symbol});
}

void SymbolWriter::prefetch_write(TableId table, StripeId stripe, SlotNumber old_slot) const {
  cache_.prefetch_value(table, stripe);
  if (const auto found = allocators_.find(table); found != allocators_.end())
    found->second.prefetch_chunk(old_slot);
}

bool SymbolWriter::needs_dense_slot(const TableIndex& table, StripeId stripe) {
  const BucketSummary& summary = table.get_summary(table.get_bucket(stripe));
  return !summary.is_packed() && (!summary.present.empty() || (policies_[table.get_shape().id].is_dense &&
                                                               stripe < table.get_shape().stripe_count));
}

bool SymbolWriter::should_map_symbol(const TableIndex& table, StripeId stripe) {
  const BucketSummary& summary = table.get_summary(table.get_bucket(stripe));
  if (summary.slot_map.find_slot(table.get_index_in_bucket(stripe)) != nullptr) return true;
  if (index_.get_slot_map_size().get_memory_bytes() + sizeof(MappedSlot) > slot_map_bytes_ ||
      policies_[table.get_shape().id & ~kExtensionFlag].is_write_once) {
    return false;
  }
  // A packed slot could not be reused, and a dense one should get its original.
  return table.has_tag(stripe) ? !summary.is_packed() : !needs_dense_slot(table, stripe);
}

std::optional<SlotNumber> SymbolWriter::allocate_staged_slot(const TableIndex& table, StripeId stripe) {
  return should_map_symbol(table, stripe) ? allocate_slot(table, !table.is_present(stripe)) : std::nullopt;
}

std::optional<SlotNumber> SymbolWriter::allocate_slot(const TableIndex& table, bool is_required) {
  SlotAllocator& allocator = allocators_.at(table.get_shape().id);
  const uint64_t slot_bytes = get_slot_bytes(table.get_shape());
  const bool may_grow =
      space_.has_spare_space() && allocator.get_unused_count() * slot_bytes <
                                      table.get_slot_map_size().symbol_count * slot_bytes + min_unused_bytes_;
  if (const std::optional<SlotNumber> slot = allocator.allocate_free_slot(may_grow)) {
    BATCHSTORE_PROBE("storage.slot_reused");
    return slot;
  }
  if (!may_grow && !is_required) return std::nullopt;
  space_.count_accepted_bytes(slot_bytes);
  return allocator.allocate_new_slot();
}

void SymbolWriter::lose_tags(TableId table, uint64_t bucket) {
  BATCHSTORE_PROBE("storage.lost_tags");
  commit_entry(LoseTagsEntry{table, bucket});
  pages_.erase_page(table, bucket);
}

std::optional<Bytes> SymbolWriter::load_page_or_lose_tags(const TableIndex& table, uint64_t bucket) {
  const std::optional<Bytes> page = pages_.load_page(table, bucket);
  if (page && page->empty()) lose_tags(table.get_shape().id, bucket);
  return page;
}

std::optional<IndexEntry> SymbolWriter::allocate_entry(const TableIndex& table, StripeId stripe) {
  const uint64_t bucket = table.get_bucket(stripe);
  const BucketSummary& summary = table.get_summary(bucket);
  if (needs_dense_slot(table, stripe)) {
    return IndexEntry{.page_index = static_cast<uint8_t>(table.get_index_in_bucket(stripe))};
  }
  if (table.get_tagged_stripes(bucket).size() == summary.page_capacity && !grow_page(table, bucket))
    return std::nullopt;
  return IndexEntry{.slot_offset = table.find_packed_space(get_slot_bytes(table.get_shape())),
                    .page_index = static_cast<uint8_t>(table.get_tagged_stripes(bucket).size())};
}

// The old page's space is not reused. Since the capacity doubles, all old pages take less than the current
// one.
bool SymbolWriter::grow_page(const TableIndex& table, uint64_t bucket) {
  const std::optional<Bytes> old_page =
      table.get_tagged_stripes(bucket).empty() ? Bytes() : load_page_or_lose_tags(table, bucket);
  if (!old_page) return false;
  Buffer page(old_page->begin(), old_page->end());
  page.resize(
      std::clamp(2 * page.size(), kPackedEntryBytes, table.get_shape().bucket_stripes * kPackedEntryBytes));
  const MovePageEntry entry{table.get_shape().id, bucket, table.find_packed_space(page.size()), page};
  commit_entry(entry);
  MovedPage moved = table.make_moved_page(entry);
  pages_.replace_page(entry.table, moved);
  buffer_.add_moved_page(std::move(moved));
  return true;
}

void SymbolWriter::import_symbols(TableIndex& table, StripeId first_stripe, std::span<const uint64_t> tags,
                                  Bytes symbols) {
  const TableShape& shape = table.get_shape();
  const size_t first_index = table.get_index_in_bucket(first_stripe);
  BATCHSTORE_CHECK(first_index + tags.size() <= shape.bucket_stripes &&
                   first_stripe + tags.size() <= kMaxStripeCount);
  BATCHSTORE_CHECK(symbols.size() == tags.size() * shape.symbol_bytes);
  const bool is_packed = table.get_summary(table.get_bucket(first_stripe)).is_packed();
  const StripeSet present = table.get_summary(table.get_bucket(first_stripe)).present.expand_set();
  for (size_t start = 0; start < tags.size();) {
    const size_t unlogged_count =
        is_packed ? 0 : std::min(present.find_next(first_index + start) - first_index, tags.size()) - start;
    const size_t count = std::max<size_t>(unlogged_count, 1);
    const Bytes run_symbols = symbols.subspan(start * shape.symbol_bytes, count * shape.symbol_bytes);
    if (unlogged_count == 0) {
      // The table is not published yet, and its lost tags fail the import on this server.
      while (!write_symbol(table, first_stripe + start, tags[start], run_symbols, {}))
        lose_tags(shape.id, table.get_bucket(first_stripe));
    } else {
      import_absent_symbols(table, first_stripe + start, tags.subspan(start, count), run_symbols);
    }
    start += count;
  }
}

void SymbolWriter::import_absent_symbols(TableIndex& table, StripeId first_stripe,
                                         std::span<const uint64_t> tags, Bytes symbols) {
  const bool are_originals = policies_[table.get_shape().id].writes_originals;
  const IndexEntry first_entry{.page_index = static_cast<uint8_t>(table.get_index_in_bucket(first_stripe))};
  space_.count_accepted_bytes(tags.size() * get_slot_bytes(table.get_shape()));
  table.add_imported_symbols(first_stripe, tags, are_originals);
  pages_.update_entries(
      buffer_.add_imported_slots(table.locate_run(first_stripe, first_entry), are_originals, tags, symbols),
      tags.size_bytes());
  checkpointer_.count_imported_bytes(symbols.size());
}

}  // namespace batchstore::storage
