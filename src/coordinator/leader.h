// One term of a group's leader: sends heartbeats, accepts commits, and drives view changes and planning.
#pragma once

#include "coordinator/member_verifier.h"
#include "coordinator/plan_service.h"
#include "coordinator/view_changer.h"

namespace batchstore {

class Leader {
 public:
  // After `on_deposed`, the leader must get no more messages, and be destroyed outside that call.
  Leader(const CoordinatorContext& context, const ViewProposal& first_view, int64_t revision,
         Callback on_deposed);

  // These return false if the frame is malformed.
  bool handle_server_frame(ServerId server, Bytes frame);
  bool handle_client_frame(ConnectionId connection, Bytes frame);
  void handle_probe_reply(const LeaderProbeReply& reply);
  void update_readable_positions();
  bool has_lease() { return group_.has_lease(); }

  // Asks the standbys to take over, and serves until one has. Steps down at `deadline` at the latest.
  void begin_handover(Duration deadline) { handover_deadline_ = deadline; }

  void fill_status(CoordinatorStatus& status);

 private:
  void run_slice();
  void run_tick();
  LeaderHealth judge_health() const;
  void contact_server(ServerId server);
  void send_heartbeat(Position position);
  void send_all_heartbeats();
  void grant_maintenance_rounds(Position position, Heartbeat& heartbeat);
  void handle_heartbeat_reply(Position position, const HeartbeatReply& reply);
  void advance_stable_index();
  void accept_commits();
  bool update_write_admission();
  void handle_fenced();
  void step_down();
  std::optional<Position> find_fenced_position(ServerId server) const;

  const CoordinatorContext& context_;
  Callback on_deposed_;
  GroupState group_{context_};
  FailureDetector detector_{context_, group_};
  PlanService plans_{context_, group_};
  ViewChanger views_;
  std::unique_ptr<Timer> timer_;
  absl::flat_hash_map<ServerId, Position> positions_;
  std::deque<std::pair<ConnectionId, CommitEntry>> waiting_commits_;  // At most one per active row.
  size_t slice_count_;
  uint64_t slice_index_ = 0;
  Duration slice_time_{};
  std::optional<Duration> handover_deadline_;
  PositionSet slow_members_;
  LeaderHealth health_ = LeaderHealth::kHealthy;
  bool accepts_writes_ = false;
  CommitIndex durable_stable_index_ = 0;
  MemberVerifier verifier_{*context_.environment.layout, group_};
};

}  // namespace batchstore
