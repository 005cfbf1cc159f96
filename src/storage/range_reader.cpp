#include "storage/range_reader.h"

#include "common/check.h"

namespace batchstore::storage {

void RangeReader::read_range(const TableIndex& table, StripeId first, StripeId end,
                             SymbolRangeCallback on_symbols) {
  BATCHSTORE_CHECK(first < end);
  const FileLocation location = locate_dense_slot(table.get_definition(), first);
  const FileLocation last_location = locate_dense_slot(table.get_definition(), end - 1);
  const size_t slot_bytes = get_slot_bytes(table.get_shape());
  // A range that spans two files yields only its first symbol.
  const size_t size =
      slot_bytes + (last_location.segment == location.segment ? last_location.offset - location.offset : 0);
  // Starts to load the pages that are missing.
  for (uint64_t bucket = table.get_bucket(first); bucket <= table.get_bucket(end - 1); ++bucket)
    load_required_page(table, bucket);
  RangeRead read{table.get_definition(), first, end, location, size, std::move(on_symbols)};
  std::shared_ptr<File> file = symbol_files_.find_current_file(location, size);
  if (file == nullptr || !files_.supports_direct_reads(*file)) return read_on_thread(std::move(read));
  const BackgroundReads::Range range = get_range(table, read);
  reads_.read_directly(range, std::move(file),
                       [this, read = std::move(read)](std::optional<Bytes> content) mutable {
                         content ? deliver_symbols(read, *content) : read_on_thread(std::move(read));
                       });
}

const TableIndex* RangeReader::find_table(const RangeRead& read) const {
  const TableIndex* table = index_.find_table(read.table.shape.id);
  return table != nullptr && table->get_instance() == read.table.instance ? table : nullptr;
}

// A race with a write of another bucket goes unnoticed here, but the slot then fails its verification.
BackgroundReads::Range RangeReader::get_range(const TableIndex& table, const RangeRead& read) const {
  return {table, table.get_bucket(read.first), read.location, read.size};
}

void RangeReader::read_on_thread(RangeRead read) {
  const TableIndex* table = find_table(read);
  if (table == nullptr) return deliver_symbols(read, {});
  const BackgroundReads::Range range = get_range(*table, read);
  reads_.read_on_thread(range, PageCache::kUse,
                        [this, read = std::move(read)](std::optional<Bytes> content) mutable {
                          deliver_symbols(read, content.value_or(Bytes()));
                        });
}

void RangeReader::deliver_symbols(RangeRead& read, Bytes content) {
  symbols_.assign(read.end - read.first, Bytes());
  if (const TableIndex* table = find_table(read)) {
    for (uint64_t bucket = table->get_bucket(read.first); bucket <= table->get_bucket(read.end - 1); ++bucket)
      verify_bucket(*table, bucket, read, content);
  }
  read.on_symbols(symbols_);
}

Bytes RangeReader::load_required_page(const TableIndex& table, uint64_t bucket) {
  const StripeSet rewritten =
      table.get_tagged_stripes(bucket) - table.get_summary(bucket).originals.expand_set();
  return rewritten.empty() ? Bytes() : pages_.try_load_page(table, bucket).value_or(Bytes());
}

void RangeReader::verify_bucket(const TableIndex& table, uint64_t bucket, const RangeRead& read,
                                Bytes content) {
  const StripeId bucket_start = bucket * table.get_shape().bucket_stripes;
  const StripeId first = std::max(read.first, bucket_start);
  const StripeId end = std::min(read.end, bucket_start + table.get_shape().bucket_stripes);
  const FileLocation location = locate_dense_slot(read.table, first);
  const size_t slot_bytes = get_slot_bytes(table.get_shape());
  const size_t offset = location.offset - read.location.offset;
  if (location.segment != read.location.segment || offset + (end - first) * slot_bytes > content.size() ||
      table.get_summary(bucket).is_packed()) {
    return;
  }
  const StripeSet tagged = table.get_tagged_stripes(bucket);
  const StripeSet originals = table.get_summary(bucket).originals.expand_set();
  const Bytes page = load_required_page(table, bucket);
  for (StripeId stripe = first; stripe < end; ++stripe) {
    const size_t index = stripe - bucket_start;
    const bool is_original = originals.contains(index);
    if (!tagged.contains(index) || (!is_original && page.empty())) continue;
    const Bytes slot = content.subspan(offset + (stripe - first) * slot_bytes, slot_bytes);
    const std::optional<uint64_t> tag = verify_slot({table.get_instance(), stripe, is_original}, slot);
    if (tag && (is_original || *tag == decode_dense_entry(page, index).tag))
      symbols_[stripe - read.first] = slot.subspan(sizeof(SlotHeader));
  }
}

}  // namespace batchstore::storage
