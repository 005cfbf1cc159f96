// The leader's side of hot copies: tells the scheduler which rows and servers it may use, and turns its
// decisions into grants and CopyLoads. See docs/hot-copies.md.
#pragma once

#include "coordinator/lending_service.h"
#include "coordinator/plan_task.h"
#include "coordinator/server_links.h"

namespace batchstore {

// Requires a read budget.
class CopyService {
 public:
  CopyService(const CoordinatorEnvironment& environment, const ServerLinks& links, const GroupState& group,
              const PlanState& state, RoundScheduler& scheduler, CoordinatorStatus& status);

  // Call after `state` has applied a view, before any round is granted.
  void observe_view();
  // Call once per heartbeat interval.
  void observe_servers(Round round, Round round_trip_rounds);
  void record_commit(const CommitEntry& commit) { directory_.record_commit(commit.row, commit.version); }
  // Both return false if the frame is malformed.
  bool handle_server_frame(ServerId server, Bytes frame);
  bool handle_leader_frame(Bytes frame);

  // The steps of one round, in this order. The scheduler plans between the second and the third.
  void add_rows(PlanTask& task) const;
  void count_requests(Round round, std::span<PlanJob* const> jobs);
  void send_loads(std::span<PlanJob* const> jobs);
  void list_grants(const PlanJob& job, std::vector<CopyGrant>& grants) const;

 private:
  CopyLocation get_location(ServerId server) const;
  std::optional<HotRow> describe_row(const RowKey& key) const;
  void update_spares();
  CopySource get_source(CopyLocation location, uint32_t offset, bool is_copy) const;
  void send_load(const PlannedLoad& load);

  const CoordinatorEnvironment& environment_;
  const ServerLinks& links_;
  const PlanState& state_;
  const Duration start_time_;  // Of the term.
  RoundScheduler& scheduler_;
  CopyPlanner& planner_ = scheduler_.get_copy_planner();
  CopyDirectory& directory_ = planner_.get_directory();
  CoordinatorStatus& status_;
  LendingService lending_;
  LinkPool foreign_links_;                                   // To the servers of other groups.
  absl::flat_hash_map<ServerId, ConnectionId> connections_;  // Of this group's servers, when last observed.
  std::vector<ServerId> servers_;  // By position in the scheduler's calendar: the members, then the spares.
  Epoch epoch_ = 0;                // At the last observe_view.
};

}  // namespace batchstore
