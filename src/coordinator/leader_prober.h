// Tells a standby whether its group's leader is slow. While clients say that its replies are late, the
// standby probes it and a sample of the servers alike, and HealthPolicy compares them. So a fault of a
// client, of the servers or of the standby itself replaces no leader. See journal/fast-takeovers.md.
#pragma once

#include "common/health_policy.h"
#include "coordinator/coordinator_context.h"

namespace batchstore {

class LeaderProber final : private NetworkHandler {
 public:
  // `on_slow_leader` runs when is_slow becomes true.
  LeaderProber(const CoordinatorContext& context, Callback on_slow_leader)
      : context_(context), on_slow_leader_(std::move(on_slow_leader)) {}

  // A client has waited long for the leader. `stamp` is the newest one.
  void record_report(const LeaderStamp& stamp);
  // Closes the connections, and forgets the verdict.
  void end_check();

  bool is_slow(Epoch term) const { return policy_ && term == term_ && policy_->is_slow(kLeaderPeer); }

 private:
  static constexpr HealthPolicy::Peer kLeaderPeer = 0;

  // It has its own connection, since a lost large packet blocks all that follow it.
  struct Target {
    std::string address;
    ConnectionId connection = 0;
    bool has_replied = false;           // On this connection.
    uint64_t padding_tick = 0;          // The next probe from then on is large.
    std::optional<Duration> send_time;  // Of the unanswered probe.
  };

  void begin_check(const LeaderStamp& stamp);
  void run_tick();
  void probe_target(Target& target);
  void record_delay(const Target& target, Duration delay);
  void end_interval();
  Target& find_target(ConnectionId connection);
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

  const CoordinatorContext& context_;
  Callback on_slow_leader_;
  std::unique_ptr<Timer> timer_ = context_.environment.runtime.create_timer([this] { run_tick(); });
  std::optional<HealthPolicy> policy_;  // Set during a check.
  std::vector<Target> targets_;         // By HealthPolicy::Peer.
  Epoch term_ = 0;
  Duration report_time_{};
  Duration tick_time_{};
  uint64_t tick_count_ = 0;
};

}  // namespace batchstore
