#include "io/stream_output.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/bytes.h"

namespace batchstore {
namespace {

// A frame's head and body are two pieces, so this is the next frame's body.
constexpr ptrdiff_t kPrefetchDistance = 2;
constexpr size_t kMaxPrefetchedBytes = 4096;
constexpr size_t kReservedPieces = 192;  // A server's part of a lookup of 4,096 rows usually fits.

}  // namespace

std::byte* StreamOutput::append_bytes(ChunkPool& pool, size_t size) {
  std::byte* const bytes = copies_.append_bytes(pool, size);
  // The memory was last used before an acknowledgement, so it has left the caches.
  copies_.prefetch_free_space(size);
  end_offset_ += size;
  if (Piece* last = pieces_.empty() ? nullptr : &pieces_.back();
      last != nullptr && !last->pin && last->bytes.data() + last->bytes.size() == bytes) {
    last->end_offset = end_offset_;
    last->bytes = {last->bytes.data(), last->bytes.size() + size};
  } else {
    pieces_.push_back({end_offset_, {bytes, size}});
  }
  return bytes;
}

void StreamOutput::append_pinned_bytes(Bytes bytes, MemoryPin pin) {
  pieces_.reserve(kReservedPieces);
  pieces_.push_back({end_offset_ += bytes.size(), bytes, std::move(pin)});
}

void StreamOutput::copy_bytes(uint64_t offset, MutableBytes output) const {
  for (auto piece = std::ranges::upper_bound(pieces_, offset, {}, &Piece::end_offset); !output.empty();
       ++piece) {
    if (piece->pin && pieces_.end() - piece > kPrefetchDistance) {
      const Bytes next = piece[kPrefetchDistance].bytes;
      prefetch_bytes(next.first(std::min(next.size(), kMaxPrefetchedBytes)));
    }
    const Bytes rest = piece->bytes.last(piece->end_offset - offset);
    const size_t size = std::min(rest.size(), output.size());
    std::memcpy(output.data(), rest.data(), size);
    output = output.subspan(size);
    offset += size;
  }
}

void StreamOutput::discard_until(uint64_t offset) {
  size_t copied_bytes = 0;
  while (first_offset_ < offset) {
    Piece& piece = pieces_[discarded_count_];
    const uint64_t end_offset = std::min(offset, piece.end_offset);
    if (!piece.pin) copied_bytes += end_offset - first_offset_;
    first_offset_ = end_offset;
    if (end_offset != piece.end_offset) break;
    piece.pin = {};
    ++discarded_count_;
  }
  copies_.discard_bytes(copied_bytes);
  if (2 * discarded_count_ < pieces_.size()) return;
  pieces_.erase(pieces_.begin(),
                pieces_.begin() + static_cast<ptrdiff_t>(std::exchange(discarded_count_, 0)));
  if (pieces_.empty()) pieces_ = std::vector<Piece>();
}

}  // namespace batchstore
