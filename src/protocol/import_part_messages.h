// How the processes of one import find each other, through the leader of their pool's first group.
#pragma once

#include "common/errors.h"
#include "protocol/catalog_messages.h"

namespace batchstore {

// The whole state of one part. Each part repeats it until the import ends, so a new leader needs no history.
struct ImportPartRequest {
  static constexpr MessageType kType = MessageType::kImportPartRequest;
  uint64_t request_id = 0;
  TableSpec table;  // Part 0 creates it. In the other parts, the id is 0 until they start.
  ImportPart part;
  uint64_t process_id = 0;          // Random.
  int64_t timeout_nanoseconds = 0;  // The leader forgets the part after this long without a request.
  bool is_registered = false;       // Unless set, the request replaces another process with this part.
  uint64_t started_membership = 0;  // ImportPartReply::membership when the part started, or 0 before.
  uint64_t row_count = 0;
  uint64_t progress_count = 0;  // Increases whenever the part makes progress.
  bool is_sent = false;         // Each server has written all of the part's symbols, or was left out.
  uint64_t source_id = 0;       // RowSource::source_id.
  uint64_t content_hash = 0;    // Of all rows, or 0 until it is computed.
};
BATCHSTORE_DECLARE_PROTOBUF(ImportPartRequest);

struct ImportPartReply {
  static constexpr MessageType kType = MessageType::kImportPartReply;
  uint64_t request_id = 0;
  // kOk, kNotLeader, kRetry (no lease), kBusy, kUnknownTable (dropped or replaced), kInvalidArgument (differs
  // from part 0).
  ReplyCode code = ReplyCode::kOk;
  std::string cause;
  bool is_published = false;        // If set, the fields below are not.
  TableSpec table;                  // Of part 0.
  uint64_t started_membership = 0;  // Of part 0.
  uint64_t membership = 0;          // A nonzero hash of all parts' process ids, or 0 if a part is missing.
  uint32_t missing_part = 0;        // The lowest missing index, if `membership` is 0.
  // Sums over the parts other than the requester.
  uint64_t row_count = 0;
  uint64_t progress_count = 0;
  uint32_t sent_part_count = 0;
  bool has_equal_rows = false;  // All parts have the same source_id, or the same nonzero content_hash.
};
BATCHSTORE_DECLARE_PROTOBUF(ImportPartReply);

inline bool is_valid_part(const ImportPart& part) {
  return part.index < part.count && part.count <= kMaxImportParts;
}

inline absl::Status validate_part(const ImportPart& part) {
  if (is_valid_part(part)) return absl::OkStatus();
  return make_invalid_argument("part {}/{} must satisfy index < count <= {}", part.index, part.count,
                               kMaxImportParts);
}

}  // namespace batchstore
