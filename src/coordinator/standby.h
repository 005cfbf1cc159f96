// Watches a group through its servers, and takes over when a majority has not heard from a healthy leader.
// Asking the servers rather than the leader keeps a standby with a bad link from deposing a good leader.
#pragma once

#include "coordinator/coordinator_context.h"
#include "coordinator/takeover_backoff.h"

namespace batchstore {

class Standby {
 public:
  // `on_elected` receives the first view of the new term and its revision in the metadata store.
  Standby(const CoordinatorContext& context, absl::AnyInvocable<void(ViewProposal, int64_t)> on_elected);

  void start_watching();

 private:
  void run_tick();
  void probe_servers();
  void observe_term();
  bool is_leader_missing() const;
  void read_view();
  absl::Status check_view(const GroupView& view, Epoch server_epoch) const;
  void claim_view(StoredValue<GroupView> stored);
  void abandon_campaign(const absl::Status& cause);

  const CoordinatorContext& context_;
  absl::AnyInvocable<void(ViewProposal, int64_t)> on_elected_;
  std::unique_ptr<Timer> timer_;
  Duration silence_threshold_;
  TakeoverBackoff backoff_{context_.get_timing().lease_duration};
  size_t probe_cursor_ = 0;
  bool was_leader_missing_ = false;
  bool is_campaigning_ = false;
  Duration next_campaign_time_{};
  Epoch awaited_epoch_ = 0;  // Another coordinator wrote it, and has been given time to fence the servers.
  absl::Status last_failure_;
};

}  // namespace batchstore
