// Moves the targets of failed attempts to delayed batches, and hedges the attempts that are late.
#pragma once

#include "client/read/group_cache.h"
#include "client/read/read_batch_pool.h"
#include "client/read/read_sender.h"
#include "client/read/suspect_list.h"

namespace batchstore::client {

// It creates batches and closes attempts, but never releases a batch.
class ReadRetrier {
 public:
  ReadRetrier(ClientContext& context, const Layout& layout, const GroupView& view, ReadSender& sender,
              ReadBatchPool& batches, GroupCache& cache, SuspectList& suspects)
      : context_(context),
        layout_(layout),
        view_(view),
        sender_(sender),
        batches_(batches),
        cache_(cache),
        suspects_(suspects) {}

  // Both delay a batch in kPlanning. `delay` is the leader's answer to a request that it refused.
  void repeat_lost_plan(ReadBatch& batch);
  void repeat_refused_plan(ReadBatch& batch, Duration delay);

  // Closes `attempt`, and retries its target with a new plan unless that has another attempt.
  void retry_attempt(ReadBatch& batch, ReadAttempt& attempt, ReadFailure failure, ReadSource source = {});
  // Sets the loss timeout and the timer of a batch that has just entered kReading.
  void watch_reads(ReadBatch& batch);
  // Runs at the timer of a batch in kReading, and sets that timer again.
  void check_late_reads(ReadBatch& batch);

 private:
  Duration draw_retry_time(const ReadBatch& batch, const RetryState& retry, bool is_immediate) const;
  void delay_plan(ReadBatch& batch, const RetryState& retry, Duration deadline);
  // Returns whether the leader has stopped reading from the source of `read` since it planned `batch`.
  bool is_source_withdrawn(const ReadBatch& batch, const SymbolRead& read) const;
  void retry_lost_reads(ReadBatch& batch, Duration now);
  // Retries one overdue read, unless a recent plan has shown which positions are readable.
  void refresh_readable_positions(ReadBatch& batch, Duration now);
  // Returns whether so many servers are late that overload or a pause is likelier than their failure.
  bool is_general_delay(ReadBatch& batch, Duration due_time) const;
  bool is_starting(ReadBatch& batch, Duration latency) const;
  void hedge_late_reads(ReadBatch& batch, Duration now);
  void hedge_attempt(ReadBatch& batch, uint32_t attempt_index, const PositionSet& avoided, Duration now);
  std::optional<PositionSet> choose_recovery_set(const PlanItem& item, const PositionSet& avoided);

  ClientContext& context_;
  const Layout& layout_;
  const GroupView& view_;
  ReadSender& sender_;
  ReadBatchPool& batches_;
  GroupCache& cache_;
  SuspectList& suspects_;
  PositionSet readable_;     // In the latest plan.
  Duration refresh_time_{};  // When that plan arrived, or a retry last asked for another.
  std::vector<std::span<const Position>> recovery_sets_;
};

}  // namespace batchstore::client
