// Row writes and imports, from a client to servers.
#pragma once

#include "placement/key_layout.h"
#include "protocol/keyed_row.h"
#include "protocol/message.h"
#include "protocol/row_update.h"

namespace batchstore {

// What a queued or replicated row costs beyond its content, in the windows of clients and primaries.
inline constexpr size_t kWriteOverheadBytes = 256;
// A WriteRequest or Prepare takes no further row once it has this size.
inline constexpr size_t kFullWriteMessageBytes = size_t{256} << 10U;

// The last two apply only to keyed tables. See protocol/keyed_row.h.
enum class WriteKind : uint8_t { kPut, kAdd, kCompareAndSet, kUpdate, kDelete, kSwapPage };

// What all writes of one call share.
struct WriteOperation {
  TableId table = 0;
  uint64_t creation_id = 0;  // See has_identity. Table ids repeat after a cluster has been restored.
  WriteKind kind = WriteKind::kPut;
  Version expected_version = 0;  // For kCompareAndSet.
  RowUpdate update;              // For kUpdate.
  uint64_t incarnation = 0;      // A primary accepts only that of its catalog.
  BATCHSTORE_FIELDS(table, creation_id, kind, expected_version, update, incarnation)

  // Returns the size of each RowWrite::input, without and with the KeyedInput that a keyed table's begin
  // with.
  size_t get_value_bytes(const TableSpec& spec) const {
    if (kind == WriteKind::kDelete) return 0;
    if (kind == WriteKind::kSwapPage) return get_page_bytes(get_page_capacity(spec));
    return kind == WriteKind::kUpdate ? get_update_bytes(spec.options, update) : get_row_bytes(spec.options);
  }
  size_t get_input_bytes(const TableSpec& spec) const {
    return get_value_bytes(spec) + (spec.is_keyed() ? sizeof(KeyedInput) : 0);
  }
  TableId get_state_table() const { return kind == WriteKind::kUpdate ? update.state_table : 0; }
};

// A retry repeats request_id, and is applied at most once.
struct RowWrite {
  uint64_t request_id = 0;  // Counts up from a random 64-bit value.
  // A commit index of the group that the client saw before it sent the first attempt that is still in
  // doubt. With no attempt in doubt, it is the newest that the client has seen.
  CommitIndex since = 0;
  uint64_t row = 0;
  uint64_t input_hash = 0;  // hash_row_content(table, row, input).
  Bytes input;
  BATCHSTORE_FIELDS(request_id, since, row, input_hash, input)
};

// Sent to the primary of the rows. Each write succeeds or fails by itself.
struct WriteRequest {
  static constexpr MessageType kType = MessageType::kWriteRequest;
  WriteOperation operation;
  // Until the call times out. A write that has not started by then is answered with kBusy.
  Duration remaining_time = Duration::max();
  bool is_single_row_call = false;
  std::vector<RowWrite> writes;
  BATCHSTORE_FIELDS(operation, remaining_time, is_single_row_call, writes)
};

// A WriteRequest for another server to pass on to the primary.
struct RelayedWriteRequest {
  static constexpr MessageType kType = MessageType::kWriteRequest;
  WriteRequest request;
  Bytes extension;  // Begins with the primary's ServerId.
  BATCHSTORE_FIELDS(request, extension)
};

// An attempt is in doubt from when it is sent until its result has is_in_doubt = false. kOk settles all
// attempts, and so do kTableMoved, kPreconditionFailed, and kVersionMismatch if the expected version cannot
// return; kUnwrittenRow and kNonFinite do not, since a delayed attempt can find another value. After
// kHistoryTooShort the client retries with a newer `since` if no attempt is in doubt, and reports an unknown
// outcome otherwise.
struct WriteResult {
  uint64_t request_id = 0;
  ReplyCode code = ReplyCode::kOk;
  bool is_in_doubt = false;
  // kOk: the version written. kVersionMismatch: the current one.
  Version version = 0;
  BATCHSTORE_FIELDS(request_id, code, is_in_doubt, version)
};

// The results of one turn of the primary's event loop, for any requests of the connection.
struct WriteReply {
  static constexpr MessageType kType = MessageType::kWriteReply;
  CommitIndex commit_index = 0;
  Duration retry_delay{};  // For the results with kBusy.
  std::vector<WriteResult> results;
  BATCHSTORE_FIELDS(commit_index, retry_delay, results)
};

// Symbols for a table in TableState::kImporting. Each part of the import has one connection per server.
// The client keeps at most kMaxImportWindowBytes unanswered per server, or one request if that is larger.
struct ImportRequest {
  static constexpr MessageType kType = MessageType::kImportRequest;
  struct Run {
    StripeId first_stripe = 0;
    uint64_t stripe_count = 0;  // Within one bucket.
  };
  TableId table = 0;
  Position position = 0;
  std::vector<Run> runs;
  // For each stripe, the XOR of its row records at kImportedVersion; unused slots are zero. The destination
  // of a migration gets symbols in their stored form instead, which replace earlier ones.
  Bytes symbols;
  uint64_t symbols_hash = 0;  // hash_bytes(symbols).
  // Set by part 0 after all parts are sent. The server answers kOk once the table is durable, provided that
  // it stores total_stripe_count symbols of it.
  bool is_last = false;
  uint64_t total_stripe_count = 0;  // A migration's first request has its estimate, for the space check.
  bool needs_sync =
      false;  // The reply waits until the answered requests are durable. More symbols may follow.
  BATCHSTORE_FIELDS(table, position, runs, symbols_hash, needs_sync, is_last, total_stripe_count, symbols)
};

inline constexpr size_t kMaxImportWindowBytes = size_t{4} << 20U;
// The windows of all parts for one server, counted in stored symbols, which include their versions.
inline constexpr size_t kMaxSharedImportWindowBytes = size_t{16} << 20U;

// One per request, in request order. kRetry: the server does not know the table or its position yet, and
// stored nothing; an empty request tests for that. After any other error, the server is left out of the
// import and rebuilds the table once it is published.
struct ImportReply {
  static constexpr MessageType kType = MessageType::kImportReply;
  TableId table = 0;
  ReplyCode code = ReplyCode::kOk;
  BATCHSTORE_FIELDS(table, code)
};

}  // namespace batchstore
