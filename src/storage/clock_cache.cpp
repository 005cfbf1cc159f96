#include "storage/clock_cache.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "common/errors.h"

namespace batchstore::storage {
namespace {

constexpr uint64_t kEntryAlignment = 64;
constexpr uint64_t kMinEntryBytes = 256;  // Bounds the size of the hash map relative to the arena.
constexpr uint64_t kMinEntryCount = 4;    // One insertion must not evict the whole cache.
constexpr uint32_t kMaxUseCount = 3;
constexpr size_t kMaxSkippedEntries = 32;  // Per insertion.

class ArenaMapping final : public PinnableMemory {
 public:
  ArenaMapping(std::byte* address, size_t size) : address_(address), size_(size) {}
  ~ArenaMapping() override { ::munmap(address_, size_); }

 private:
  std::byte* address_;
  size_t size_;
};

}  // namespace

absl::StatusOr<ClockCache> ClockCache::create(uint64_t capacity_bytes) {
  const uint64_t size = std::max(capacity_bytes / kEntryAlignment * kEntryAlignment, kEntryAlignment);
  void* arena =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (arena == MAP_FAILED) {
    return make_failed_precondition("cannot reserve {} bytes of address space for a cache", size);
  }
  // A server starts each request with an empty TLB. A refusal costs only speed.
  ::madvise(arena, size, MADV_HUGEPAGE);
  return ClockCache(static_cast<std::byte*>(arena), size);
}

ClockCache::ClockCache(std::byte* arena, uint64_t capacity_bytes)
    : mapping_(new ArenaMapping(arena, capacity_bytes)), arena_(arena), capacity_bytes_(capacity_bytes) {
  static_assert(sizeof(Header) <= kEntryAlignment);
  mark_free(0, capacity_bytes);
}

MutableBytes ClockCache::find_value(TableId table, uint64_t number, bool is_use) {
  const auto found = entries_.find({table, number});
  if (found == entries_.end()) return {};
  Entry& entry = found->second;
  if (is_use && entry.use_count < kMaxUseCount) ++entry.use_count;
  return entry.get_value();
}

void ClockCache::insert_value(TableId table, uint64_t number, Bytes value) {
  const uint64_t size =
      std::max((sizeof(Header) + value.size() + kEntryAlignment - 1) / kEntryAlignment * kEntryAlignment,
               kMinEntryBytes);
  if (size > capacity_bytes_ / kMinEntryCount || entries_.contains({table, number})) return;
  for (size_t skip_count = 0; skip_count < kMaxSkippedEntries; ++skip_count) {
    const uint64_t free_bytes = evict_at_hand(size);
    if (free_bytes >= size) {
      auto* header = new (&get_header(hand_)) Header{{table, number}, size, 0, false};
      const Entry entry{header, static_cast<uint32_t>(value.size())};
      std::memcpy(entry.get_value().data(), value.data(), value.size());
      entries_.emplace(header->key, entry);
      mark_free(hand_ + size, free_bytes - size);
      return advance_hand(size);
    }
    mark_free(hand_, free_bytes);
    advance_hand(free_bytes);
    const Header& header = get_header(hand_);
    if (header.pin_count != 0) {
      advance_hand(header.range_bytes);
      continue;
    }
    if (header.is_free) continue;
    if (Entry& entry = entries_.at(header.key); entry.use_count > 0) {
      --entry.use_count;
      advance_hand(header.range_bytes);
    }
  }
}

MemoryPin ClockCache::pin_value(Bytes value) {
  Header& header = get_header(static_cast<uint64_t>(value.data() - arena_) - sizeof(Header));
  return {*mapping_, header.pin_count};
}

void ClockCache::replace_value(TableId table, uint64_t number, Bytes value) {
  const auto found = entries_.find({table, number});
  if (found == entries_.end()) return;
  const Entry entry = found->second;
  if (entry.header->pin_count == 0)
    return void(std::memmove(entry.get_value().data(), value.data(), value.size()));
  erase_value(table, number);
  insert_value(table, number, value);
}

void ClockCache::erase_value(TableId table, uint64_t number) {
  if (const auto node = entries_.extract({table, number})) node.mapped().header->is_free = true;
}

void ClockCache::erase_table(TableId table) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const Key key = next++->first;  // Erasing invalidates no other iterator.
    if (key.first == table) erase_value(table, key.second);
  }
}

void ClockCache::mark_free(uint64_t offset, uint64_t size) {
  if (size > 0) new (arena_ + offset) Header{.range_bytes = size};
}

uint64_t ClockCache::evict_at_hand(uint64_t size) {
  uint64_t free_bytes = 0;
  while (free_bytes < size && hand_ + free_bytes < capacity_bytes_) {
    const Header& header = get_header(hand_ + free_bytes);
    if (header.pin_count != 0) break;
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
