// The read path: a plan from the group's leader, then symbols from the servers that it names.
#pragma once

#include <vector>

#include "code/layout.h"
#include "protocol/generation_range.h"
#include "protocol/message.h"

namespace batchstore {

// Items per PlanRequest or ReadRequest.
inline constexpr size_t kMaxPlanItems = 8192;
// Rows of a lookup that may use the small lane.
inline constexpr size_t kMaxSmallLookupRows = 256;
// Tables of one lookup. One table may count several times.
inline constexpr size_t kMaxLookupTables = 4096;
inline constexpr size_t kMaxExcludedServers = 64;
// A server answers kBusy to reads on a connection that has more than this queued for sending.
inline constexpr size_t kMaxQueuedReplyBytes = size_t{8} << 20U;
// PlanItem::slot of a request for a whole symbol.
inline constexpr Slot kNoSlot = 0xffff;

struct PlanItem {
  StripeId stripe = 0;
  uint16_t pattern = 0;
  Position position = 0;  // For a row: its plain position.
  Slot slot = kNoSlot;
  uint16_t table_index = 0;  // Into PlanRequest::tables.
};

struct RowKey {
  StripeId stripe = 0;
  TableId table = 0;
  uint32_t slot = 0;
  auto operator<=>(const RowKey&) const = default;
};

// Where a lookup expects the rows that resizes have added. A cold copy can undo a resize.
struct ExtentCheck {
  uint64_t row_count = 0;   // The highest such id plus 1, or 0 if there is none.
  uint64_t hash = 0;        // hash_extents(table, row_count).
  uint64_t generation = 0;  // TableSpec::generation. A leader with an older catalog may yet apply the resize.
};

struct PlanTable {
  TableId id = 0;
  uint64_t creation_id =
      0;  // TableSpec::creation_id, or 0. A cluster restored from a backup reuses table ids.
  ExtentCheck extent_check;
  BATCHSTORE_FIELDS(id, creation_id, extent_check)
};

// Lets the leader finish the lookups that need several plans before it starts more of them.
struct LookupProgress {
  uint32_t plan_count = 1;  // Of the whole lookup, in the group where it needs the most.
  bool has_grants = false;  // Some leader has admitted one of its plans.
  BATCHSTORE_FIELDS(plan_count, has_grants)
};

// The body of an EncodedPlanRequest is BATCHSTORE_FIELDS, and then cached_items and items as in plan_items.h.
struct PlanRequest {
  RowKey get_row_key(const PlanItem& item) const {
    return {item.stripe, tables[item.table_index].id, item.slot};
  }

