// Reads consecutive slots of dense buckets with one device read.
#pragma once

#include "storage/index_pages.h"

namespace batchstore::storage {

class RangeReader {
 public:
  RangeReader(FileSystem& files, SymbolFiles& symbol_files, const StoreIndex& index, BackgroundReads& reads,
              IndexPages& pages)
      : files_(files), symbol_files_(symbol_files), index_(index), reads_(reads), pages_(pages) {}

  // Implements SymbolStore::read_symbol_range.
  void read_range(const TableIndex& table, StripeId first, StripeId end, SymbolRangeCallback on_symbols);

 private:
  struct RangeRead {
    CreateTableEntry table;
    StripeId first = 0;
    StripeId end = 0;
    FileLocation location;
    size_t size = 0;
    SymbolRangeCallback on_symbols;
  };

  const TableIndex* find_table(const RangeRead& read) const;
  BackgroundReads::Range get_range(const TableIndex& table, const RangeRead& read) const;
  void read_on_thread(RangeRead read);
  // `content` is empty if the read has failed.
  void deliver_symbols(RangeRead& read, Bytes content);
  void verify_bucket(const TableIndex& table, uint64_t bucket, const RangeRead& read, Bytes content);
  // Returns no bytes unless the bucket has a rewritten symbol, and its index page is intact and in memory.
  Bytes load_required_page(const TableIndex& table, uint64_t bucket);

  FileSystem& files_;
  SymbolFiles& symbol_files_;
  const StoreIndex& index_;
  BackgroundReads& reads_;
  IndexPages& pages_;
  std::vector<Bytes> symbols_;
};

}  // namespace batchstore::storage
