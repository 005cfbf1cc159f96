// Exchanges load reports with the leaders of its pool's other groups, and lends rounds to the busier ones.
#pragma once

#include "coordinator/coordinator.h"
#include "coordinator/group_state.h"
#include "protocol/link_pool.h"
#include "scheduler/loan_policy.h"
#include "scheduler/round_scheduler.h"

namespace batchstore {

// Requires a read budget. Sends nothing while no group is busy.
class LendingService {
 public:
  LendingService(const CoordinatorEnvironment& environment, const GroupState& group,
                 RoundScheduler& scheduler, CoordinatorStatus& status);

  // Call after CopyDirectory::count_requests.
  void record_requests(std::span<PlanJob* const> jobs);
  // Returns false if the message is malformed.
  bool handle_report(const GroupLoad& report);

 private:
  struct Peer {
    uint32_t coordinator = 0;
    Epoch term = 0;
    GroupDemand load;
    Duration expiry_time = Duration::min();  // Of the fields above.
    Duration search_time = Duration::min();  // When all its coordinators may be contacted next.
  };

  Round get_round() const { return static_cast<Round>(environment_.runtime.get_time() / round_duration_); }
  std::optional<size_t> find_group_index(GroupId group) const;
  // Returns the rounds from `round` until the next exchange.
  uint32_t schedule_exchange(Round round);
  void start_exchanges();
  GroupDemand measure_demand();
  void exchange_reports();
  std::vector<LentRounds> lend_rounds(size_t borrower_index, Round round, uint32_t interval,
                                      double tokens_per_round);

  const CoordinatorEnvironment& environment_;
  const GroupState& group_;
  RoundScheduler& scheduler_;
  CoordinatorStatus& status_;
  const GroupId own_group_;
  const Duration round_duration_;
  const uint32_t min_period_rounds_;
  const std::vector<GroupId> groups_;  // Of the pool, so their rounds have the same duration.
  const size_t own_index_;
  const uint32_t max_period_rounds_;
  LinkPool links_;
  std::unique_ptr<Timer> timer_;
  std::vector<Peer> peers_ = std::vector<Peer>(groups_.size());  // Parallel to groups_.
  Round quiet_round_ = 0;  // The last in which no group was known to be busy.
  Round measurement_round_ = 0;
  size_t request_count_ = 0;  // Since measurement_round_.
  size_t hot_request_count_ = 0;
  GroupDemand load_;
  double load_weight_ = 0;  // Against the next measurement, in rounds.
};

}  // namespace batchstore
