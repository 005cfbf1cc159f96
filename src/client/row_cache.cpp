#include "client/row_cache.h"

#include <algorithm>
#include <bit>

namespace batchstore::client {
namespace {

constexpr uint8_t kMaxFrequency = 3;
constexpr size_t kSmallQueueDivisor = 10;

// Unlike absl::Hash, this is the same in every process, which keeps eviction deterministic.
uint64_t hash_key(const RowKey& key) {
  return mix_bits(key.stripe + mix_bits(uint64_t{key.table} << 32U | key.slot));
}

uint16_t get_fingerprint(uint64_t hash) { return static_cast<uint16_t>(hash >> 48U | 1U); }

}  // namespace

void RowCache::Queue::push_entry(Entry* entry) {
  entry->next = nullptr;
  (head == nullptr ? head : tail->next) = entry;
  tail = entry;
  bytes += entry->content_bytes + kOverheadBytes;
}

RowCache::Entry* RowCache::Queue::pop_entry() {
  Entry* const entry = head;
  head = entry->next;
  __builtin_prefetch(head);
  bytes -= entry->content_bytes + kOverheadBytes;
  return entry;
}

RowCache::~RowCache() {
  for (const auto& [key, value] : index_) operator delete(value.entry);
}

bool RowCache::use_row(const RowKey& key, uint64_t generation) {
  const auto found = index_.find(key);
  if (found == index_.end()) return false;
  IndexValue& value = found->second;
  if (value.frequency < kMaxFrequency) ++value.frequency;
  return value.generation == generation;
}

const RowCache::Entry* RowCache::find_row(const RowKey& key, uint64_t generation) const {
  const auto found = index_.find(key);
  return found != index_.end() && found->second.generation == generation ? found->second.entry : nullptr;
}

void RowCache::invalidate_row(const RowKey& key) {
  if (const auto found = index_.find(key); found != index_.end()) found->second.generation = 0;
}

void RowCache::store_row(const RowKey& key, uint64_t generation, Version version, Bytes content) {
  if (content.size() + kOverheadBytes > capacity_bytes_) return;
  Entry* entry = nullptr;
  if (const auto found = index_.find(key); found != index_.end()) {
    entry = found->second.entry;
    found->second.generation = generation;
  } else {
    Queue& queue = has_ghost(key) ? main_queue_ : small_queue_;
    entry = allocate_entry(content.size());
    entry->key = key;
    queue.push_entry(entry);
    index_.emplace(key, IndexValue{entry, generation});
  }

  entry->version = version;
  std::memcpy(static_cast<void*>(entry + 1), content.data(), content.size());
}

// Reuses the memory of an evicted entry of the same size, so a full cache allocates nothing.
RowCache::Entry* RowCache::allocate_entry(size_t content_bytes) {
  void* memory = nullptr;
  while (get_used_bytes() + content_bytes + kOverheadBytes > capacity_bytes_) {
    Entry* const evicted = evict_entry();
    if (memory == nullptr && evicted->content_bytes == content_bytes) {
      memory = evicted;
    } else {
      operator delete(evicted);
      if (index_.size() < index_.capacity() / 4) index_.rehash(0);  // Large rows are replacing small ones.
    }
  }
  if (memory == nullptr) memory = operator new(sizeof(Entry) + content_bytes);
  return new (memory) Entry{.content_bytes = content_bytes};
}

// Each iteration that does not return lowers a frequency, which bounds the loop.
RowCache::Entry* RowCache::evict_entry() {
  while (true) {
    const bool is_small =
        main_queue_.head == nullptr || small_queue_.bytes > capacity_bytes_ / kSmallQueueDivisor;
    Entry* const entry = (is_small ? small_queue_ : main_queue_).pop_entry();
    const auto found = index_.find(entry->key);
    if (found->second.frequency == 0) {
      if (is_small) add_ghost(entry->key);
      index_.erase(found);
      return entry;
    }
    found->second.frequency = is_small ? 0 : found->second.frequency - 1;
    main_queue_.push_entry(entry);
  }
}

void RowCache::add_ghost(const RowKey& key) {
  if (ghosts_.size() < index_.size() || ghosts_.size() > 4 * index_.size()) {
    ghosts_ = std::vector<uint16_t>(std::bit_ceil(index_.size()));
  }
  const uint64_t hash = hash_key(key);
  ghosts_[hash & (ghosts_.size() - 1)] = get_fingerprint(hash);
}

bool RowCache::has_ghost(const RowKey& key) const {
  const uint64_t hash = hash_key(key);
  return !ghosts_.empty() && ghosts_[hash & (ghosts_.size() - 1)] == get_fingerprint(hash);
}

}  // namespace batchstore::client
