// The read path of one group: admits targets in batches, gets their plans, reads and decodes the symbols,
// and retries or hedges what fails or is late.
#pragma once

#include <deque>

#include "client/hedge_policy.h"
#include "client/leader_link.h"
#include "client/read_batch.h"
#include "client/read_window.h"
#include "client/server_links.h"

namespace batchstore::client {

// Finishing a call releases all its batches at once. Their memory stays valid until the next create_batch
// or admission, so code that may have finished a call checks ReadBatch::id before it continues.
class GroupReader {
 public:
  GroupReader(ClientContext& context, GroupId group, LeaderLink& leader, ServerLinks& servers);

  void add_part(ReadPart& part);
  void remove_part(ReadPart& part);
  // Explains why `part` is incomplete, as kUnavailable, kBusy or kTimeout.
  // `cause` applies unless one of its batches has a more specific one.
  Status describe_delay(const ReadPart& part, RetryCause cause = RetryCause::kNone) const;
  bool is_cached(const ReadPart& part) const;

  void schedule_admission();
  // Returns false if the reply is malformed.
  bool handle_symbol(ServerId server, const SymbolReply& reply);
  void on_server_failure(const PeerLink& server);

 private:
  // group_reader.cpp: batches and admission.
  ReadBatch& create_batch(ReadPart& part);
  ReadBatch* find_batch(uint64_t id);
  void release_batch(ReadBatch& batch);
  static void add_attempt(ReadBatch& batch, ReadTarget& target);
  void close_attempt(ReadBatch& batch, ReadAttempt& attempt);
  void release_batch_if_complete(ReadBatch& batch);
  void queue_batch(ReadBatch& batch);
  size_t get_row_cost(const ReadPart& part) const;
  bool admit_batch(ReadPart& part);
  // While a plan is late, new requests wait for it and then leave in one packet. A leader's cost is per
  // packet, so its load falls as its latency rises.
  bool is_plan_late() const;
  void run_admission();

  // group_reader_plans.cpp: from a plan request to the decoded targets.
  void request_plan(ReadBatch& batch);
  bool handle_plan_frame(uint64_t batch_id, Bytes frame);
  bool is_plan_valid(const ReadBatch& batch) const;
  void handle_plan(ReadBatch& batch);
  void start_reads(ReadBatch& batch);
  void send_reads(ReadBatch& batch);
  void finish_attempt(ReadBatch& batch, ReadAttempt& attempt, Bytes content);

  // group_reader_retries.cpp: failures, backoff and hedges.
  void delay_batch(ReadBatch& batch, Duration min_delay);
  void withdraw_plan(ReadBatch& batch, RetryCause cause);
  void repeat_plan(ReadBatch& batch, RetryCause cause, Duration min_delay);
  void repeat_refused_plan(ReadBatch& batch, Duration delay);
  void retry_attempt(ReadBatch& batch, ReadAttempt& attempt, RetryState retry);
  void handle_undecodable_attempt(ReadBatch& batch, ReadAttempt& attempt);
  void handle_verification_failure(ReadBatch& batch, ReadAttempt& attempt);
  void handle_read_error(ReadBatch& batch, const SymbolRead& read, ReplyCode code);
  void handle_server_failure(ReadBatch& batch, const SymbolRead& read);
  static void set_batch_timer(ReadBatch& batch, Duration deadline);
  void on_batch_timer(ReadBatch& batch);
  void retry_lost_reads(ReadBatch& batch, Duration now);
  PositionSet find_late_positions(const ReadBatch& batch, Duration now) const;
  void hedge_late_reads(ReadBatch& batch, const PositionSet& late_positions, Duration now);

  // group_reader_cache.cpp: cache hits and merged fetches.
  bool uses_cache(const ReadPart& part) const;
  void add_targets_through_cache(ReadBatch& batch, std::span<ReadTarget> targets);
  void deliver_cached_row(const Waiter& waiter, Version version, Bytes content);
  void resolve_cached_targets(ReadPart& part, std::span<ReadTarget* const> targets);
  void share_fetched_row(const ReadPart& part, const ReadAttempt& attempt, Bytes content);
  void abandon_fetch(const ReadPart& part, ReadTarget& target);
  void queue_missed_targets();

  ClientContext& context_;
  GroupId group_;
  LeaderLink& leader_;
  ServerLinks& servers_;
  Duration round_duration_;
  ReadWindow window_;
  HedgePolicy hedging_;
  GroupCache cache_;
  std::vector<Waiter> missed_targets_;  // Expected from the cache, but they must be read.

  absl::btree_map<CallId, ReadPart*> waiting_parts_;  // Those with targets to admit, served round-robin.
  CallId last_admitted_call_ = 0;
  size_t open_cost_ = 0;  // Of the open attempts that are being planned or read.
  std::unique_ptr<Timer> admission_timer_;

  std::deque<Duration> plan_send_times_;  // One for each unanswered plan request.
  uint64_t next_batch_id_ = 1;
  absl::btree_map<uint64_t, std::unique_ptr<ReadBatch>> batches_;
  std::vector<std::unique_ptr<ReadBatch>> free_batches_;
  std::deque<uint64_t> queued_batches_;

  // Reused between batches for their capacity.
  PlanRequest plan_request_;
  PlanReply plan_;
  ReadRequest read_request_;
  std::vector<uint32_t> first_reads_;  // By position: the head of the list of SymbolRead::next_read.
  std::vector<ReadTarget*> validated_targets_;
  std::vector<const RowCache::Entry*> found_rows_;
  std::vector<Waiter> waiters_;
};

}  // namespace batchstore::client
