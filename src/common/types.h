// Identifiers and units that every module shares.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/tagged_integer.h"

namespace batchstore {

using Buffer = std::vector<std::byte>;
using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

// Also used for instants on one process's monotonic clock.
using Duration = std::chrono::nanoseconds;

using TableId = uint32_t;   // Starts at 1 and is never reused.
using ServerId = uint32_t;  // Index into ClusterConfig::servers.
using GroupId = uint32_t;
using Position = uint16_t;  // Code position within a group.
using Slot = uint16_t;      // Index of a row within its stripe.
using StripeId = uint64_t;
using Pattern = uint32_t;  // Selects a stripe's information set or replica set; see Layout.
// The rows in one slot of the stripes with one pattern, which have the same holders: pattern * k + slot.
using RowClass = uint32_t;
using Round = TaggedInteger<struct RoundTag>;  // The leader's monotonic clock divided by the round duration.

// Increases with each change of a group's view. A term is the first epoch of a leader.
using Epoch = uint32_t;
// (epoch << 32 | counter). Version 0 is a row that was never written.
using Version = TaggedInteger<struct VersionTag>;
// (epoch << 32 | counter): an index into a group's commit log.
using CommitIndex = TaggedInteger<struct CommitIndexTag>;

inline constexpr Version kImportedVersion = 1;
inline constexpr uint32_t kMaxGroupCount = 4096;
inline constexpr CommitIndex kMaxCommitIndex = UINT64_MAX;
inline constexpr size_t kMaxPositions = 512;
inline constexpr size_t kMaxSlots = 128;

constexpr uint64_t make_stamp(Epoch epoch, uint32_t counter) { return uint64_t{epoch} << 32U | counter; }
constexpr Epoch get_stamp_epoch(uint64_t stamp) { return static_cast<Epoch>(stamp >> 32U); }

// SplitMix64's finalizer: a bijection with full avalanche.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30U) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ value >> 27U) * 0x94d049bb133111ebULL;
  return value ^ value >> 31U;
}

}  // namespace batchstore
