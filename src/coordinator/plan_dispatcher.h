// The leader's end of the plan connections of clients and gateways: has their requests confirmed and planned,
// and answers each connection with one PlanBatch per round.
#pragma once

#include <absl/container/btree_map.h>

#include "coordinator/plan_service.h"
#include "coordinator/term_confirmer.h"

namespace batchstore {

// While the leader has a lease, a lookup with rows to read is planned at once, and a watermark confirms it
// later, unless its gateway has a long tick. Every other request waits for its confirmation.
class PlanDispatcher {
 public:
  PlanDispatcher(const CoordinatorContext& context, const GroupState& group, TermConfirmer& confirmer,
                 PlanService& plans);

  // Returns false if the frame is malformed.
  bool handle_frame(ConnectionId connection, Bytes frame);
  void remove_connection(ConnectionId connection) { sessions_.erase(connection); }
  // Call when rows may have opened, and once per heartbeat interval.
  void resume_planning();
  // Tells every connection that the term is over.
  void end_sessions();

 private:
  struct Session;
  struct Request {
    PlanTask task;
    std::weak_ptr<Session> session;
    bool is_prepared = false;
    GenerationRange generations;  // As of the validation of its cached rows.
  };
  using Requests = std::vector<std::unique_ptr<Request>>;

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
    Requests answers;
    std::unique_ptr<Timer> send_timer;
  };

  // One PlanRequestBatch while the term is being confirmed.
  struct UnconfirmedBatch {
    std::weak_ptr<Session> session;
    uint64_t first_id = 0;
    uint64_t last_id = 0;
    Duration arrival_time{};
    Requests deferred_requests;
  };

  const std::shared_ptr<Session>& open_session(ConnectionId connection);
  std::unique_ptr<Request> allocate_request();
  void release_request(std::unique_ptr<Request> request);
  GenerationRange find_generations(const Request& request) const;
  void prepare_request(Request& request);
  void confirm_batch(Session& session, UnconfirmedBatch& batch);
  void lose_batch(Session& session, const UnconfirmedBatch& batch);
  void lose_request(Session& session, std::unique_ptr<Request> request);
  void enqueue_request(Session& session, std::unique_ptr<Request> request);
  bool can_plan_next_request() const;
  void plan_waiting_requests();
  void send_answers(Session& session, Round round);
  void send_batch(Session& session, Round round);

  const CoordinatorContext& context_;
  const GroupState& group_;
  TermConfirmer& confirmer_;
  PlanService& plans_;
  const Duration round_duration_;
  std::unique_ptr<Timer> round_timer_;
  // Requests are planned at once in a round that has had no plans yet, and otherwise together in the next.
  Round unplanned_round_ = 0;
  absl::btree_map<ConnectionId, std::shared_ptr<Session>> sessions_;
  std::deque<std::unique_ptr<Request>> waiting_requests_;
  size_t waiting_item_count_ = 0;
  // The rest is kept only for its memory.
  Requests free_requests_;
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
