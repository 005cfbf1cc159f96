// What the parts of a host's cache have in common. See docs/cache.md.
#pragma once

#include <atomic>

#include "protocol/read_messages.h"

namespace batchstore::cache {

// All state but the rows themselves is in such words, and is valid after each single operation on one.
using SharedWord = std::atomic<uint64_t>;
static_assert(SharedWord::is_always_lock_free);

// (generation << 32 | changes since the generation began): a position in the changes of one group. 0 is none.
using Stamp = uint64_t;

constexpr uint32_t get_generation(Stamp stamp) { return static_cast<uint32_t>(stamp >> 32U); }
constexpr Stamp get_first_stamp(uint64_t generation) { return generation << 32U; }
constexpr Stamp get_last_stamp(uint64_t generation) { return get_first_stamp(generation) | UINT32_MAX; }

// Inclusive, and empty by default.
struct StampRange {
  bool contains(Stamp stamp) const { return stamp >= first && stamp <= last; }

  Stamp first = get_first_stamp(1);
  Stamp last = 0;
};

// Maps the high bits of `hash` to [0, count).
constexpr size_t scale_hash(uint64_t hash, size_t count) {
  return static_cast<size_t>(static_cast<__uint128_t>(hash) * count >> 64U);
}

// Removes `count` values from the front of `memory`. All-zero bytes must be a valid Value.
template <typename Value>
std::span<Value> take_values(MutableBytes& memory, size_t count) {
  const std::span values(reinterpret_cast<Value*>(memory.data()), count);
  memory = memory.subspan(values.size_bytes());
  return values;
}

}  // namespace batchstore::cache
