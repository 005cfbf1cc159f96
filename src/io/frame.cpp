#include "io/frame.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace batchstore {
namespace {

// The peer may be unauthenticated, so its text is escaped and its code is range-checked.
absl::Status decode_error_payload(Bytes payload) {
  auto code = static_cast<absl::StatusCode>(payload[0]);
  if (code == absl::StatusCode::kOk || code > absl::StatusCode::kUnauthenticated) {
    code = absl::StatusCode::kUnknown;
  }
  const absl::string_view text(reinterpret_cast<const char*>(payload.data()) + 1, payload.size() - 1);
  return {code, "closed by the peer: " + absl::CHexEscape(text)};
}

// Moves up to `size` bytes from `input` to `output`, and returns their count.
size_t move_bytes(Bytes& input, std::byte* output, size_t size) {
  size = std::min(size, input.size());
  std::copy_n(input.data(), size, output);
  input = input.subspan(size);
  return size;
}

}  // namespace

absl::Status make_frame_size_error(size_t size, size_t max_size) {
  return absl::InvalidArgumentError(
      fmt::format("frame size {} is outside the limits of 1 to {} bytes", size, max_size));
}

Buffer encode_frame(Bytes payload, FrameHeader flags) {
  const FrameHeader header = flags | static_cast<FrameHeader>(payload.size());
  Buffer frame(sizeof header + payload.size());
  std::memcpy(frame.data(), &header, sizeof header);
  std::ranges::copy(payload, frame.begin() + sizeof header);
  return frame;
}

Buffer encode_error_frame(const absl::Status& cause) {
  const std::string payload =
      static_cast<char>(cause.code()) + std::string(cause.message().substr(0, kMaxControlFrameBytes - 1));
  return encode_frame(std::as_bytes(std::span(payload)), kErrorFrameFlag);
}

void GatheredFrames::append_frame(const SplitFrame& frame) {
  const auto header = static_cast<FrameHeader>(frame.size());
  copy_bytes(std::as_bytes(std::span(&header, 1)));
  frame.head.size() <= kMaxCopiedBytes ? copy_bytes(frame.head) : add_piece(frame.head);
  add_piece(frame.body);
}

void GatheredFrames::copy_bytes(Bytes bytes) {
  const MutableBytes copy = std::span(copies_).subspan(copied_size_, bytes.size());
  std::ranges::copy(bytes, copy.begin());
  copied_size_ += bytes.size();
  add_piece(copy);
}

void GatheredFrames::add_piece(Bytes bytes) {
  if (bytes.empty()) return;
  iovec* const last = piece_count_ == 0 ? nullptr : &pieces_[piece_count_ - 1];
  if (last != nullptr && static_cast<std::byte*>(last->iov_base) + last->iov_len == bytes.data()) {
    last->iov_len += bytes.size();
  } else {
    pieces_[piece_count_++] = {const_cast<std::byte*>(bytes.data()), bytes.size()};
  }
}

absl::StatusOr<Bytes> FrameReader::read_frame(Bytes& input, size_t max_size, ChunkPool& pool) {
  if (header_size_ < sizeof header_) {
    partial_payload_.reset();
    header_size_ += static_cast<uint8_t>(move_bytes(
        input, reinterpret_cast<std::byte*>(&header_) + header_size_, sizeof header_ - header_size_));
    if (header_size_ < sizeof header_) return Bytes();
  }
  const size_t size = header_ & ~(kErrorFrameFlag | kRenewalFrameFlag);
  if (size != header_) max_size = kMaxControlFrameBytes;
  if (size == 0 || size > max_size) {
    header_ = 0;
    return make_frame_size_error(size, max_size);
  }
  const Bytes payload = read_payload(input, size, pool);
  if (payload.empty()) return payload;
  header_size_ = 0;
  if (has_error_frame()) return decode_error_payload(payload);
  return payload;
}

Bytes FrameReader::read_payload(Bytes& input, size_t size, ChunkPool& pool) {
  if (!partial_payload_) {
    if (input.size() >= size) return std::exchange(input, input.subspan(size)).first(size);
    partial_payload_ = pool.allocate_chunk(size);
  }
  Chunk& chunk = *partial_payload_;
  chunk.end += static_cast<uint32_t>(move_bytes(input, chunk.get_data() + chunk.end, size - chunk.end));
  return chunk.end == size ? Bytes(chunk.get_data(), size) : Bytes();
}

}  // namespace batchstore
