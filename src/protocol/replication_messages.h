// Replicating and committing writes, fetching skipped deltas, and comparing digests. See docs/protocol.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include "common/bit_set.h"
#include "common/bytes.h"
#include "protocol/log_stamp.h"
#include "protocol/read_messages.h"

namespace batchstore {

inline constexpr size_t kMaxFetchedDeltas = 128;  // Per DeltaRequest.

struct AppliedWrite {
  uint64_t request_id = 0;
  Version version = 0;
};
using AppliedWrites = absl::InlinedVector<AppliedWrite, 1>;

// One step of a row from a committed version to the next. A *blind* put does not know that version, and has
// its own as base_version: any commit of a higher version supersedes it. It is always an image.
struct RowDelta {
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  AppliedWrites writes;  // The writes merged into this delta.
  Bytes bytes;           // The XOR of the row's records at the two versions, unless `is_image`.
  // If not 0, the delta commits only together with that table's delta of the same stripe, slot and version.
  TableId anchor_table = 0;
  bool is_image = false;  // `bytes` is the row's record at `version`. Only replicated layouts use images.
  BATCHSTORE_FIELDS(row, base_version, version, writes, bytes, anchor_table, is_image)
};

// The deltas of rows of one table and RowClass, and of their optimizer states. They have the same holders and
// primary, and commit in one step.
struct DeltaUnit {
  uint64_t sequence = 0;  // Identifies the unit within its sender's process.
  Epoch epoch = 0;        // In which the sender prepared it.
  std::vector<RowDelta> deltas;
  BATCHSTORE_FIELDS(sequence, epoch, deltas)
};

// Returns the encoding of `values`, followed by its hash_bytes. A corrupted delta would damage every holder.
template <typename... Values>
Buffer encode_with_hash(const Values&... values) {
  const size_t size = wire::get_encoded_size(values...);
  Buffer encoded(size + sizeof(uint64_t));
  wire::encode_into(encoded.data(), values...);
  wire::encode_into(&encoded[size], hash_bytes(Bytes(encoded).first(size)));
  return encoded;
}

template <typename Value>
[[nodiscard]] bool decode_with_hash(Bytes encoded, Value& value) {
  uint64_t hash = 0;
  if (encoded.size() < sizeof hash) return false;
  const Bytes content = encoded.first(encoded.size() - sizeof hash);
  // The hash goes first, because its sequential reads load the CPU's cache faster.
  return wire::decode(encoded.last(sizeof hash), hash) && hash == hash_bytes(content) &&
         wire::decode(content, value);
}

// Asks a holder to pass a unit on.
struct Forwarding {
  uint64_t sequence = 0;  // The DeltaUnit's.
  absl::InlinedVector<Position, 8> holders;
  BATCHSTORE_FIELDS(sequence, holders)
};

// From a primary or a forwarder to an active holder.
struct Prepare {
  static constexpr MessageType kType = MessageType::kPrepare;
  CommitIndex applied_index =
      0;  // The primary's, or the lowest of several. No unit has committed at or before it.
  bool is_datagram = false;
  absl::InlinedVector<Bytes, 1> units;  // Each is a DeltaUnit, from encode_with_hash.
  std::vector<Forwarding> forwardings;  // To a forwarder: one per unit.
  // From a forwarder: one per unit. The reply names these, because the primaries' sequences may be equal.
  absl::InlinedVector<uint64_t, 4> reply_ids;
  BATCHSTORE_FIELDS(applied_index, is_datagram, units, forwardings, reply_ids)
};

// A holder's answer to some units of a PREPARE.
struct HolderAnswer {
  Epoch reachable_epoch = 0;  // Member::reachable_epoch of the holder, in its view when it logged the units.
  bool is_durable = false;    // Otherwise the units must be sent again.
  LogStamp durable_stamp = 0;
  absl::InlinedVector<uint64_t, 1> sequences;
  BATCHSTORE_FIELDS(reachable_epoch, is_durable, durable_stamp, sequences)
};

struct ForwardedReply {
  Position holder = 0;
  ServerId server = 0;  // That answered. The primary's view may have another one at that position.
  HolderAnswer answer;  // Also a refusal if the forwarder cannot reach the holder.
  BATCHSTORE_FIELDS(holder, server, answer)
};

// A forwarder sets only `forwarded_replies`.
struct PrepareReply {
  static constexpr MessageType kType = MessageType::kPrepareReply;
  HolderAnswer answer;
  bool answers_datagram = false;
  bool has_reply_ids = false;  // As the sequences of `answer`.
  std::vector<ForwardedReply> forwarded_replies;
  BATCHSTORE_FIELDS(answer, answers_datagram, has_reply_ids, forwarded_replies)
};

struct CommitEntry {
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  CommitIndex index = 0;
};

// A unit without entries commits nothing, and only confirms that its sender is still the primary.
struct CommitUnit {
  uint64_t sequence = 0;  // This and `prepare_epoch` are the DeltaUnit's.
  Epoch prepare_epoch = 0;
  bool is_roll_forward = false;
  PositionSet synced_holders;  // The holders that have synced it.
  absl::InlinedVector<CommitEntry, 1> entries;
  BATCHSTORE_FIELDS(sequence, prepare_epoch, is_roll_forward, synced_holders, entries)
};

struct HolderStamp {
  LogStamp stamp = 0;
  ServerId server = 0;
  BATCHSTORE_FIELDS(stamp, server)
};

// From a primary to the leader. A unit that is not answered before the next Fence has not committed.
struct CommitRequest {
  static constexpr MessageType kType = MessageType::kCommitRequest;
  Epoch epoch = 0;
  std::vector<CommitUnit> units;
  // The holders' stamps that have risen since the last request of this epoch. They cover all synced units.
  std::vector<HolderStamp> stamps;
  BATCHSTORE_FIELDS(epoch, units, stamps)
};

struct CommittedUnit {
  uint64_t sequence = 0;
  CommitIndex first_index = 0;  // The unit's entries have consecutive indexes.
};

struct CommitReply {
  static constexpr MessageType kType = MessageType::kCommitReply;
  std::vector<CommittedUnit> units;
  BATCHSTORE_FIELDS(units)
};

struct DeltaId {
  RowKey row;
  Version version = 0;
  auto operator<=>(const DeltaId&) const = default;
};

// From a holder that a commit has skipped to another holder.
struct DeltaRequest {
  static constexpr MessageType kType = MessageType::kDeltaRequest;
  std::vector<DeltaId> deltas;
  BATCHSTORE_FIELDS(deltas)
};

struct DeltaReply {
  static constexpr MessageType kType = MessageType::kDeltaReply;
  Bytes deltas;  // A vector of RowDelta, from encode_with_hash.
  std::vector<DeltaId> absent_deltas;
  BATCHSTORE_FIELDS(deltas, absent_deltas)
};

// From a primary whose write history is too short, to other in-sync holders of the row.
struct HistoryRequest {
  static constexpr MessageType kType = MessageType::kHistoryRequest;
  Epoch epoch = 0;
  uint64_t query_id = 0;
  RowKey row;
  uint64_t request_id = 0;  // This and `since` are the WriteRequest's.
  CommitIndex since = 0;
  BATCHSTORE_FIELDS(epoch, query_id, row, request_id, since)
};

struct HistoryReply {
  static constexpr MessageType kType = MessageType::kHistoryReply;
  Epoch epoch = 0;  // This and `query_id` are the request's.
  uint64_t query_id = 0;
  ReplyCode code = ReplyCode::kOk;  // kOk, kRetry or kHistoryTooShort.
  Version version = 0;  // kOk: the version written, or 0 if not committed through `applied_index`.
  CommitIndex applied_index = 0;
  BATCHSTORE_FIELDS(epoch, query_id, code, version, applied_index)
};

}  // namespace batchstore
