// Reads and verifies symbols and tags from the symbol cache, the write buffer, the page cache or the device.
#pragma once

#include "storage/read_router.h"
#include "storage/symbol_cache.h"
#include "storage/symbol_index.h"
#include "storage/write_buffer.h"

namespace batchstore::storage {

using SymbolCallback = absl::AnyInvocable<void(SymbolState, Bytes)>;
using TagsCallback = absl::AnyInvocable<void(std::span<const uint64_t>)>;

class SymbolReader {
 public:
  SymbolReader(FileSystem& files, SymbolFiles& symbol_files, StoreIndex& index, WriteAheadLog& log,
               WriteBuffer& buffer, SymbolCache& cache, uint32_t hit_rate_window_reads)
      : files_(files),
        symbol_files_(symbol_files),
        index_(index),
        log_(log),
        buffer_(buffer),
        cache_(cache),
        router_(hit_rate_window_reads, [&symbol_files](const FileLocation& location) {
          return symbol_files.prefetch_page(location);
        }) {}

  // These implement the SymbolStore methods of the same names.
  void read_symbol(TableId table_id, StripeId stripe, ReadMode mode, SymbolCallback on_symbol);
  Bytes find_cached_symbol(TableId table_id, StripeId stripe, ReadMode mode);
  void read_bucket_tags(TableId table_id, uint64_t bucket, TagsCallback on_tags);

  // Returns the tag of a symbol that the caller then replaces, or 0 if it has none. Blocks if the symbol
  // is not the one read last and its tag is not cached.
  uint64_t take_old_tag(TableIndex& table, StripeId stripe);
  // Must follow dropping a table, whose id may be used again.
  void forget_last_slot() { last_slot_.reset(); }

 private:
  struct VerifiedSlot {
    TableId table = 0;
    StripeId stripe = 0;
    uint64_t tag = 0;
  };

  struct SymbolRead {
    TableId table = 0;
    StripeId stripe = 0;
    ReadMode mode = ReadMode::kCached;
    SymbolCallback on_symbol;
  };
  struct BucketVersion {
    TableId table = 0;
    InstanceKey bucket;
    uint64_t version = 0;
  };

  // Unless `is_routed`, router_ is not involved. That holds for retries, and for a read before a write,
  // which needs the same pages in the page cache.
  void start_read(SymbolRead read, bool is_routed);
  void read_slot_directly(const TableIndex& table, std::shared_ptr<File> file, uint64_t offset,
                          SymbolRead read);
  void read_slot_on_thread(const TableIndex& table, const FileLocation& location, PageCache page_cache,
                           SymbolRead read);
  // Starts over if `slot` is nullopt or outdated.
  void finish_slot_read(SymbolRead read, std::optional<Bytes> slot);
  void deliver_slot(const TableIndex& table, SymbolRead& read, Bytes slot);

  // These bracket a background read. end_read returns false if the bytes may be stale or torn, or if the
  // table was dropped.
  BucketVersion begin_read(const TableIndex& table, uint64_t bucket);
  bool end_read(const BucketVersion& begin);
  // Yields the bytes, which are zeros after a read error, or nullopt if the caller must start over.
  void read_on_thread(const TableIndex& table, uint64_t bucket, const FileLocation& location, size_t size,
                      PageCache page_cache, absl::AnyInvocable<void(std::optional<Bytes>)> on_read);

  // Returns false if loading tags_ needs a device read.
  bool try_load_tags(TableIndex& table, uint64_t bucket);
  void deliver_tags(const TableIndex& table, uint64_t bucket, TagsCallback& on_tags) const;
  // Completes tags_, which holds a bucket's tags from the file, and declares them lost if they are damaged.
  void verify_loaded_tags(TableIndex& table, uint64_t bucket);

  FileSystem& files_;
  SymbolFiles& symbol_files_;
  StoreIndex& index_;
  WriteAheadLog& log_;
  WriteBuffer& buffer_;
  SymbolCache& cache_;
  ReadRouter router_;

  Buffer slot_;
  std::vector<uint64_t> tags_;
  std::optional<VerifiedSlot> last_slot_;  // Supplies the old tag of a read-modify-write.
};

}  // namespace batchstore::storage
