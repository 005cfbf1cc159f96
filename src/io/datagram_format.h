// The header, encryption and segments of a datagram, with no I/O. See docs/formats/wire.md.
#pragma once

#include "common/wire.h"
#include "io/aes_gcm.h"
#include "io/chunk_pool.h"
#include "io/network.h"
#include "io/secret.h"

namespace batchstore {

// Keys the datagrams in one direction of a channel.
struct DatagramSecret {
  uint64_t channel_id = 0;
  Secret secret;
};

// Starts every packet of a channel. A body is split into segments of equal size, except for a shorter last
// one.
struct DatagramHeader {
  static constexpr size_t kEncodedBytes = 21;
  static constexpr uint32_t kUrgencyOffset = 8;
  // The byte at kUrgencyOffset selects one socket of a listening node: an Urgency, or one of these.
  static constexpr uint8_t kHandshakeQueue = 4;
  static constexpr uint8_t kStreamQueue = 5;
  // Marks the counters of a session stream, which thus has keys and a replay window of its own.
  static constexpr uint64_t kStreamFlag = uint64_t{1} << 63U;
  static constexpr size_t kMaxSegmentCount = 10;

  size_t get_segment_stride() const { return (body_size + segment_count - 1) / segment_count; }

  uint64_t channel_id = 0;
  Urgency urgency = Urgency::kImmediate;
  uint64_t counter = 0;
  uint16_t body_size = 0;
  uint8_t segment_count = 1;
  uint8_t segment_index = 0;
  BATCHSTORE_FIELDS(channel_id, urgency, counter, body_size, segment_count, segment_index)
};

using EncodedDatagramHeader = std::array<std::byte, DatagramHeader::kEncodedBytes>;
EncodedDatagramHeader encode_datagram_header(const DatagramHeader& header);

// Returns the capacity of a datagram whose packets have up to `packet_bytes` of UDP payload.
size_t get_datagram_bytes(size_t packet_bytes);
// Returns the size of a packet that tests a path. It is a full one, because a path with a wrong MTU can carry
// TCP and small packets but drop large ones.
size_t get_probe_bytes(size_t packet_bytes);
// Includes kFrameOverheadBytes per frame.
size_t get_framed_bytes(std::span<const SplitFrame> frames);

// The keys of one direction of a channel. Each protects 2^kEpochShift consecutive counter values.
class DatagramKey {
 public:
  static constexpr unsigned kEpochShift = 20;

  explicit DatagramKey(const Secret& secret) : secret_(secret) {}

  // Both work in place. `body` ends with an AesGcmTag. A sender must use each counter value once.
  void seal_body(AesGcm& cipher, const DatagramHeader& header, MutableBytes body);
  [[nodiscard]] bool open_body(AesGcm& cipher, const DatagramHeader& header, MutableBytes body);

 private:
  AesGcmParameters get_parameters(uint64_t counter, const EncodedDatagramHeader& header);

  uint64_t epoch_ = UINT64_MAX;  // Of key_.
  Secret key_;
  Secret secret_;
};

// Joins the segments of one channel's datagrams, in any order. A new datagram displaces the oldest.
class SegmentAssembler {
 public:
  static constexpr size_t kMaxIncompleteCount = 4;

  // Returns a chunk with the header.body_size bytes of the body if `segment` completes it, and otherwise
  // null.
  ChunkPointer add_segment(const DatagramHeader& header, Bytes segment, ChunkPool& pool);

 private:
  struct IncompleteBody {
    std::tuple<uint64_t, uint16_t, uint8_t> key;  // The header's counter, body_size and segment_count.
    uint32_t missing_segments = 0;                // A bit for each index.
    ChunkPointer body;
  };

  std::vector<IncompleteBody> incomplete_bodies_;
};

}  // namespace batchstore
