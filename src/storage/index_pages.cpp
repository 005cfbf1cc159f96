#include "storage/index_pages.h"

namespace batchstore::storage {

std::optional<Bytes> IndexPages::try_load_page(const TableIndex& table, uint64_t bucket) {
  if (const Bytes page = cache_.find_value(table.get_shape().id, bucket, true); !page.empty()) return page;
  page_.resize(table.get_page_bytes(bucket));
  if (!buffer_.has_moved_page({table.get_instance(), bucket}) &&
      !symbol_files_.try_read(table.locate_page(bucket), page_)) {
    return std::nullopt;
  }
  return verify_loaded_page(table, bucket);
}

Bytes IndexPages::load_page(const TableIndex& table, uint64_t bucket) {
  if (const std::optional<Bytes> page = try_load_page(table, bucket)) return *page;
  BATCHSTORE_PROBE("storage.blocking_page_read");
  zero_on_error(symbol_files_.read(table.locate_page(bucket), page_, PageCache::kUse), page_);
  return verify_loaded_page(table, bucket);
}

void IndexPages::read_page(const TableIndex& table, uint64_t bucket, PageCache page_cache,
                           BackgroundReads::ResultCallback on_page) {
  const FileLocation location = table.locate_page(bucket);
  reads_.read_on_thread(
      {table, bucket, location, table.get_page_bytes(bucket)}, page_cache,
      [this, &table, bucket, location, on_page = std::move(on_page)](std::optional<Bytes> page) mutable {
        if (!page || table.locate_page(bucket) != location || table.get_tagged_stripes(bucket).empty()) {
          return on_page(std::nullopt);
        }
        page_.assign(page->begin(), page->end());
        on_page(verify_loaded_page(table, bucket));
      });
}

void IndexPages::update_entries(const SlotAddress& run, size_t entry_bytes) {
  const MutableBytes page = cache_.find_value(run.table.shape.id, run.get_bucket_key().second, false);
  if (page.empty()) return;
  std::ranges::copy(Bytes(run.entries).last(entry_bytes),
                    page.subspan(run.offset_in_page + run.entries.size() - entry_bytes).begin());
}

void IndexPages::replace_page(TableId table, const MovedPage& moved) {
  erase_page(table, moved.bucket_key.second);
  cache_.insert_value(table, moved.bucket_key.second, moved.page);
}

Bytes IndexPages::verify_loaded_page(const TableIndex& table, uint64_t bucket) {
  buffer_.overlay_page(table.get_definition(), bucket, table.locate_page(bucket), page_);
  if (!table.verify_page(bucket, page_)) {
    BATCHSTORE_PROBE("storage.damaged_index_page");
    erase_page(table.get_shape().id, bucket);
    return {};
  }
  cache_.insert_value(table.get_shape().id, bucket, page_);
  return page_;
}

}  // namespace batchstore::storage
