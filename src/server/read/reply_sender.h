// Sends SymbolReplies, as many per system call as possible.
#pragma once

#include <absl/container/inlined_vector.h>

#include "io/network.h"
#include "io/runtime.h"
#include "protocol/read_messages.h"
#include "protocol/status_messages.h"
#include "server/state/replica.h"

namespace batchstore {

// Replies leave at flush_replies, or else by the end of the event loop's turn.
class ReplySender {
 public:
  struct Destination {
    ConnectionId connection = 0;
    bool is_datagram = false;
    bool operator==(const Destination&) const = default;
  };

  ReplySender(Runtime& runtime, Network& network, Replica& replica, const ServerStatus& status)
      : network_(network),
        replica_(replica),
        status_(status),
        timer_(runtime.create_timer([this] { flush_replies(); })) {}

  // Copies `symbol`.
  void add_reply(Destination destination, uint64_t tag, ReplyCode code, Bytes symbol);
  // `symbol` starts a result of SymbolStore::find_cached_symbol. It must stay valid until flush_replies,
  // which the caller must call. A stream then pins it until its acknowledgement.
  void add_borrowed_reply(Destination destination, uint64_t tag, Bytes symbol);
  void flush_replies();

 private:
  using ReplyHead = std::array<std::byte, kSymbolReplyHeadBytes>;

  void encode_reply_head(std::byte* output, uint64_t tag, ReplyCode code, size_t symbol_bytes);
  // Appends a frame without a body, after a flush if the reply does not fit with the others.
  SplitFrame& add_frame(Destination destination, uint64_t tag, ReplyCode code, size_t symbol_bytes);

  Network& network_;
  Replica& replica_;
  const ServerStatus& status_;
  // The logged deltas less a multiple of the replies, within bounds. See SymbolReply::is_write_bound.
  uint64_t write_surplus_ = 0;
  uint64_t counted_delta_count_ = 0;
  std::unique_ptr<Timer> timer_;
  Destination destination_;
  size_t byte_count_ = 0;
  size_t capacity_ = 0;
  std::array<ReplyHead, kMaxFramesPerSend> heads_{};
  absl::InlinedVector<SplitFrame, kMaxFramesPerSend> frames_;
  std::array<Buffer, kMaxFramesPerSend> copied_symbols_;
  std::array<MemoryPin, kMaxFramesPerSend> pins_;
};

}  // namespace batchstore
