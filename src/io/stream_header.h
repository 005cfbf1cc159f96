// Starts the body of each packet of a session stream. See docs/formats/wire.md.
#pragma once

#include <algorithm>

#include "common/wire.h"
#include "io/network.h"

namespace batchstore {

// Packets from the first unacknowledged one on. The bitmap of that many fits in the smallest packet.
inline constexpr size_t kMaxStreamWindowPackets = 2048;
// A receiver that is not asked for an acknowledgement sends it this late, unless a packet with data carries
// it.
inline constexpr Duration kAcknowledgementDelay = std::chrono::milliseconds(10);

// Returns what a packet with `data_bytes` takes of a window. Even the smallest occupies a kernel buffer.
constexpr size_t get_window_cost(size_t data_bytes) { return std::max<size_t>(data_bytes, 1024); }

// Data follows it, or else a bitmap whose bit i tells that packet expected_sequence + i has arrived.
struct StreamHeader {
  static constexpr size_t kEncodedBytes = 29;

  uint64_t sequence = 0;           // Numbers the packets with data from 1, and is 0 in the others.
  uint64_t expected_sequence = 1;  // All earlier packets have arrived.
  // The highest counter that has arrived, or 0 if the packet omits a bitmap that has set bits.
  uint64_t echoed_counter = 0;
  uint32_t window_bytes = 0;  // Limits the peer's packets from expected_sequence on.
  bool requests_acknowledgement = false;
  BATCHSTORE_FIELDS(sequence, expected_sequence, echoed_counter, window_bytes, requests_acknowledgement)
};

}  // namespace batchstore
