// A bounded cache of verified symbols. A hit touches one hash map slot and nothing else.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <memory>
#include <optional>

#include "common/types.h"

namespace batchstore::storage {

struct CachedSymbol {
  uint64_t tag = 0;
  Bytes symbol;  // Valid until the next insert_symbol.
};

// Entries of any size are contiguous in one arena, which a CLOCK hand sweeps to evict them. The arena's
// pages are allocated when the hand first reaches them.
class SymbolCache {
 public:
  // Fails if `capacity_bytes` of address space cannot be reserved.
  static absl::StatusOr<SymbolCache> create(uint64_t capacity_bytes);

  // Starts to load what find_symbol needs into the CPU's cache.
  void prefetch_symbol(TableId table, StripeId stripe) const { entries_.prefetch({table, stripe}); }
  // `is_use` protects the symbol from eviction for one more sweep.
  std::optional<CachedSymbol> find_symbol(TableId table, StripeId stripe, bool is_use);
  // Does nothing if the symbol is cached or too large, or if all eviction candidates are in use.
  void insert_symbol(TableId table, StripeId stripe, uint64_t tag, Bytes symbol);
  // Does nothing unless the symbol is cached. `symbol` has the cached size, and may alias the cache.
  void update_symbol(TableId table, StripeId stripe, uint64_t tag, Bytes symbol);
  void erase_symbol(TableId table, StripeId stripe);
  void erase_table(TableId table);

 private:
  using Key = std::pair<TableId, StripeId>;
  // Precedes each symbol and each free range.
  struct Header {
    Key key;
    uint64_t range_bytes = 0;  // The distance to the next header.
    bool is_free = true;
  };
  struct Entry {
    Header* header = nullptr;
    uint64_t tag = 0;
    uint32_t symbol_bytes = 0;
    uint32_t use_count = 0;

    MutableBytes get_symbol() const { return {reinterpret_cast<std::byte*>(header + 1), symbol_bytes}; }
  };
  struct Unmapper {
    void operator()(std::byte* address) const;
    size_t size;
  };

  SymbolCache(std::byte* arena, uint64_t capacity_bytes);
  uint64_t get_capacity_bytes() const { return arena_.get_deleter().size; }
  Header& get_header(uint64_t offset) {
    return *std::launder(reinterpret_cast<Header*>(arena_.get() + offset));
  }
  void mark_free(uint64_t offset, uint64_t size);
  void advance_hand(uint64_t size) { hand_ = (hand_ + size) % get_capacity_bytes(); }
  // Evicts unused entries at the hand until `size` bytes are free, and returns the number of free bytes.
  uint64_t evict_at_hand(uint64_t size);

  absl::flat_hash_map<Key, Entry> entries_;
  std::unique_ptr<std::byte, Unmapper> arena_;
  uint64_t hand_ = 0;
};

}  // namespace batchstore::storage
