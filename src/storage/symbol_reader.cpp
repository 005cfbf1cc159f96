#include "storage/symbol_reader.h"

#include "common/check.h"

namespace batchstore::storage {

Bytes SymbolReader::find_cached_symbol(TableId table_id, StripeId stripe, ReadMode mode) {
  return mode == ReadMode::kCached ? cache_.find_value(table_id, stripe, true) : Bytes();
}

void SymbolReader::read_symbol(TableId table_id, StripeId stripe, ReadMode mode, SymbolCallback on_symbol) {
  start_read({table_id, stripe, mode, mode == ReadMode::kCached, std::move(on_symbol)});
}

void SymbolReader::restart_read(SymbolRead read) {
  start_read({read.table, read.stripe, read.mode, false, std::move(read.on_symbol)});
}

void SymbolReader::start_read(SymbolRead read) {
  if (const Bytes symbol = find_cached_symbol(read.table, read.stripe, read.mode); !symbol.empty()) {
    return read.on_symbol(SymbolState::kPresent, symbol);
  }
  const TableIndex* table = index_.find_table(read.table);
  if (table == nullptr) return read.on_symbol(SymbolState::kCorrupt, {});
  const uint64_t bucket = table->get_bucket(read.stripe);
  const size_t index = table->get_index_in_bucket(read.stripe);
  const BucketSummary& summary = table->get_summary(bucket);
  if (!summary.present.contains(index)) return read.on_symbol(SymbolState::kAbsent, {});
  if (read.mode == ReadMode::kCached && summary.originals.contains(index))
    return read_slot(*table, std::move(read));
  read.mapped = table->find_mapped_slot(read.stripe);
  if (read.mapped) {
    read.entry = {.tag = read.mapped->tag};
    return read_slot(*table, std::move(read));
  }
  if (!table->has_tag(read.stripe)) return report_corruption(read);
  // A scan of the bucket's symbols reads its page from the device once.
  const bool bypasses_caches =
      read.mode == ReadMode::kFromDevice && table->get_tagged_stripes(bucket).find_next(0) == index;
  if (const std::optional<Bytes> page =
          bypasses_caches ? std::nullopt : pages_.try_load_page(*table, bucket)) {
    return continue_with_page(*table, std::move(read), *page);
  }
  pages_.read_page(*table, bucket, bypasses_caches ? PageCache::kBypass : PageCache::kUse,
                   [this, table, read = std::move(read)](std::optional<Bytes> page) mutable {
                     page && table->has_tag(read.stripe) ? continue_with_page(*table, std::move(read), *page)
                                                         : restart_read(std::move(read));
                   });
}

void SymbolReader::continue_with_page(const TableIndex& table, SymbolRead read, Bytes page) {
  if (page.empty()) return report_corruption(read);
  read.entry = table.find_entry(read.stripe, page);
  read_slot(table, std::move(read));
}

auto SymbolReader::make_slot_callback(const TableIndex& table, SymbolRead read) {
  return [this, &table, read = std::move(read)](std::optional<Bytes> slot) mutable {
    if (!slot || table.find_mapped_slot(read.stripe) != read.mapped ||
        !buffer_.find_slot(table.get_definition(), read.stripe, read.mapped).empty()) {
      return restart_read(std::move(read));
    }
    deliver_slot(table, read, *slot);
  };
}

void SymbolReader::read_slot(const TableIndex& table, SymbolRead read) {
  if (read.mode == ReadMode::kBeforeWrite) {
    const Bytes symbol = cache_.find_value(read.table, read.stripe, false);
    if (!symbol.empty()) return read.on_symbol(SymbolState::kPresent, symbol);
  }
  const FileLocation location = read.mapped
                                    ? locate_mapped_slot(table.get_definition(), read.mapped->slot)
                                    : table.locate_slot(read.stripe, read.entry.value_or(IndexEntry{}));
  if (const Bytes slot = buffer_.find_slot(table.get_definition(), read.stripe, read.mapped); !slot.empty()) {
    return deliver_slot(table, read, slot);
  }
  const BackgroundReads::Range range{table, table.get_bucket(read.stripe), location,
                                     get_slot_bytes(table.get_shape())};
  const PageCache page_cache = read.mode == ReadMode::kFromDevice ? PageCache::kBypass : PageCache::kUse;
  std::shared_ptr<File> file = symbol_files_.find_current_file(range.location, range.size);
  if (file != nullptr && page_cache == PageCache::kUse) {
    if (read.uses_router && !router_.choose_page_cache() && files_.supports_direct_reads(*file)) {
      return reads_.read_directly(range, std::move(file), make_slot_callback(table, std::move(read)));
    }
    if (slot_.size() < range.size) slot_.resize(range.size);
    const MutableBytes slot = MutableBytes(slot_).first(range.size);
    const bool is_hit = file->try_read(range.location.offset, slot);
    if (read.uses_router) router_.record_page_cache_read(range.location, is_hit);
    if (is_hit) return deliver_slot(table, read, slot);
  }
  reads_.read_on_thread(range, page_cache, make_slot_callback(table, std::move(read)));
}

void SymbolReader::deliver_slot(const TableIndex& table, SymbolRead& read, Bytes slot) {
  const bool is_original = !read.entry || table.get_summary(table.get_bucket(read.stripe))
                                              .originals.contains(table.get_index_in_bucket(read.stripe));
  const std::optional<uint64_t> tag = verify_slot({table.get_instance(), read.stripe, is_original}, slot);
  if (!tag) return report_corruption(read);
  if (read.entry && *tag != read.entry->tag) {
    BATCHSTORE_PROBE("storage.stale_slot");
    return report_corruption(read);
  }
  const Bytes symbol = slot.subspan(sizeof(SlotHeader));
  if (read.mode == ReadMode::kCached) cache_.insert_value(read.table, read.stripe, symbol);
  read.on_symbol(SymbolState::kPresent, symbol);
}

void SymbolReader::report_corruption(SymbolRead& read) {
  BATCHSTORE_PROBE("storage.corrupt_symbol");
  cache_.erase_value(read.table, read.stripe);
  read.on_symbol(SymbolState::kCorrupt, {});
}

void SymbolReader::read_bucket_tags(TableId table_id, uint64_t bucket, TagsCallback on_tags) {
  const TableIndex* table = index_.find_table(table_id);
  if (table == nullptr || !table->get_lost_tags(bucket).empty()) return on_tags({});
  if (table->get_tagged_stripes(bucket).empty()) return deliver_tags(*table, bucket, {}, on_tags);
  if (const std::optional<Bytes> page = pages_.try_load_page(*table, bucket))
    return deliver_tags(*table, bucket, *page, on_tags);
  pages_.read_page(
      *table, bucket, PageCache::kUse,
      [this, table, table_id, bucket, on_tags = std::move(on_tags)](std::optional<Bytes> page) mutable {
        page && table->get_lost_tags(bucket).empty() ? deliver_tags(*table, bucket, *page, on_tags)
                                                     : read_bucket_tags(table_id, bucket, std::move(on_tags));
      });
}

void SymbolReader::deliver_tags(const TableIndex& table, uint64_t bucket, Bytes page, TagsCallback& on_tags) {
  if (page.empty() && !table.get_tagged_stripes(bucket).empty()) return on_tags({});
  tags_.assign(table.get_shape().bucket_stripes, 0);
  table.visit_page(bucket, page, [&](size_t index, const IndexEntry& entry) { tags_[index] = entry.tag; });
  const StripeId first_stripe = bucket * table.get_shape().bucket_stripes;
  for (const size_t index : table.get_summary(bucket).slot_map.get_stripes())
    tags_[index] = table.find_mapped_slot(first_stripe + index).value_or(MappedSlot{}).tag;
  on_tags(tags_);
}

}  // namespace batchstore::storage
