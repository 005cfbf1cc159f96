// Answers PlanRequests: collects those of one round, has them scheduled together, and adds the snapshot,
// its pins and the cache invalidations.
#pragma once

#include "coordinator/change_service.h"
#include "coordinator/copy_service.h"
#include "coordinator/group_state.h"
#include "scheduler/round_scheduler.h"

namespace batchstore {

// A request that is planned while its term is being confirmed. Either may finish first.
struct EarlyPlan {
  uint64_t request_id = 0;
  std::optional<ReplyCode> confirmation;
  bool was_sent_unconfirmed = false;
};

class PlanService {
 public:
  PlanService(const CoordinatorContext& context, const GroupState& group);

  // The term must have been confirmed since the frame arrived. Returns false if the frame is malformed.
  bool handle_frame(ConnectionId connection, Bytes frame);
  // Like handle_frame before the confirmation, for a lookup with rows to read. For any other frame it returns
  // null, and handle_frame must follow.
  std::shared_ptr<EarlyPlan> try_plan_early(ConnectionId connection, Bytes frame);
  // Answers the requests that are still waiting for their round with `code`.
  void refuse_waiting_requests(ReplyCode code);

  // Withholds the rounds that the sender of `reply` needs to catch up with its grants.
  void compensate_lag(Position position, const HeartbeatReply& reply);
  MaintenanceRounds grant_maintenance_rounds(Position position, Duration now, const RoundUsage& usage);
  // Call once per heartbeat interval.
  void observe_group();
  std::vector<uint32_t> list_backlogs() const;

  // Null if hot copies are off, or there is no read budget.
  CopyService* get_copy_service() { return copies_.get(); }
  RoundScheduler& get_scheduler() { return scheduler_; }
  Round get_round(Duration time) const {
    return round_duration_ == Duration{} ? Round{} : static_cast<Round>(time / round_duration_);
  }

 private:
  struct Request {
    ConnectionId connection = 0;
    std::shared_ptr<EarlyPlan> early_plan;  // Null if the term was confirmed first.
    PlanRequest message;
    std::vector<ChangedItem> changed_items;
    PlanJob job;
  };

  // Fills requests_[waiting_count_]. Returns nullopt if the frame is malformed.
  std::optional<ReplyCode> prepare_request(ConnectionId connection, Bytes frame);
  void enqueue_request();
  ReplyCode check_table(TableId table, uint64_t creation_id);
  bool build_job(Request& request) const;
  void plan_waiting_requests();
  void remove_closed_rows(Request& request) const;
  void send_plan(Request& request, Round round);
  void send_refusal(const Request& request, ReplyCode code) const;

  const CoordinatorContext& context_;
  const GroupState& group_;
  const Duration round_duration_;
  RoundScheduler scheduler_;
  std::unique_ptr<CopyService> copies_;
  LagTracker lags_{context_.get_parameters().position_count};
  std::unique_ptr<Timer> timer_;
  std::vector<Request> requests_;  // The first waiting_count_ wait; all keep their memory.
  size_t waiting_count_ = 0;
  std::vector<PlanJob*> jobs_;
  PlanReply reply_;
  ChangeService changes_{group_.commits};
};

}  // namespace batchstore
