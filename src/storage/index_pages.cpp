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

std::optional<Bytes> IndexPages::load_page(const TableIndex& table, uint64_t bucket) {
  if (const std::optional<Bytes> page = try_load_page(table, bucket)) return page;
  BATCHSTORE_PROBE("storage.blocking_page_read");
  const absl::Status status = symbol_files_.read(table.locate_page(bucket), page_, PageCache::kUse);
  reads_.count_error(status);
  const Bytes page = verify_loaded_page(table, bucket);  // The unreadable bytes may be unused.
  return status.ok() || !page.empty() ? std::optional(page) : std::nullopt;
}

void IndexPages::read_page(const TableIndex& table, uint64_t bucket, PageCache page_cache,
                           BackgroundReads::ResultCallback on_page) {
  const FileLocation location = table.locate_page(bucket);
  reads_.read_on_thread(
      {table, bucket, location, table.get_page_bytes(bucket)}, page_cache,
      [this, &table, bucket, location, page_cache,
       on_page = std::move(on_page)](std::optional<Bytes> page) mutable {
        if (!page || table.locate_page(bucket) != location || table.get_tagged_stripes(bucket).empty()) {
          return on_page(std::nullopt);
        }
        page_.assign(page->begin(), page->end());
        const Bytes verified_page = verify_loaded_page(table, bucket);
        if (verified_page.empty() && page_cache == PageCache::kBypass) rewrite_page_if_cached(table, bucket);
        on_page(verified_page);
      });
}

// A repair would find the cached page intact, and write only one of its entries.
void IndexPages::rewrite_page_if_cached(const TableIndex& table, uint64_t bucket) {
  read_page(
      table, bucket, PageCache::kUse,
      [this, location = table.locate_page(bucket)](std::optional<Bytes> page) {
        if (!page || page->empty()) return;
        buffer_.submit_job(
            [this, location, size = page->size()] { return symbol_files_.rewrite_range(location, size); },
            [] {});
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
