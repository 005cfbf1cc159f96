// Sending a server's symbols in bulk to a peer that catches up. See docs/rebuilds.md.
#pragma once

#include <vector>

#include "common/bit_set.h"
#include "protocol/message.h"

namespace batchstore {

inline constexpr size_t kMaxTransferBuckets = 1024;
// A reply lists the symbols beyond this size as failed.
inline constexpr size_t kMaxTransferBytes = size_t{4} << 20U;

struct BucketStripes {
  uint64_t bucket = 0;
  StripeSet stripes;
};

struct TransferRequest {
  static constexpr MessageType kType = MessageType::kTransferRequest;
  uint64_t request_id = 0;
  TableId table = 0;
  Position position = 0;
  Epoch epoch = 0;             // The requester's. The symbols are on its side of each restore.
  CommitIndex read_index = 0;  // Stable. Each row has its version at this index, or a later one.
  Duration timeout{};          // After that, the requester ignores the reply.
  std::vector<BucketStripes> buckets;
  BATCHSTORE_FIELDS(request_id, table, position, epoch, read_index, timeout, buckets)
};

// A requested stripe that is in neither set has a zero symbol.
struct TransferredStripes {
  StripeSet sent;    // They have bytes in TransferReply::symbols.
  StripeSet failed;  // The server cannot supply them. Any bytes of them are meaningless.
};

struct TransferReply {
  static constexpr MessageType kType = MessageType::kTransferReply;
  uint64_t request_id = 0;
  ReplyCode code = ReplyCode::kOk;          // kOk or kUnavailable.
  CommitIndex newest_index = 0;             // No symbol contains a later commit.
  Duration token_delay{};                   // From the request's arrival to its last token.
  std::vector<TransferredStripes> buckets;  // One for each requested bucket.
  Bytes symbols;                            // In the stored form, and in the order of the request.
  BATCHSTORE_FIELDS(request_id, code, newest_index, token_delay, buckets, symbols)
};

}  // namespace batchstore
