// The read path of one group: gets a plan for each batch of targets, and decodes the symbols that it names.
#pragma once

#include <deque>

#include "client/links/plan_channel.h"
#include "client/read/read_admission.h"
#include "client/read/read_retrier.h"
#include "client/read/read_sender.h"

namespace batchstore::client {

class GroupReader final : private PlanListener {
 public:
  GroupReader(ClientContext& context, GroupId group, LeaderLink& leader, ServerPool& servers);

  // `part` must stay valid until remove_part.
  void add_part(ReadPart& part);
  void remove_part(ReadPart& part);
  // Explains why `part` is incomplete, as kUnavailable, kBusy or kTimeout.
  // `cause` applies unless one of its batches has a more specific one.
  Status describe_delay(const ReadPart& part, RetryCause cause = RetryCause::kNone) const;
  bool is_cached(const ReadPart& part) const { return cache_.contains_part(part); }

  void on_view_change();
  // Returns false if the reply is malformed.
  bool handle_symbol(ServerId server, const SymbolReply& reply);
  void on_topology_change();
  void on_server_failure(const PeerLink& server);

 private:
  struct PendingPlan {
    BatchId batch = 0;
    Duration send_time{};
    cache::ChangeView cache_view;
  };

  // While a plan is late, or the last one was, new requests wait for the pending ones and then leave in one
  // packet. A leader's cost is per packet, so its load falls as its latency rises.
  bool is_plan_late() const;
  void schedule_admission();
  void run_admission();
  void queue_batch(ReadBatch& batch);
  void release_if_complete(ReadBatch& batch);
  void queue_targets(ReadPart& part, std::span<ReadTarget* const> targets);
  void on_batch_timer(ReadBatch& batch);

  // Fills the exclusions of `request`, and returns whether they include a suspect member.
  bool fill_exclusions(const ReadBatch& batch, Duration now, PlanRequest& request);
  void request_plan(ReadBatch& batch);
  // These return false if the reply is malformed.
  bool handle_plan(BatchId batch_id, const PlanReply& plan) override;
  bool apply_plan(ReadBatch& batch, const PlanReply& plan);
  void handle_confirmation(BatchId batch_id, bool is_confirmed) override;
  void revoke_plan(ReadBatch& batch);
  void start_reads(ReadBatch& batch, const PlanReply& plan);
  void finish_attempt(ReadBatch& batch, ReadAttempt& attempt, Bytes content);

  ClientContext& context_;
  GroupId group_;
  LeaderLink& leader_;
  PlanChannel channel_{leader_, *this};
  ServerPool& servers_;
  Duration round_duration_;
  ReadWindow window_;
  ReadAdmission admission_{window_};
  HedgePolicy hedging_;
  SuspectList suspects_;
  GroupCache cache_;
  ReadBatchPool batches_;
  ReadSender sender_{servers_};
  ReadRetrier retrier_;
  std::unique_ptr<Timer> admission_timer_;
  std::deque<BatchId> queued_batches_;
  std::deque<PendingPlan> pending_plans_;      // In the order sent.
  std::optional<Duration> base_plan_latency_;  // The lowest so far.
  Duration last_plan_latency_{};
  PlanRequest plan_request_;  // Kept only for the capacity of its vectors.
};

}  // namespace batchstore::client
