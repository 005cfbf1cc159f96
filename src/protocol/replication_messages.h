// Replicating and committing a write, and comparing digests. See docs/protocol.md.
#pragma once

#include "protocol/read_messages.h"

namespace batchstore {

struct AppliedWrite {
  uint64_t request_id = 0;
  Version version = 0;
};

// From a row's primary to each active holder. The base version is committed.
struct Prepare {
  static constexpr MessageType kType = MessageType::kPrepare;
  Epoch epoch = 0;
  Position sender = 0;
  uint64_t sequence = 0;  // Increases with each Prepare of one sender in one epoch.
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  std::vector<AppliedWrite> writes;  // The writes merged into this delta.
  Bytes delta;                       // The XOR of the row's records at the two versions.
  uint64_t delta_hash = 0;
  BATCHSTORE_FIELDS(epoch, sender, sequence, row, base_version, version, writes, delta, delta_hash)
};

// The Prepare is durable.
struct PrepareReply {
  static constexpr MessageType kType = MessageType::kPrepareReply;
  Epoch epoch = 0;
  uint64_t sequence = 0;
  BATCHSTORE_FIELDS(epoch, sequence)
};

struct CommitEntry {
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  CommitIndex index = 0;
  CommitIndex earlier_index = 0;  // For an inherited commit: an index that it had before, or 0 if unknown.

  CommitIndex get_earliest_index() const { return earlier_index != 0 ? earlier_index : index; }
};

// From a primary to the leader, once every active holder has answered. With version == base_version it
// commits nothing, and only confirms that the epoch is still current.
struct CommitRequest {
  static constexpr MessageType kType = MessageType::kCommitRequest;
  Epoch epoch = 0;
  CommitEntry entry;
  BATCHSTORE_FIELDS(epoch, entry)
};

// A request from a past epoch gets no reply.
struct CommitReply {
  static constexpr MessageType kType = MessageType::kCommitReply;
  Epoch epoch = 0;
  CommitEntry entry;
  BATCHSTORE_FIELDS(epoch, entry)
};

// From a primary whose write history is too short, to other in-sync holders of the row.
struct HistoryRequest {
  static constexpr MessageType kType = MessageType::kHistoryRequest;
  Epoch epoch = 0;
  uint64_t lookup_id = 0;
  uint64_t request_id = 0;  // This and `since` are the WriteRequest's.
  CommitIndex since = 0;
  BATCHSTORE_FIELDS(epoch, lookup_id, request_id, since)
};

struct HistoryReply {
  static constexpr MessageType kType = MessageType::kHistoryReply;
  Epoch epoch = 0;  // This and `lookup_id` are the request's.
  uint64_t lookup_id = 0;
  ReplyCode code = ReplyCode::kOk;  // kOk, kRetry or kHistoryTooShort.
  Version version = 0;  // kOk: the version written, or 0 if not committed through `applied_index`.
  CommitIndex applied_index = 0;
  BATCHSTORE_FIELDS(epoch, lookup_id, code, version, applied_index)
};

}  // namespace batchstore