  uint64_t request_id = 0;
  std::vector<PlanTable> tables;  // The request is refused as a whole if one of them is.
  bool is_bulk = false;  // Uses Lane::kBulk. Required for background reads, and above kMaxSmallLookupRows.
  bool is_background = false;
  uint32_t refusal_count = 0;              // Of earlier requests for these items, with kBusy.
  uint32_t remaining_rounds = UINT32_MAX;  // Until the call times out.
  uint64_t cache_id = 0;                   // Equal for the clients that share a cache.
  // The position of the last reply that the cache has applied, or zeros. cache_read_index may be of an
  // earlier one.
  uint64_t change_log_id = 0;
  uint64_t cache_cursor = 0;
  CommitIndex cache_read_index{};
  std::vector<PlanItem> cached_items;  // Rows that the client needs only if they have changed since then.
  // Empty if all are 0, or by cached item: it may also lack this many changes before cache_cursor.
  std::vector<uint32_t> cached_ages;
  std::vector<PlanItem> items;  // A request with nothing to read is answered at once.
  std::vector<Position> excluded;
  bool allows_copies = false;  // The reply may have copy_grants.
  std::vector<ServerId>
      excluded_servers;  // No copy on these servers, or at an excluded position, is granted.
  LookupProgress progress;
  BATCHSTORE_FIELDS(is_bulk, tables, is_background, progress, refusal_count, cache_id, change_log_id,
                    cache_cursor, cache_read_index, cached_ages, excluded, allows_copies, excluded_servers)
};

struct Grant {
  uint32_t position : 10 = 0;
  uint32_t round_offset : 22 = 0;
};

// Consecutive round offsets.
struct RoundRun {
  uint32_t round_offset : 22 = 0;
  uint32_t count : 10 = 0;
};

// Names the hot copies of one row for as long as one leader tracks that row's commits. Random, and never 0.
using CopyId = uint64_t;

// Item number `item` is read from a hot copy. `server` may be a spare, or belong to another group.
struct CopyGrant {
  uint32_t item = 0;
  ServerId server = 0;
  Epoch term = 0;             // Of the server's own group, like `round`.
  uint32_t round_offset = 0;  // The rounds from the plan until `round`.
  Round round = 0;
  CopyId copy = 0;
  Version min_version = 0;  // An older record is stale.
};

// The row in `slot` of the stripe of item number `item` is committed at `version`. Sorted by item.
struct Pin {
  uint32_t item = 0;
  uint32_t slot = 0;
  Version version = 0;
};

template <typename Hash>
Hash AbslHashValue(Hash hash, const RowKey& key) {  // NOLINT(readability-identifier-naming)
  return Hash::combine(std::move(hash), key.stripe, key.table, key.slot);
}

// Unlike absl::Hash, this is the same in every process.
constexpr uint64_t hash_row_key(const RowKey& key) {
  return mix_bits(key.stripe + mix_bits(uint64_t{key.table} << 32U | key.slot));
}

// PlanRequest::cached_items[item] may have changed between its cursor and the request's arrival.
struct ChangedItem {
  uint32_t item = 0;
  bool is_shared = false;  // An earlier request with the same cache_id reads the row.
  uint64_t cursor = 0;     // If shared: a plan that lacks no change up to here yields a current row.
  BATCHSTORE_FIELDS(item, is_shared, cursor)
};

// Replies can overtake each other, but on one route their cache_cursor never decreases within a change log.
// BATCHSTORE_FIELDS lists the body of an EncodedPlan; see plan_messages.h. `generations` follows.
struct PlanReply {
  uint64_t request_id = 0;
  // kOk, kBusy, kRetry, kUnknownTable or kInvalidArgument. The fields from `term` to `changes`
  // are valid with kOk and kBusy, and the rest with kOk.
  ReplyCode code = ReplyCode::kOk;
  uint16_t unknown_table_index = 0;  // With kUnknownTable. Into PlanRequest::tables.
  uint32_t retry_after_rounds = 0;
  // The term has not been confirmed since the request arrived, so no row or cache hit may be delivered yet.
  // With kOk, a watermark confirms the plan later, or it is reported as lost.
  bool is_unconfirmed = false;
  Epoch term = 0;
  Epoch roster_epoch = 0;  // GroupView::roster_epoch. Fetch the view if yours is older.
  CommitIndex read_index = 0;
  uint64_t change_log_id = 0;  // Never 0. Cursors are comparable only if their ids are equal.
  // The request named the previous leader's log, and this log has all changes after the request's position.
  bool continues_change_log = false;
  uint64_t cache_cursor = 0;
  uint64_t cursor_lag = 0;  // The planned rows may lack this many of the last changes before cache_cursor.
  uint64_t discard_cursor = 0;  // No cached row from before it is current, because of a restore.
  // Sorted by item. Those that are not shared are planned, as if they followed PlanRequest::items.
  std::vector<ChangedItem> changed_items;
  // The rows of the last changes.size() commits before cache_cursor, in order. It may omit those that an
  // earlier reply on this connection listed, so a cache must apply every reply. It need not reach back to
  // the cache's cursor. If change_log_id differs, the client must drop this group's cached rows.
  std::vector<RowKey> changes;
  Round round = 0;  // The current round; a grant's round is round + round_offset.
  // Until the last read is expected to be served. That is before its round if it overtakes bulk reads, and
  // after it if small reads will overtake it.
  uint32_t wait_rounds = 0;
  // Per item. 0: in copy_grants, not decodable without the down and excluded servers, or awaiting recovery.
  std::vector<uint16_t> set_sizes;
  std::vector<Grant> grants;
  // Empty after decode_plan. On the wire, if it is not, each Grant::round_offset is an index into these
  // offsets.
  std::vector<RoundRun> round_runs;
  std::vector<Pin> pins;
  std::vector<CopyGrant> copy_grants;  // Sorted by item.
  PositionSet readable;                // A hedge may read these positions, with the read index and the pins.
  // Of the planned and the unchanged rows, with kOk and kBusy.
  GenerationRange generations;
  BATCHSTORE_FIELDS(retry_after_rounds, continues_change_log, changed_items, wait_rounds, set_sizes, grants,
                    round_runs, pins, copy_grants)
};

struct ReadItem {
  uint64_t tag = 0;  // Echoed in the reply.
  StripeId stripe = 0;
  Round round = 0;
};

// From a CopyGrant. The reply's symbol is the row's plain record.
struct CopyReadItem {
  uint64_t tag = 0;
  Round round = 0;
  CopyId copy = 0;
  Version min_version = 0;
};

// ReadRequest::items are of `table` from `first_item` on.
struct TableChange {
  uint32_t first_item = 0;
  TableId table = 0;
};

// Each item and copy item is answered by one SymbolReply, in any order, unless its lifetime ends first.
struct ReadRequest {
  static constexpr MessageType kType = MessageType::kReadRequest;
  TableId table = 0;  // Of the items before the first of table_changes.
  Position position = 0;
  bool with_versions = false;
  bool is_datagram = false;  // The request was sent in a datagram, and its replies may be.
  bool is_hedge = false;     // The items have no grant. Each is served in a past idle round, or gets kBusy.
  bool is_bulk = false;      // As in the PlanRequest.
  // Nobody awaits an item for longer than this after the start of the last one's round. 0 means no limit.
  Duration lifetime{};
  Epoch term = 0;
  CommitIndex read_index = 0;
  std::vector<ReadItem> items;
  std::vector<TableChange> table_changes;  // In the order of their items.
  std::vector<Pin> pins;                   // The plan's pins for these items; Pin::item indexes `items`.
  std::vector<CopyReadItem>
      copy_items;  // Of the other fields, only is_datagram, is_bulk, lifetime and term apply to these.
  BATCHSTORE_FIELDS(table, position, with_versions, is_datagram, is_hedge, is_bulk, lifetime, term,
                    read_index, items, table_changes, pins, copy_items)
};

// Every row in the symbol is at a committed version: that of the read index, or a later one if the server has
// already folded it. Symbols at different versions do not decode, which the row's hash detects.
struct SymbolReply {
  static constexpr MessageType kType = MessageType::kSymbolReply;
  uint64_t tag = 0;
  // kOk; kBusy or kRetry (get a new plan); kUnavailable (get one that excludes this server);
  // kUnknownTable; kInvalidArgument.
  ReplyCode code = ReplyCode::kOk;
  // The XOR of the row records (see row_record.h), followed by k versions if with_versions was set.
  Bytes symbol;
  // The server's recent work was mostly writes, so fewer reads would not shorten its queues.
  bool is_write_bound = false;
  BATCHSTORE_FIELDS(tag, code, is_write_bound, symbol)
};

// The size of a SymbolReply's frame up to the symbol's bytes.
inline constexpr size_t kSymbolReplyHeadBytes =
    sizeof(MessageType) + sizeof(SymbolReply::tag) + sizeof(ReplyCode) + sizeof(bool) + sizeof(uint32_t);

}  // namespace batchstore
