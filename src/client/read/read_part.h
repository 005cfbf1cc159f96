// What a call hands to the reader of a group: targets, each the XOR of one recovery set, and their sink.
#pragma once

#include <absl/container/inlined_vector.h>

#include "cache/claim_table.h"
#include "client/phases/phase_timer.h"
#include "client/read/peer_reader.h"
#include "client/read/read_flow.h"
#include "client/table_context.h"
#include "protocol/read_messages.h"
#include "protocol/round_range.h"

namespace batchstore::client {

// Never reused, so a late reply matches no batch.
using BatchId = uint64_t;

// One row or symbol to read.
struct ReadTarget {
  PlanItem item;              // Its table_index is into ReadOptions::tables.
  uint64_t row = 0;           // Of a lookup.
  uint32_t index = 0;         // Into its table's ids or stripes.
  bool has_waited = false;    // For another lookup's read. It does not join a second one.
  bool is_changed = false;    // The leader has found its cached row outdated.
  bool skips_cache = false;   // See CacheAdmission.
  cache::ClaimKey claim = 0;  // 0 unless other lookups may be waiting for its read.
};

inline constexpr uint32_t kNoAttempt = UINT32_MAX;

// One attempt to read a target from one recovery set or hot copy. Replies visit the attempts in no order, so
// each is one cache line.
struct alignas(kCacheLineBytes) ReadAttempt {
  ReadTarget* target = nullptr;
  std::byte* buffer = nullptr;  // Where it decodes: the caller's buffer, or the batch's scratch memory.
  RowTrailer trailer;
  Version min_version = 0;      // Of a hot copy, which passes the hash check even if it is stale.
  uint32_t first_read = 0;      // Into ReadBatch::get_reads.
  uint32_t item = 0;            // Of the plan, and so the index of the planned attempt.
  uint32_t rival = kNoAttempt;  // The other open attempt of the target.
  uint32_t reply_bytes = 0;     // ReadTable::reply_bytes of the target, once the attempt has reads.
  uint16_t set_size = 0;
  uint16_t received_count = 0;
  bool is_open = true;
  bool is_hedge = false;
  bool needs_plan = false;    // A hedge of this attempt has failed.
  bool has_conflict = false;  // Two symbols disagree on the version of a row.
};
static_assert(sizeof(ReadAttempt) == kCacheLineBytes);

struct ReadTable {
  std::shared_ptr<const TableContext> context;
  size_t reply_bytes = 0;  // Of each symbol.
  uint64_t end_row = 0;    // The highest row of a target, plus 1.
  ExtentCheck extent_check;
};

// Constant from when a call submits its targets.
struct ReadOptions {
  const ReadTable& get_table(const ReadTarget& target) const { return tables[target.item.table_index]; }
  PoolId get_pool() const { return tables[0].context->spec.pool; }
  uint32_t count_positions() const { return tables[0].context->layout->get_parameters().position_count; }

  absl::InlinedVector<ReadTable, 1> tables;  // At least one, and all of one pool.
  size_t max_reply_bytes = 0;
  bool with_versions = false;
  bool is_background = false;
  bool uses_cache = false;
  bool allows_copies = false;
  std::optional<Position> excluded_position;
  CallId call = 0;
  PhaseTimer* phase_timer = nullptr;
  Duration start_time{};
  Duration deadline{};
  size_t target_count = 0;   // In all groups.
  uint32_t share_count = 1;  // Of the lookup of which the call reads one LookupShare.
};

// Decodes and receives the targets of one call. No method calls back into the reader.
class ReadSink {
 public:
  virtual ~ReadSink() = default;

  // Returns the scratch memory that an attempt needs, or 0 if it decodes at get_output_address.
  virtual size_t get_scratch_bytes(bool is_hedge) const = 0;
  virtual std::byte* get_output_address(const ReadTarget& /*target*/) const { return nullptr; }
  // Starts to load the memory that the next symbol of `attempt` will be written to. Its target is not in
  // the CPU's caches yet.
  virtual void prefetch_output(const ReadAttempt& /*attempt*/) const {}
  // XORs in the symbol of `position`, which has ReadTable::reply_bytes bytes. Returns the content decoded
  // so far, which may alias `symbol`.
  virtual Bytes add_symbol(ReadAttempt& attempt, Position position, Bytes symbol) = 0;
  // For both, `content` is the result of add_symbol for the last symbol of the recovery set.
  virtual bool verify_attempt(const ReadAttempt& attempt, Bytes content) const = 0;
  virtual void deliver_attempt(const ReadAttempt& attempt, Bytes content) = 0;
  // Reports PlanReply::generations, before any target of that plan is delivered.
  virtual void record_generations(const GenerationRange& generations) = 0;
  // Reports that all targets of one part are delivered, or with an error that they never will be.
  virtual void complete_part(Status result) = 0;
};

// A call's targets in one group.
struct ReadPart {
  RowKey get_row_key(const ReadTarget& target) const {
    return {target.item.stripe, options->get_table(target).context->spec.id, target.item.slot};
  }
  void complete_target(const ReadAttempt& attempt, Bytes content) {
    sink->deliver_attempt(attempt, content);
    if (++done_count == targets.size()) sink->complete_part({});
  }
  // Both are for lookups only.
  MutableBytes get_row_output(const ReadTarget& target) const {
    return {sink->get_output_address(target), options->get_table(target).context->row_bytes};
  }
  void complete_in_place(ReadTarget& target, Version version) {
    complete_target({.target = &target, .trailer = {.version = version}}, get_row_output(target));
  }

  const ReadOptions* options = nullptr;
  ReadSink* sink = nullptr;
  GroupId group = 0;
  Lane lane = Lane::kSmall;
  ReadFlow* flow = nullptr;
  std::span<ReadPart> call_parts;  // Includes this one.
  LookupProgress progress;         // Equal in all of them.
  std::vector<ReadTarget> targets;
  size_t admitted_count = 0;
  size_t done_count = 0;
  absl::InlinedVector<BatchId, 2> batches;
};

}  // namespace batchstore::client
