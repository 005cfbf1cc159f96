// What lookups and symbol decodes have in common: targets, each the XOR of one recovery set.
#pragma once

#include <absl/container/inlined_vector.h>

#include "client/client_context.h"
#include "protocol/read_messages.h"

namespace batchstore::client {

class GroupClient;
class ReadCall;
struct ReadBatch;

// One row or symbol to read.
struct ReadTarget {
  PlanItem item;
  uint64_t row = 0;           // Of a lookup.
  uint32_t index = 0;         // Into the call's ids or stripes.
  uint8_t attempt_count = 0;  // In progress. Above 1 while it is hedged.
  bool is_done = false;
  bool has_fetch = false;  // It began a fetch in GroupCache and has not ended it.
  bool has_waiters = false;
};

// One attempt to read a target from one recovery set.
struct ReadAttempt {
  ReadTarget* target = nullptr;
  std::byte* buffer = nullptr;  // Where it decodes: the caller's buffer, or the batch's scratch memory.
  RowTrailer trailer;
  uint32_t first_read = 0;  // Into ReadBatch::reads.
  uint16_t set_size = 0;
  uint16_t received_count = 0;
  bool is_open = true;
  bool has_conflict = false;  // Two symbols disagree on the version of a row.
};

// A call's targets in one group.
struct ReadPart {
  ReadCall* call = nullptr;
  GroupId group = 0;
  bool was_refused = false;  // By the leader, at least once.
  std::vector<ReadTarget> targets;
  size_t pending_count = 0;  // See LookupQueue.
  size_t admitted_count = 0;
  size_t done_count = 0;
  absl::InlinedVector<ReadBatch*, 2> batches;
};

class ReadCall : public Call {
 public:
  const TableContext& get_table() const { return *table_; }
  // The position that is decoded from the others at background priority, or nullopt for a lookup.
  std::optional<Position> get_repaired_position() const { return repaired_position_; }
  size_t get_reply_bytes() const { return reply_bytes_; }
  size_t get_target_count() const { return target_count_; }
  std::span<ReadPart> get_parts() { return parts_; }
  std::span<const ReadPart> get_parts() const { return parts_; }
  // Returns whether every target is expected to be a cache hit.
  bool is_cached() const;
  // Hands each part to its group's reader.
  void start_parts();

  // Returns the scratch memory that an attempt needs, or 0 if it decodes at get_output_address.
  virtual size_t get_scratch_bytes(bool is_hedge) const = 0;
  virtual std::byte* get_output_address(const ReadTarget& /*target*/) const { return nullptr; }
  // Starts to load the memory that the next symbol of `attempt` will be written to.
  virtual void prefetch_output(const ReadAttempt& /*attempt*/) const {}
  // XORs in the symbol of `position`, which has get_reply_bytes() bytes. Returns the content decoded so far,
  // which may alias `symbol`.
  virtual Bytes add_symbol(ReadAttempt& attempt, Position position, Bytes symbol) = 0;
  // For both, `content` is the result of add_symbol for the last symbol of the recovery set.
  virtual bool verify_attempt(const ReadAttempt& attempt, Bytes content) const = 0;
  virtual void deliver_attempt(const ReadAttempt& attempt, Bytes content) = 0;

  // Counts a delivered target, and finishes the call after the last.
  void complete_target(ReadPart& part, ReadTarget& target);

 protected:
  ReadCall(ClientContext& context, std::span<const std::unique_ptr<GroupClient>> groups,
           std::shared_ptr<const TableContext> table, std::optional<Position> repaired_position,
           StatusCallback on_complete);

  ClientContext& get_context() const { return context_; }
  void reserve_targets(size_t target_count);
  void add_target(GroupId group, const PlanItem& item, size_t index, uint64_t row = 0) {
    parts_[group].targets.push_back({item, row, static_cast<uint32_t>(index)});
  }
  void submit_targets();
  void stop() override;

 private:
  Status describe_timeout() const override;

  ClientContext& context_;
  std::span<const std::unique_ptr<GroupClient>> groups_;
  std::shared_ptr<const TableContext> table_;
  std::optional<Position> repaired_position_;
  size_t reply_bytes_;
  std::vector<ReadPart> parts_;  // By group.
  size_t target_count_ = 0;
  size_t done_count_ = 0;
  bool has_started_parts_ = false;
};

inline RowKey get_row_key(const ReadPart& part, const ReadTarget& target) {
  return {target.item.stripe, part.call->get_table().spec.id, target.item.slot};
}

}  // namespace batchstore::client
