// Watches a group through its servers, and takes over when a majority says that it needs a new leader.
// Asking the servers rather than the leader keeps a standby with a bad link from deposing a good leader. A
// slow leader needs both a client's report and this standby's own measurement.
#pragma once

#include <absl/functional/function_ref.h>

#include "coordinator/leader_prober.h"
#include "coordinator/metadata_monitor.h"
#include "coordinator/peak_delay.h"

namespace batchstore {

class Standby {
 public:
  // `on_elected` receives the first view of the new term and its revision in the metadata store.
  // `config` is that of `context`, in which the standby updates the read budget.
  Standby(const CoordinatorContext& context, ClusterConfig& config,
          absl::AnyInvocable<void(ViewProposal, int64_t)> on_elected);

  void start_watching();
  // Probes all servers once more, so that their log stamps are recorded, and campaigns no more.
  void begin_shutdown();
  // Call after ServerLinks::record_probe_reply.
  void handle_probe_reply(ServerId server, const LeaderProbeReply& reply);
  // Call when a client or gateway has said that the leader's replies are late.
  void handle_late_leader();

 private:
  using ServerEpochs = std::vector<std::pair<Epoch, ServerId>>;

  void handle_leader_closure();
  void set_tick_time(Duration time);
  void run_tick();
  void probe_servers(bool probes_all);
  void monitor_metadata_store();
  void poll_read_budget();
  // Returns whether `view` has a later address revision that differs only in the read budget.
  bool adopt_read_budget(const GroupView& view);
  // Returns whether the server fails with the leader's host, and this standby does not.
  bool is_beside_remote_leader(ServerId server) const;
  // Counts `delay` as evidence of load.
  void record_server_delay(ServerId server, Duration delay);
  void record_outstanding_probes();
  // Returns whether the server's reply is at most `lease_duration` old.
  bool has_recent_reply(ServerId server) const;
  // Counts the servers whose reply is recent and satisfies `predicate`.
  size_t count_replies(absl::FunctionRef<bool(const LeaderProbeReply&)> predicate) const;
  bool is_successor_requested(const LeaderProbeReply& reply) const;
  bool has_leader_closed() const;
  // Staggers the coordinators that may campaign together.
  Duration get_campaign_delay() const;
  // Returns the link whose server has received the leader's newest message.
  const ServerLink& find_newest_link() const;
  const LeaderStamp& get_newest_stamp() const { return find_newest_link().probe_reply.leader_stamp; }
  // Returns the time since any server received the leader's newest message.
  Duration get_leader_silence() const;
  // Returns the timeout that the leader has declared. Load here or at a server revokes a short one.
  Duration get_takeover_timeout() const;
  // Returns for how long this process must see that the leader is missing. After a pause of the whole
  // machine, the leader's next heartbeat is on its way.
  Duration get_confirmation_time() const;
  // Returns whether the short timeout has expired at the server, which reports both that and its end.
  bool is_overdue(const LeaderProbeReply& reply) const;
  bool is_leader_overdue() const;
  bool has_short_timeout_expired() const;
  bool should_probe_all_servers() const;
  bool is_leader_missing() const;
  void read_view();
  void read_stable_index(StoredValue<GroupView> stored);
  void read_catalog(StoredValue<GroupView> stored);
  bool has_diverged(ServerId server, const GroupView& view) const;
  // Returns whether a member of `view` that is not out has heard a leader since its start.
  bool has_heard_leader(const GroupView& view) const;
  // `epochs` were reported before `view` was read.
  absl::Status check_view(const GroupView& view, const ServerEpochs& epochs) const;
  absl::Status check_log_stamps(const GroupView& view) const;
  bool is_leader_absence_confirmed() const;
  void continue_campaign();
  uint8_t choose_backoff_level() const;
  void claim_view(StoredValue<GroupView> stored);
  void begin_term(ViewProposal proposal, int64_t revision);
  void abandon_campaign(const absl::Status& cause);

  const CoordinatorContext& context_;
  ClusterConfig& config_;
  uint64_t address_hash_ = hash_addresses(config_);
  Duration next_budget_poll_time_{};
  absl::AnyInvocable<void(ViewProposal, int64_t)> on_elected_;
  std::unique_ptr<Timer> timer_;
  Duration tick_time_{};
  Duration rank_delay_;
  size_t coordinator_count_;  // Of the group.
  PeakDelay load_;            // Of timer_, and of the servers' replies.
  MetadataMonitor metadata_monitor_{context_};
  LeaderProber prober_{context_, [this] { set_tick_time(context_.get_time()); }};
  // Whether its address revision may exceed that of the stored view. It then takes over, since the leader may
  // be on a removed host, where no client finds it.
  bool may_have_newer_addresses_ = context_.environment.config.address_revision != 0;
  size_t probe_cursor_ = 0;
  bool is_leader_suspected_ = false;  // At the last tick.
  std::optional<Duration> missing_since_;
  bool is_campaigning_ = false;
  // The campaign has read this view and then the catalog, and awaits the confirmation time.
  std::optional<StoredValue<GroupView>> checked_view_;
  Duration next_campaign_time_{};
  Epoch awaited_epoch_ = 0;  // Another coordinator wrote it, and has been given time to fence the servers.
  // The last views that this standby has tried to store. A swap that timed out may have been applied.
  std::vector<ViewProposal> claims_;
  absl::Status last_failure_;
};

}  // namespace batchstore
