#include "server/read/reply_sender.h"

#include "common/bytes.h"

namespace batchstore {
namespace {

constexpr size_t kMinPinnedBytes = 512;   // Smaller symbols are copied.
constexpr size_t kPrefetchedBytes = 576;  // Beyond these, the hardware prefetcher keeps up with a copy.
// With this many deltas per read, half as many reads would shorten the queues by at most a tenth.
constexpr uint64_t kWriteBoundDeltasPerRead = 4;
// A server counts as write-bound from half of this surplus, so for up to 32 replies after its last delta.
constexpr uint64_t kMaxWriteSurplus = 256;

}  // namespace

void ReplySender::encode_reply_head(std::byte* output, uint64_t tag, ReplyCode code, size_t symbol_bytes) {
  write_surplus_ += status_.deltas_prepared - std::exchange(counted_delta_count_, status_.deltas_prepared);
  write_surplus_ =
      std::clamp(write_surplus_, kWriteBoundDeltasPerRead, kMaxWriteSurplus) - kWriteBoundDeltasPerRead;
  wire::encode_into(output, SymbolReply::kType, tag, code,
                    /*is_write_bound=*/write_surplus_ >= kMaxWriteSurplus / 2,
                    static_cast<uint32_t>(symbol_bytes));
}

SplitFrame& ReplySender::add_frame(Destination destination, uint64_t tag, ReplyCode code,
                                   size_t symbol_bytes) {
  const size_t frame_bytes = kFrameOverheadBytes + kSymbolReplyHeadBytes + symbol_bytes;
  if (destination != destination_ || frames_.size() == kMaxFramesPerSend ||
      byte_count_ + frame_bytes > capacity_)
    flush_replies();
  if (frames_.empty()) {
    destination_ = destination;
    capacity_ = destination.is_datagram ? network_.get_datagram_capacity(destination.connection) : SIZE_MAX;
  }
  byte_count_ += frame_bytes;
  ReplyHead& head = heads_[frames_.size()];
  encode_reply_head(head.data(), tag, code, symbol_bytes);
  return frames_.emplace_back(SplitFrame{head});
}

void ReplySender::add_reply(Destination destination, uint64_t tag, ReplyCode code, Bytes symbol) {
  if (!destination.is_datagram) {  // The stream's own queue merges the replies.
    std::byte* const frame =
        network_.append_frame(destination.connection, kSymbolReplyHeadBytes + symbol.size());
    encode_reply_head(frame, tag, code, symbol.size());
    std::ranges::copy(symbol, frame + kSymbolReplyHeadBytes);
    return;
  }
  SplitFrame& frame = add_frame(destination, tag, code, symbol.size());
  Buffer& copy = copied_symbols_[frames_.size() - 1];
  copy.assign(symbol.begin(), symbol.end());
  frame.body = copy;
  if (!timer_->is_set()) timer_->set_deadline(Duration{});
}

void ReplySender::add_borrowed_reply(Destination destination, uint64_t tag, Bytes symbol) {
  SplitFrame& frame = add_frame(destination, tag, ReplyCode::kOk, symbol.size());
  frame.body = symbol;
  if (!destination.is_datagram && symbol.size() >= kMinPinnedBytes)
    frame.body_pin = &pins_[frames_.size() - 1];
}

void ReplySender::flush_replies() {
  if (frames_.empty()) return;
  // In a loop of their own, the first accesses to the symbols overlap.
  for (const SplitFrame& frame : frames_) {
    if (frame.body_pin != nullptr) {
      *frame.body_pin = replica_.get_store().pin_cached_symbol(frame.body);
    } else {
      prefetch_bytes(frame.body.first(std::min(frame.body.size(), kPrefetchedBytes)));
    }
  }
  if (!destination_.is_datagram ||
      !network_.try_send_datagram(destination_.connection, frames_, Urgency::kImmediate))
    network_.send_frames(destination_.connection, frames_);
  for (const SplitFrame& frame : frames_) {
    if (frame.body_pin != nullptr) *frame.body_pin = {};
  }
  frames_.clear();
  byte_count_ = 0;
  timer_->cancel();
}

}  // namespace batchstore
