// Reads and verifies symbols and tags from the symbol cache, the write buffer, the page cache or the device.
#pragma once

#include "storage/index_pages.h"
#include "storage/read_router.h"

namespace batchstore::storage {

using SymbolCallback = absl::AnyInvocable<void(SymbolState, Bytes)>;
using TagsCallback = absl::AnyInvocable<void(std::span<const uint64_t>)>;

class SymbolReader {
 public:
  SymbolReader(FileSystem& files, SymbolFiles& symbol_files, const StoreIndex& index,
               const WriteBuffer& buffer, BackgroundReads& reads, IndexPages& pages, ClockCache& cache,
               uint32_t hit_rate_window_reads)
      : files_(files),
        symbol_files_(symbol_files),
        index_(index),
        buffer_(buffer),
        reads_(reads),
        pages_(pages),
        cache_(cache),
        router_(hit_rate_window_reads, [&symbol_files](const FileLocation& location) {
          return symbol_files.prefetch_page(location);
        }) {}

  // These implement the SymbolStore methods of the same names.
  void read_symbol(TableId table_id, StripeId stripe, ReadMode mode, SymbolCallback on_symbol);
  Bytes find_cached_symbol(TableId table_id, StripeId stripe, ReadMode mode);
  void read_bucket_tags(TableId table_id, uint64_t bucket, TagsCallback on_tags);

 private:
  struct SymbolRead {
    TableId table = 0;
    StripeId stripe = 0;
    ReadMode mode = ReadMode::kCached;
    // False for retries, and for a read before a write, which needs the same pages in the page cache.
    bool uses_router = false;
    SymbolCallback on_symbol;
    std::optional<IndexEntry> entry;  // Not loaded for a kCached read of an original.
    std::optional<MappedSlot> mapped;
  };

  // The steps of a read, in order.
  void start_read(SymbolRead read);
  void continue_with_page(const TableIndex& table, SymbolRead read, Bytes page);
  void read_slot(const TableIndex& table, SymbolRead read);
  void deliver_slot(const TableIndex& table, SymbolRead& read, Bytes slot);

  // Returns the callback for a background read of the slot.
  auto make_slot_callback(const TableIndex& table, SymbolRead read);
  void restart_read(SymbolRead read);
  void report_corruption(SymbolRead& read);
  void deliver_tags(const TableIndex& table, uint64_t bucket, Bytes page, TagsCallback& on_tags);

  FileSystem& files_;
  SymbolFiles& symbol_files_;
  const StoreIndex& index_;
  const WriteBuffer& buffer_;
  BackgroundReads& reads_;
  IndexPages& pages_;
  ClockCache& cache_;
  ReadRouter router_;

  Buffer slot_;
  std::vector<uint64_t> tags_;
};

}  // namespace batchstore::storage
