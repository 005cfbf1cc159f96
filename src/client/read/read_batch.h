// One plan request and the symbol reads that follow from it.
#pragma once

#include "client/read/read_part.h"
#include "client/read/read_window.h"
#include "client/retry_policy.h"
#include "protocol/group_view.h"

namespace batchstore::client {

struct SymbolRead {
  uint32_t attempt = 0;    // Into ReadBatch::get_attempts.
  uint32_t next_read = 0;  // The next from the same server; the last refers to itself.
  ReadSource source;
  uint32_t round_offset = 0;
  bool is_datagram = false;  // It may be lost without a disconnection.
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

// A target whose row is in the caller's buffer, and is delivered once its plan is confirmed. It counts as
// done.
struct UnconfirmedRow {
  ReadTarget* target = nullptr;
  Version version{};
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
// Invariant: the window holds the cost of the open attempts of exactly the batches in kPlanning and kReading.
class ReadBatch {
 public:
  enum class Phase : uint8_t { kDelayed, kQueued, kPlanning, kReading };

  // `on_timer` runs at the end of a delay, and in kReading at the deadline given to set_timer.
  ReadBatch(ReadWindow& window, Runtime& runtime, absl::AnyInvocable<void(ReadBatch&)>& on_timer);

  // Starts a use of the batch, in kDelayed with no timer set.
  void assign_part(BatchId id, ReadPart& part, const RetryState& retry, bool is_hedge);
  // Ends the use. The vectors keep their capacity, so a steady load allocates nothing.
  void clear();

  // Requires a phase before kReading.
  void add_attempt(ReadTarget& target);
  void close_attempt(ReadAttempt& attempt);
  // Closes the attempts whose target another attempt has delivered.
  void close_obsolete_attempts();

  // The cached targets become attempts again.
  void delay_until(Duration deadline, const RetryState& retry);
  void mark_queued();
  // Removes the closed attempts, so that the others are the plan's items.
  void begin_planning(bool excludes_suspects);
  // Returns whether `plan` has a well-formed entry for each attempt.
  bool is_plan_valid(const PlanReply& plan, size_t position_count) const;
  // Requires a valid plan. An attempt for which it has no source gets a set_size of 0.
  void begin_reading(const PlanReply& plan, const GroupView& view, Duration now, Duration round_duration);
  void set_timer(Duration deadline);
  // Delivers the target of a closed and verified attempt, or keeps its row while the plan is unconfirmed.
  void complete_target(const ReadAttempt& attempt, Bytes content);
  // Delivers the unconfirmed rows.
  void confirm_plan();
  // Makes the batch complete, and returns the targets that are left without a row or an attempt.
  std::vector<ReadTarget*> revoke_plan();

  BatchId get_id() const { return id_; }
  ReadPart& get_part() const { return *part_; }
  const ReadOptions& get_options() const { return *part_->options; }
  Phase get_phase() const { return phase_; }
  const RetryState& get_retry_state() const { return retry_; }
  bool is_hedge() const { return is_hedge_; }
  bool excludes_suspects() const { return excludes_suspects_; }
  bool has_open_attempts() const { return open_count_ != 0; }
  bool is_complete() const {
    return open_count_ == 0 && cached_targets_.empty() && unconfirmed_rows_.empty();
  }
  std::span<ReadAttempt> get_attempts() { return attempts_; }
  std::span<const ReadAttempt> get_attempts() const { return attempts_; }
  std::span<SymbolRead> get_reads() { return reads_; }
  ReadAttempt& get_attempt(const SymbolRead& read) { return attempts_[read.attempt]; }
  bool is_outstanding(const SymbolRead& read) const {
    return !read.is_answered && attempts_[read.attempt].is_open;
  }
  std::vector<CachedTarget>& get_cached_targets() { return cached_targets_; }
  // Returns when the round that was granted to `read` starts.
  Duration get_round_time(const SymbolRead& read) const {
    return plan_time_ + read.round_offset * round_duration_;
  }
  Duration get_last_round_time() const { return last_round_time_; }
  Duration get_backlog() const { return last_round_time_ - plan_time_; }
  Duration get_timer_deadline() const { return timer_deadline_; }

  size_t new_target_count = 0;      // The targets whose first plan request LookupQueue awaits.
  std::vector<BatchId> successors;  // The batches that collect its failed attempts.
  cache::Stamp plan_stamp = 0;      // Of its plan reply.

 private:
  size_t get_attempt_cost() const { return phase_ >= Phase::kPlanning ? row_cost_ : 0; }
  void set_phase(Phase phase);

  ReadWindow& window_;
  std::unique_ptr<Timer> timer_;
  BatchId id_ = 0;
  ReadPart* part_ = nullptr;
  Phase phase_ = Phase::kDelayed;
  bool is_hedge_ = false;
  bool excludes_suspects_ = false;
  bool is_unconfirmed_ = false;
  RetryState retry_;
  size_t row_cost_ = 0;
  size_t open_count_ = 0;
  std::vector<ReadAttempt> attempts_;
  std::vector<SymbolRead> reads_;
  std::vector<CachedTarget> cached_targets_;
  std::vector<UnconfirmedRow> unconfirmed_rows_;
  Buffer scratch_;
  Duration plan_time_{};
  Duration round_duration_{};
  Duration last_round_time_{};
  Duration timer_deadline_{};
};

}  // namespace batchstore::client
