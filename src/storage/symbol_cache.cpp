#include "storage/symbol_cache.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "common/bytes.h"
#include "common/check.h"
#include "common/errors.h"

namespace batchstore::storage {
namespace {

constexpr uint64_t kEntryAlignment = 64;
constexpr uint64_t kMinEntryBytes = 256;  // Bounds the size of the hash map relative to the arena.
constexpr uint64_t kMinEntryCount = 4;    // One insertion must not evict the whole cache.
constexpr uint32_t kMaxUseCount = 3;
constexpr uint32_t kPrefetchedBytes = 576;  // Beyond these, the hardware prefetcher keeps up with a copy.
constexpr size_t kMaxSkippedEntries = 32;   // Per insertion.

}  // namespace

absl::StatusOr<SymbolCache> SymbolCache::create(uint64_t capacity_bytes) {
  const uint64_t size = std::max(capacity_bytes / kEntryAlignment * kEntryAlignment, kEntryAlignment);
  void* arena =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (arena == MAP_FAILED) {
    return make_failed_precondition("cannot reserve {} bytes of address space for the symbol cache", size);
  }
  // A server starts each request with an empty TLB. A refusal costs only speed.
  ::madvise(arena, size, MADV_HUGEPAGE);
  return SymbolCache(static_cast<std::byte*>(arena), size);
}

SymbolCache::SymbolCache(std::byte* arena, uint64_t capacity_bytes) : arena_(arena, {capacity_bytes}) {
  static_assert(sizeof(Header) <= kEntryAlignment);
  mark_free(0, capacity_bytes);
}

void SymbolCache::Unmapper::operator()(std::byte* address) const { ::munmap(address, size); }

std::optional<CachedSymbol> SymbolCache::find_symbol(TableId table, StripeId stripe, bool is_use) {
  const auto found = entries_.find({table, stripe});
  if (found == entries_.end()) return std::nullopt;
  Entry& entry = found->second;
  if (is_use && entry.use_count < kMaxUseCount) ++entry.use_count;
  prefetch_bytes(entry.get_symbol().first(std::min(entry.symbol_bytes, kPrefetchedBytes)));
  return CachedSymbol{entry.tag, entry.get_symbol()};
}

void SymbolCache::insert_symbol(TableId table, StripeId stripe, uint64_t tag, Bytes symbol) {
  const uint64_t size =
      std::max((sizeof(Header) + symbol.size() + kEntryAlignment - 1) / kEntryAlignment * kEntryAlignment,
               kMinEntryBytes);
  if (size > get_capacity_bytes() / kMinEntryCount || entries_.contains({table, stripe})) return;
  for (size_t skip_count = 0; skip_count < kMaxSkippedEntries; ++skip_count) {
    const uint64_t free_bytes = evict_at_hand(size);
    if (free_bytes >= size) {
      auto* header = new (&get_header(hand_)) Header{{table, stripe}, size, false};
      const Entry entry{header, tag, static_cast<uint32_t>(symbol.size())};
      std::memcpy(entry.get_symbol().data(), symbol.data(), symbol.size());
      entries_.emplace(header->key, entry);
      mark_free(hand_ + size, free_bytes - size);
      return advance_hand(size);
    }
    mark_free(hand_, free_bytes);
    advance_hand(free_bytes);
    const Header& header = get_header(hand_);
    if (header.is_free) continue;
    if (Entry& entry = entries_.at(header.key); entry.use_count > 0) {
      --entry.use_count;
      advance_hand(header.range_bytes);
    }
  }
}

void SymbolCache::update_symbol(TableId table, StripeId stripe, uint64_t tag, Bytes symbol) {
  const auto found = entries_.find({table, stripe});
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  BATCHSTORE_CHECK(entry.symbol_bytes == symbol.size());
  entry.tag = tag;
  std::memmove(entry.get_symbol().data(), symbol.data(), symbol.size());
}

void SymbolCache::erase_symbol(TableId table, StripeId stripe) {
  if (const auto node = entries_.extract({table, stripe})) node.mapped().header->is_free = true;
}

void SymbolCache::erase_table(TableId table) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const Key key = next++->first;  // Erasing invalidates no other iterator.
    if (key.first == table) erase_symbol(table, key.second);
  }
}

void SymbolCache::mark_free(uint64_t offset, uint64_t size) {
  if (size > 0) new (arena_.get() + offset) Header{.range_bytes = size};
}

uint64_t SymbolCache::evict_at_hand(uint64_t size) {
  uint64_t free_bytes = 0;
  while (free_bytes < size && hand_ + free_bytes < get_capacity_bytes()) {
    const Header& header = get_header(hand_ + free_bytes);
    if (!header.is_free) {
      const auto entry = entries_.find(header.key);
      if (entry->second.use_count > 0) break;
      entries_.erase(entry);
    }
    free_bytes += header.range_bytes;
  }
  return free_bytes;
}

}  // namespace batchstore::storage
