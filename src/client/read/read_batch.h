// One plan request and the symbol reads that follow from it.
#pragma once

#include "client/read/read_part.h"
#include "client/read/retry_policy.h"
#include "protocol/group_view.h"

namespace batchstore::client {

struct SymbolRead {
  uint32_t attempt = 0;    // Into ReadBatch::get_attempts.
  uint32_t next_read = 0;  // The next from the same server; the last refers to itself.
  ReadSource source;
  Duration round_time{};      // When it is expected to get its token, or when a hedge was sent.
  uint32_t round_offset = 0;  // Of a symbol's grant.
  bool is_datagram = false;   // It may be lost without a disconnection.
  bool is_answered = false;
};

// A target that needs no read of its own, unless the plan reply says that its row has changed.
struct CachedTarget {
  ReadTarget* target = nullptr;
  cache::StampRange stamps;        // Of the entries that it accepts.
  cache::ClaimKey claim = 0;       // Of the read that would store such an entry.
  std::optional<Version> version;  // Set once the row is in the caller's buffer.
  Duration min_wait_time{};        // Until then it waits for another lookup's read even without a claim.
};

// A target whose row is in the caller's buffer, and is delivered once its plan is confirmed.
struct UnconfirmedRow {
  ReadTarget* target = nullptr;
  Version version{};
};

// What a batch keeps of its plan, for its reads and their hedges.
struct BatchPlan {
  Epoch term = 0;
  CommitIndex read_index = 0;
  Round round = 0;
  PositionSet readable;
  std::vector<Pin> pins;
  absl::InlinedVector<const TableContext*, 1> tables;  // Those of the request, in its order.
  Duration request_time{};
  bool is_continuation = false;  // The request had LookupProgress::has_grants.
  Duration arrival_time{};
  Duration last_round_time{};
  Duration overtaking_delay{};  // By which last_round_time follows the start of the last granted round.
  PlanTiming timing;
  Duration loss_timeout{};  // A datagram that is unanswered this long after its round is abandoned.
  cache::Stamp stamp = 0;
  cache::Stamp row_stamp = 0;  // Of the rows that it reads, or 0 if they must not be cached.
};

// A tag is (batch id, index of the read). A batch id modulo the number of groups is its group.
inline constexpr unsigned kReadIndexBits = 22;
static_assert(kMaxPlanItems * kMaxPositions <= size_t{1} << kReadIndexBits);
constexpr uint64_t make_read_tag(BatchId batch, uint32_t read_index) {
  return batch << kReadIndexBits | read_index;
}
constexpr BatchId get_tag_batch(uint64_t tag) { return tag >> kReadIndexBits; }
constexpr size_t get_tag_read_index(uint64_t tag) { return tag & ((uint64_t{1} << kReadIndexBits) - 1); }

// Phases advance in the order of the enum, except that a batch whose plan request fails is delayed again.
// Invariant: a target is in at most one batch, where it has one planned attempt and at most one open hedge.
class ReadBatch {
 public:
  enum class Phase : uint8_t { kDelayed, kQueued, kPlanning, kReading };

  // `on_timer` runs at the end of a delay, and in kReading at the deadline given to set_timer.
  ReadBatch(Runtime& runtime, absl::AnyInvocable<void(ReadBatch&)>& on_timer);

  // Starts a use of the batch, in kDelayed with no timer set.
  void assign_part(BatchId id, ReadPart& part, const RetryState& retry);
  // Ends the use. The vectors keep their capacity, so a steady load allocates nothing.
  void clear();
  // Makes the part's window count the rows that are unfinished now, and updates the call's PhaseTimer.
  void update_window();

  // Requires a phase before kReading.
  void add_attempt(ReadTarget& target);
  // Requires kReading, and an open planned attempt without a rival. Invalidates references to attempts and
  // reads.
  void add_hedge(uint32_t attempt_index, const PositionSet& set, const GroupView& view, Duration now);
  // Returns whether the target is left without an attempt.
  bool close_attempt(ReadAttempt& attempt);

  // The cached targets become attempts again.
  void delay_until(Duration deadline, const RetryState& retry);
  void mark_queued();
  // Removes the closed attempts, so that the others are the plan's items.
  void begin_planning(bool excludes_suspects, Duration now);
  // Returns whether `reply` has a well-formed entry for each attempt.
  bool is_plan_valid(const PlanReply& reply, size_t position_count) const;
  // Requires a valid plan. An attempt for which it has no source gets a set_size of 0.
  void begin_reading(const PlanReply& reply, const GroupView& view, Duration now, Duration round_duration);
  void set_timer(Duration deadline);
  // Closes a verified attempt and its rival. Delivers the target, or keeps its row while the plan is
  // unconfirmed.
  void complete_target(ReadAttempt& attempt, Bytes content);
  // Delivers the unconfirmed rows.
  void confirm_plan();
  // Makes the batch complete, and returns its targets that were not delivered.
  std::vector<ReadTarget*> revoke_plan();

  BatchId get_id() const { return id_; }
  ReadPart& get_part() const { return *part_; }
  ReadFlow& get_flow() const { return *part_->flow; }
  const ReadOptions& get_options() const { return *part_->options; }
  Phase get_phase() const { return phase_; }
  const RetryState& get_retry_state() const { return retry_; }
  // The positions that neither its plan nor its hedges may read.
  PositionSet get_excluded_positions() const;
  bool excludes_suspects() const { return excludes_suspects_; }
  // The targets that have an open attempt.
  size_t get_open_count() const { return open_count_; }
  bool is_complete() const {
    return open_count_ == 0 && cached_targets_.empty() && unconfirmed_rows_.empty();
  }
  std::span<ReadAttempt> get_attempts() { return attempts_; }
  std::span<const ReadAttempt> get_attempts() const { return attempts_; }
  std::span<SymbolRead> get_reads() { return reads_; }
  std::span<SymbolRead> get_reads(const ReadAttempt& attempt) {
    return get_reads().subspan(attempt.first_read, attempt.set_size);
  }
  ReadAttempt& get_attempt(const SymbolRead& read) { return attempts_[read.attempt]; }
  bool is_outstanding(const SymbolRead& read) const {
    return !read.is_answered && attempts_[read.attempt].is_open;
  }
  std::vector<CachedTarget>& get_cached_targets() { return cached_targets_; }
  Duration get_timer_deadline() const { return timer_deadline_; }

  BatchPlan plan;
  std::vector<BatchId> successors;  // The batches that collect its failed attempts.

 private:
  void set_queued_rows(size_t row_count);

  Wait get_wait() const;

  std::unique_ptr<Timer> timer_;
  BatchId id_ = 0;
  ReadPart* part_ = nullptr;
  Phase phase_ = Phase::kDelayed;
  Wait wait_ = Wait::kNone;
  bool excludes_suspects_ = false;
  bool is_unconfirmed_ = false;
  size_t queued_row_count_ = 0;  // As counted by ReadFlow::count_queued_rows.
  RetryState retry_;
  size_t open_count_ = 0;
  size_t window_row_count_ = 0;
  std::vector<ReadAttempt> attempts_;
  std::vector<SymbolRead> reads_;
  std::vector<CachedTarget> cached_targets_;
  std::vector<UnconfirmedRow> unconfirmed_rows_;
  std::vector<Buffer> scratch_buffers_;
  Duration timer_deadline_{};
};

}  // namespace batchstore::client
