// Comparing a server's symbols with its peers'. See docs/protocol.md.
#pragma once

#include <vector>

#include "protocol/message.h"

namespace batchstore {

inline constexpr size_t kMaxDigestBuckets = 4096;
inline constexpr size_t kMaxTagBuckets = 64;

enum class DigestKind : uint8_t {
  kBucketDigests,  // One digest for each of DigestRequest::buckets.
  kTags,           // One tag for each of their stripes.
  // The buckets, from the one in DigestRequest::buckets on, that the requester holds and in which the server
  // has a symbol or a delta. One more element follows: the first bucket that the list does not cover.
  kUsedBuckets,
};

// Asks about the server's symbols at a stable read index.
struct DigestRequest {
  static constexpr MessageType kType = MessageType::kDigestRequest;
  uint64_t request_id = 0;
  TableId table = 0;
  Position position = 0;
  Position requester = 0;
  CommitIndex read_index = 0;
  DigestKind kind = DigestKind::kBucketDigests;
  std::vector<uint64_t> buckets;
  BATCHSTORE_FIELDS(request_id, table, position, requester, read_index, kind, buckets)
};

struct DigestReply {
  static constexpr MessageType kType = MessageType::kDigestReply;
  uint64_t request_id = 0;
  ReplyCode code = ReplyCode::kOk;      // kOk or kUnavailable.
  std::vector<uint64_t> values;         // A digest or tag that the server cannot compute is random.
  std::vector<uint16_t> symbol_counts;  // For kBucketDigests: what the server stores of each bucket.
  uint64_t store_symbol_count = 0;      // What it stores of all tables.
  BATCHSTORE_FIELDS(request_id, code, values, symbol_counts, store_symbol_count)
};

}  // namespace batchstore
