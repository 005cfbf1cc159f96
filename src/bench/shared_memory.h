// Memory that stays shared with the processes forked after its creation, and lock-free access to it.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <new>
#include <span>

#include "common/types.h"

namespace batchstore {

// Elements start as zero bytes. Pages are allocated on first access.
template <typename T>
class SharedMemoryArray {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  explicit SharedMemoryArray(size_t size) {
    void* mapping = mmap(nullptr, size * sizeof(T), PROT_READ | PROT_WRITE,
                         MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping == MAP_FAILED) throw std::bad_alloc();
    elements_ = {static_cast<T*>(mapping), size};
  }
  SharedMemoryArray(const SharedMemoryArray&) = delete;
  SharedMemoryArray& operator=(const SharedMemoryArray&) = delete;
  ~SharedMemoryArray() { munmap(elements_.data(), elements_.size_bytes()); }

  T& operator[](size_t index) const { return elements_[index]; }
  std::span<T> get_elements() const { return elements_; }
  // Sets all elements to zero bytes, by freeing their pages.
  void clear() const { madvise(elements_.data(), elements_.size_bytes(), MADV_REMOVE); }

 private:
  std::span<T> elements_;
};

inline uint64_t load_atomically(uint64_t& value) { return std::atomic_ref(value).load(); }

inline void add_atomically(uint64_t& total, uint64_t amount) {
  if (amount != 0) std::atomic_ref(total).fetch_add(amount, std::memory_order_relaxed);
}

// Writes only if `value` is larger, so that a hot maximum stays in every core's cache.
inline void raise_atomically(uint64_t& maximum, uint64_t value) {
  uint64_t current = load_atomically(maximum);
  while (current < value && !std::atomic_ref(maximum).compare_exchange_weak(current, value)) {
  }
}

// Stores `value` if `target` is 0. Returns whether `target` now equals `value`.
inline bool claim_atomically(uint64_t& target, uint64_t value) {
  uint64_t current = load_atomically(target);
  return (current == 0 && std::atomic_ref(target).compare_exchange_strong(current, value)) ||
         current == value;
}

// An insert-only set with false positives, which is small enough to stay in the CPU's caches.
class SharedKeyFilter {
 public:
  void insert_key(uint64_t key) const {
    if (load_atomically(has_keys_[0]) == 0) std::atomic_ref(has_keys_[0]).store(1);
    std::atomic_ref(get_word(key)).fetch_or(get_mask(key));
  }
  bool may_contain(uint64_t key) const {
    return load_atomically(has_keys_[0]) != 0 && (load_atomically(get_word(key)) & get_mask(key)) != 0;
  }

 private:
  static constexpr size_t kWordCount = size_t{1} << 16U;

  uint64_t& get_word(uint64_t key) const { return words_[mix_bits(key) / 64 % kWordCount]; }
  static uint64_t get_mask(uint64_t key) { return uint64_t{1} << mix_bits(key) % 64; }

  SharedMemoryArray<uint64_t> words_{kWordCount};
  SharedMemoryArray<uint64_t> has_keys_{1};  // Spares a load without updates two cache misses per row.
};

// An insert-only hash table with open addressing. Entry has a member `key`; 0 marks an unused entry.
template <typename Entry>
class SharedHashTable {
 public:
  explicit SharedHashTable(size_t capacity) : entries_(std::bit_ceil(capacity)) {}

  Entry* find_entry(uint64_t key) const {
    for (size_t probe = 0; probe < kMaxProbes; ++probe) {
      Entry& entry = get_candidate(key, probe);
      const uint64_t stored_key = load_atomically(entry.key);
      if (stored_key == key) return &entry;
      if (stored_key == 0) break;
    }
    return nullptr;
  }

  // Returns nullptr if there is no room for `key`.
  Entry* find_or_insert_entry(uint64_t key) const {
    for (size_t probe = 0; probe < kMaxProbes; ++probe) {
      if (Entry& entry = get_candidate(key, probe); claim_atomically(entry.key, key)) return &entry;
    }
    return nullptr;
  }

  // Includes the unused entries.
  std::span<const Entry> get_entries() const { return entries_.get_elements(); }

 private:
  static constexpr size_t kMaxProbes = 128;
  static constexpr size_t kProbesPerPrefix = 4;
  static constexpr size_t kMinPrefixSize = 1 << 15;

  // The probes try ever longer prefixes of the table. So few keys occupy few pages, which each process must
  // fault in, and the earliest keys, which are the hottest, share the fewest.
  Entry& get_candidate(uint64_t key, size_t probe) const {
    const size_t step = probe / kProbesPerPrefix;
    const size_t prefix_size =
        std::min(kMinPrefixSize << std::min<size_t>(2 * step, 32), get_entries().size());
    return entries_[(mix_bits(key + (step << 56U)) + probe % kProbesPerPrefix) & (prefix_size - 1)];
  }

  SharedMemoryArray<Entry> entries_;
};

}  // namespace batchstore
