// The leader's end of the plan connections of clients and gateways: has their requests confirmed and planned,
// and answers each connection with one PlanBatch per round.
#pragma once

#include <absl/container/btree_map.h>

#include "coordinator/planner_pool.h"
#include "coordinator/term_confirmer.h"

namespace batchstore {

// While the leader has a lease, a lookup with rows to read is planned at once, and a watermark confirms it
// later, unless its gateway has a long tick. Every other request waits for its confirmation. A large request
// first gets a draft from a planner thread.
class PlanDispatcher {
 public:
  PlanDispatcher(const CoordinatorContext& context, GroupState& group, TermConfirmer& confirmer,
                 PlanService& plans);

  // Returns false if the frame is malformed.
  bool handle_frame(ConnectionId connection, Bytes frame);
  void remove_connection(ConnectionId connection) { sessions_.erase(connection); }
  // Call when the PlanLog has grown, and once per heartbeat interval.
  void resume_planning();
  // Tells every connection that the term is over.
  void end_sessions();

 private:
  using Tasks = std::vector<std::unique_ptr<PlanTask>>;
  struct TaskQueue {
    std::deque<std::unique_ptr<PlanTask>> tasks;
    size_t item_count = 0;
  };

  struct Session {
    ConnectionId connection = 0;
    bool is_gateway = false;
    Duration tick{};  // Of its last batch.
    Duration arrival_time{};
    uint64_t confirmed_id = 0;
    uint64_t last_unconfirmed_id = 0;  // Of the plans that were sent.
    ListedCursor listed_cursor;
    size_t waiting_count = 0;  // Of its requests that wait for their round.
    std::vector<uint64_t> lost_ids;
    Tasks unconfirmed_drafts;  // Those that must wait for their confirmation.
    Tasks answers;
    std::unique_ptr<Timer> send_timer;
  };

  // One PlanRequestBatch while the term is being confirmed.
  struct UnconfirmedBatch {
    std::weak_ptr<Session> session;
    uint64_t first_id = 0;
    uint64_t last_id = 0;
    Duration arrival_time{};
    Tasks deferred_tasks;
  };

  const std::shared_ptr<Session>& open_session(ConnectionId connection);
  Session* find_session(const PlanTask& task) const;
  std::unique_ptr<PlanTask> allocate_task();
  void release_task(std::unique_ptr<PlanTask> task);
  void confirm_batch(Session& session, UnconfirmedBatch& batch);
  void lose_batch(Session& session, const UnconfirmedBatch& batch);
  void lose_task(Session& session, std::unique_ptr<PlanTask> task);
  void request_draft(Session& session, std::unique_ptr<PlanTask> task);
  void handle_draft(std::unique_ptr<PlanTask> task);
  void replace_draft(std::unique_ptr<PlanTask> task);
  // Leaves a task that needs no planning in session.answers.
  void enqueue_task(Session& session, std::unique_ptr<PlanTask> task);
  void set_round_timer();
  bool can_plan_next_task(const TaskQueue& queue) const;
  void plan_waiting_tasks();
  void plan_queue(TaskQueue& queue);
  void send_answers(Session& session, Round round);
  void send_batch(Session& session, Round round, const PlanPosition& position);

  const CoordinatorContext& context_;
  const GroupState& group_;
  TermConfirmer& confirmer_;
  PlanService& plans_;
  PlannerPool planners_;
  const Duration round_duration_;
  std::unique_ptr<Timer> round_timer_;
  Round unplanned_round_ = 0;  // The round after the last one with plans.
  ConnectionId last_sender_ = 0;
  uint64_t last_sender_batch_count_ = 0;  // Since another connection's batch.
  absl::btree_map<ConnectionId, std::shared_ptr<Session>> sessions_;
  TaskQueue small_tasks_;  // Those without a draft. They wait for no drafted task.
  TaskQueue drafted_tasks_;
  // The rest is kept only for its memory.
  Tasks free_tasks_;
  std::vector<PlanTask*> planned_tasks_;
  std::vector<Session*> answered_sessions_;
  PlanRequestBatch input_;
  PlanBatch output_;
  PlanReply reply_;
  Buffer encoded_context_;
  Buffer encoded_plans_;
  std::vector<size_t> plan_sizes_;
};

}  // namespace batchstore
