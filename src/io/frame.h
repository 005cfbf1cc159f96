// Framing of a TCP stream: a 32-bit header, then the payload. See docs/formats/wire.md.
#pragma once

#include <absl/status/statusor.h>
#include <sys/uio.h>

#include <array>

#include "io/chunk_pool.h"
#include "io/network.h"

namespace batchstore {

// The payload's size, plus a flag for the frames that the transport handles itself.
using FrameHeader = uint32_t;
inline constexpr FrameHeader kErrorFrameFlag = 1U << 31U;  // The cause for closing the connection.
inline constexpr FrameHeader kRenewalFrameFlag =
    1U << 30U;  // The proof of a rotated secret, or an acceptor's ticket.
static_assert(sizeof(FrameHeader) == kFrameOverheadBytes);

// The payload limit of the frames with a flag.
inline constexpr size_t kMaxControlFrameBytes = 256;

absl::Status make_frame_size_error(size_t size, size_t max_size);

Buffer encode_frame(Bytes payload, FrameHeader flags = 0);
// Truncates the message of `cause` to fit.
Buffer encode_error_frame(const absl::Status& cause);

// The argument of one sendmsg: at most kMaxFramesPerSend frames, whose memory must outlive this object.
class GatheredFrames {
 public:
  // Copies `bytes`, which must be the first piece and at most twice kMaxCopiedBytes.
  void append_prefix(Bytes bytes) { copy_bytes(bytes); }
  void append_frame(const SplitFrame& frame);
  std::span<iovec> get_pieces() { return {pieces_.data(), piece_count_}; }

 private:
  // The kernel's cost per piece exceeds that of copying this much, so small neighbors become one piece.
  static constexpr size_t kMaxCopiedBytes = 16;

  void copy_bytes(Bytes bytes);
  void add_piece(Bytes bytes);

  size_t piece_count_ = 0;
  size_t copied_size_ = 0;
  std::array<std::byte, (kMaxFramesPerSend + 2) * (kFrameOverheadBytes + kMaxCopiedBytes)> copies_;
  std::array<iovec, 3 * kMaxFramesPerSend + 1> pieces_;
};

// Splits a stream into frames. It copies, and holds memory for, only a frame that spans several inputs.
class FrameReader {
 public:
  // Consumes `input` up to the end of the next frame and returns its payload, which is valid until the next
  // call. Returns an empty span once `input` is exhausted. Fails on an error frame, an empty frame or a
  // payload above `max_size`; the reader is unusable afterwards.
  absl::StatusOr<Bytes> read_frame(Bytes& input, size_t max_size, ChunkPool& pool);

  size_t get_buffered_bytes() const { return partial_payload_ ? partial_payload_->capacity : 0; }
  // What the incomplete frame still lacks, roughly.
  size_t get_missing_bytes() const {
    return partial_payload_ ? partial_payload_->capacity - partial_payload_->end : 0;
  }
  // Whether the failure of read_frame was an error frame.
  bool has_error_frame() const { return (header_ & kErrorFrameFlag) != 0; }
  // Whether the last payload of read_frame was that of a renewal frame.
  bool has_renewal_frame() const { return (header_ & kRenewalFrameFlag) != 0; }

 private:
  Bytes read_payload(Bytes& input, size_t size, ChunkPool& pool);

  ChunkPointer partial_payload_;
  FrameHeader header_ = 0;
  uint8_t header_size_ = 0;  // Bytes of header_ received so far.
};

}  // namespace batchstore
