// Moves the targets of failed attempts to delayed batches, and hedges the attempts that are late.
#pragma once

#include "client/links/server_pool.h"
#include "client/links/suspect_list.h"
#include "client/read/group_cache.h"
#include "client/read/hedge_policy.h"
#include "client/read/read_batch_pool.h"

namespace batchstore::client {

// It creates batches and closes attempts, but never releases a batch.
class ReadRetrier {
 public:
  ReadRetrier(ClientContext& context, const GroupView& view, ServerPool& servers, ReadBatchPool& batches,
              GroupCache& cache, HedgePolicy& hedging, SuspectList& suspects)
      : context_(context),
        view_(view),
        servers_(servers),
        batches_(batches),
        cache_(cache),
        hedging_(hedging),
        suspects_(suspects) {}

  // Both delay a batch in kPlanning. `delay` is the leader's answer to a request that it refused.
  void repeat_lost_plan(ReadBatch& batch);
  void repeat_refused_plan(ReadBatch& batch, Duration delay);

  // Closes `attempt`, and retries its target unless that is done or has another attempt.
  void retry_attempt(ReadBatch& batch, ReadAttempt& attempt, ReadFailure failure, ReadSource source = {});
  // Sets the timer of a batch that has just entered kReading, and charges a hedge's tokens.
  void watch_reads(ReadBatch& batch, Duration now);
  void record_latency(ReadBatch& batch, const ReadAttempt& finished_attempt);
  // Runs at the timer of a batch in kReading, and sets that timer again.
  void check_late_reads(ReadBatch& batch);

 private:
  Duration draw_retry_time(const RetryState& retry, Duration min_delay) const;
  Duration get_hedge_delay(ReadBatch& batch) const;
  void delay_plan(ReadBatch& batch, const RetryState& retry, Duration deadline);
  void retry_lost_datagrams(ReadBatch& batch, Duration now);
  // Returns the sorted servers whose reads should be hedged.
  std::vector<ServerId> find_late_servers(ReadBatch& batch, Duration now) const;
  void hedge_late_reads(ReadBatch& batch, Duration now);

  ClientContext& context_;
  const GroupView& view_;
  ServerPool& servers_;
  ReadBatchPool& batches_;
  GroupCache& cache_;
  HedgePolicy& hedging_;
  SuspectList& suspects_;
};

}  // namespace batchstore::client
