// Tells whether this coordinator's large outgoing packets are lost. In each check, a sample of the servers
// gets a small probe and, after its reply, a padded one. The probes have their own connections, since a lost
// packet would block the heartbeats behind it.
#pragma once

#include "coordinator/coordinator_context.h"

namespace batchstore {

class MtuMonitor final : private NetworkHandler {
 public:
  explicit MtuMonitor(const CoordinatorContext& context) : context_(context) {}
  MtuMonitor(const MtuMonitor&) = delete;
  MtuMonitor& operator=(const MtuMonitor&) = delete;
  ~MtuMonitor() override { reset_history(); }

  // The check repeats for as long as most padded probes fail.
  void request_check();
  void reset_history();

  // Returns whether the same majority of the sample answered only the small probe in several checks.
  bool loses_large_packets() const { return loses_large_packets_; }
  // Returns whether most padded probes of the last check were answered.
  bool delivers_large_packets() const { return delivers_large_packets_; }

 private:
  enum class ProbeState : uint8_t { kSmallSent, kPaddedSent, kAnswered, kDisconnected };
  struct Probe {
    ServerId server = 0;
    ConnectionId connection = 0;
    ProbeState state = ProbeState::kSmallSent;
    uint64_t small_reply_ticks = 0;  // From the start of the check.
  };

  // Timeouts count ticks, so a pause of this process expires none.
  void run_tick();
  void start_check();
  void finish_check();
  void close_probes();
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

  const CoordinatorContext& context_;
  std::unique_ptr<Timer> timer_ = context_.environment.runtime.create_timer([this] { run_tick(); });
  std::vector<Probe> probes_;
  absl::flat_hash_map<ServerId, uint32_t> failure_counts_;  // In consecutive checks.
  uint64_t elapsed_ticks_ = 0;                              // Since the last check started.
  bool is_check_requested_ = false;
  bool loses_large_packets_ = false;
  bool delivers_large_packets_ = false;
};

}  // namespace batchstore
