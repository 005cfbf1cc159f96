// One term of a group's leader: applies messages and ticks to its GroupState, and sends what follows.
#pragma once

#include "coordinator/commit_service.h"
#include "coordinator/heartbeat_schedule.h"
#include "coordinator/member_monitor.h"
#include "coordinator/plan_dispatcher.h"
#include "coordinator/stable_index_recorder.h"
#include "coordinator/takeover_timeout.h"
#include "coordinator/token_meter.h"
#include "coordinator/view_writer.h"

namespace batchstore {

class Leader {
 public:
  // Sets `on_deposed` to fire when the term ends. The leader must get no more messages from then on.
  Leader(const CoordinatorContext& context, const ViewProposal& first_view, int64_t revision,
         Timer& on_deposed);

  // These return false if the frame is malformed.
  bool handle_server_frame(ServerId server, Bytes frame);
  bool handle_client_frame(ConnectionId connection, Bytes frame);
  void handle_probe_reply(const LeaderProbeReply& reply);
  // Call whenever the server's link may have closed.
  void end_closed_session(ServerId server);
  void handle_client_disconnect(ConnectionId connection) { dispatcher_.remove_connection(connection); }

  bool is_deposed() const { return group_.phase == LeaderPhase::kDeposed; }
  // Not a confirmation: a leader whose clock has stopped can be wrong.
  bool is_leading() const { return group_.is_leading(context_.get_time()); }
  // Admits no more writes, asks the standbys to take over, and serves lookups until one has. Steps down at
  // `deadline` at the latest.
  void begin_handover(Duration deadline) { handover_deadline_ = deadline; }
  void handle_catalog_change() { event_timer_->set_deadline({}); }
  // Returns nullopt until a majority of the servers has the current view.
  std::optional<ProgressReply> get_progress() const;
  void fill_status(CoordinatorStatus& status);

 private:
  void run_slice();
  void run_tick(uint64_t tick);
  bool is_group_busy() const;
  // Runs at the end of a turn of the event loop in which a view was stored, or reports or a catalog arrived.
  void apply_events();
  void step_down();
  WitnessLinks::Handlers make_witness_handlers();
  // Returns whether only witnesses have kept the term from opening, for the blocking timeout.
  bool awaits_witnesses() const;
  LeaderHealth compute_health() const;
  void update_readable_positions();

  bool needs_new_epoch() const;
  void propose_view();
  void install_view(const ViewProposal& proposal);

  std::optional<Position> find_session(ServerId server) const;
  bool can_skip_heartbeat(ServerId server) const;
  void contact_server(ServerId server);
  LeaderStamp make_leader_stamp() const;
  void send_heartbeats(const PositionSet& positions);
  // Lets the stable index keep up with heavy writes.
  void send_early_heartbeats();
  void send_heartbeat(Position position);
  void handle_heartbeat_reply(Position position, const HeartbeatReply& reply);
  void handle_catalog_request(ConnectionId connection, const CatalogRequest& request);
  void handle_view_request(ConnectionId connection, const ViewRequest& request);
  // Returns an empty string unless old stores keep rows from being served.
  std::string describe_old_stores() const;
  ReplyCode apply_drain_request(const DrainRequest& request);

  const CoordinatorContext& context_;
  Timer& on_deposed_;
  std::unique_ptr<Timer> slice_timer_;
  std::unique_ptr<Timer> event_timer_;
  GroupState group_;
  ViewWriter writer_;
  StableIndexRecorder stable_index_recorder_{context_, group_};
  MemberMonitor monitor_{context_, group_};
  MembershipPolicy policy_{group_};
  WitnessLinks witnesses_{context_, group_.view.term, make_witness_handlers()};
  TermConfirmer confirmer_{context_, group_, witnesses_};
  CommitService commits_{context_, confirmer_};
  PlanService plans_{context_, group_};
  PlanDispatcher dispatcher_{context_, group_, confirmer_, plans_};
  absl::flat_hash_map<ServerId, Position> positions_;
  HeartbeatSchedule schedule_{context_.get_timing(), context_.get_time()};
  size_t slice_count_;
  uint64_t slice_index_ = 0;
  Duration slice_time_{};
  TakeoverTimeout takeover_timeout_;
  std::optional<Duration> handover_deadline_;
  uint64_t drain_sequence_ = group_.view.leader_id;
  SnapshotReaper snapshot_reaper_;
  TokenMeter token_meter_;
  PositionSet full_disks_;  // Of active members that no view is about to evict.
  bool do_full_disks_await_eviction_ = false;
  LeaderHealth health_ = LeaderHealth::kHealthy;
  bool accepts_writes_ = false;  // GroupState::accepts_writes at the last apply_events.
};

}  // namespace batchstore
