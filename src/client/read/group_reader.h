// The read path of one group: gets a plan for each batch of targets, and decodes the symbols that it names.
#pragma once

#include <deque>

#include "client/links/plan_channel.h"
#include "client/read/read_retrier.h"
#include "config/read_budget.h"

namespace batchstore::client {

class GroupReader final : private PlanListener {
 public:
  GroupReader(ClientContext& context, GroupId group, LeaderLink& leader, ServerPool& servers,
              ReadSender& sender);

  // Returns whether plans can be requested. If not, FlowController::schedule_steps runs when they may be.
  bool require_route() { return channel_.require_route(); }
  bool has_route() const { return channel_.has_route(); }
  // Requires a route, and at most one plan's targets. `part` must stay valid until remove_part.
  void start_targets(ReadPart& part, std::span<ReadTarget> targets);
  void remove_part(ReadPart& part);
  // Ends the retry delays that the leader gave `part` before its call had grants.
  void repeat_refused_plans(const ReadPart& part);
  // Explains why `part` is incomplete, as kUnavailable, kBusy or kTimeout.
  Status describe_delay(const ReadPart& part, Duration min_leader_silence) const;

  void on_view_change();
  // Returns false if the reply is malformed.
  bool handle_symbol(ServerId server, const SymbolReply& reply);
  void on_server_failure(const PeerLink& server);

 private:
  struct PendingPlan {
    BatchId batch = 0;
    cache::ChangeView cache_view;
  };

  ReadBudget get_budget() const;
  // Call after each event of `batch`. Updates its window, and releases it if it is complete.
  void settle_batch(ReadBatch& batch);
  void release_batch(ReadBatch& batch);
  void queue_batch(ReadBatch& batch);
  void queue_targets(ReadPart& part, std::span<ReadTarget* const> targets);
  void request_queued_plans();
  void on_batch_timer(ReadBatch& batch);

  // Fills the exclusions of `request`, and returns whether they include a suspect member.
  bool fill_exclusions(const ReadBatch& batch, Duration now, PlanRequest& request);
  // Lists the tables that `batch` has targets of, and makes the items of `request` refer to that list.
  void fill_tables(ReadBatch& batch, PlanRequest& request);
  void request_plan(ReadBatch& batch);
  bool handle_plan(BatchId batch_id, const PlanReply& plan) override;
  bool apply_plan(ReadBatch& batch, const PlanReply& plan);
  void handle_confirmation(BatchId batch_id, bool is_confirmed) override;
  void start_reads(ReadBatch& batch, const PlanReply& plan);
  // `ends_run` is set if the attempt's last symbol was the last one requested from its server.
  void finish_attempt(ReadBatch& batch, ReadAttempt& attempt, Bytes content, bool ends_run);

  ClientContext& context_;
  GroupId group_;
  LeaderLink& leader_;
  PlanChannel channel_{leader_, *this};
  ServerPool& servers_;
  ReadSender& sender_;
  SuspectList suspects_;
  GroupCache cache_;
  ReadBatchPool batches_;
  ReadRetrier retrier_;
  std::unique_ptr<Timer> queue_timer_;
  std::deque<BatchId> queued_batches_;
  std::deque<PendingPlan> pending_plans_;  // In the order sent.
  // Both are kept only for their memory.
  PlanRequest plan_request_;
  std::vector<uint16_t> plan_table_indexes_;
};

}  // namespace batchstore::client
