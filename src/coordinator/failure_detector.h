// Classifies the active members by the age of their oldest outstanding reply, sync or fetch, relative to that
// of the members that must be healthy. Pure.
#pragma once

#include "config/cluster_config.h"
#include "coordinator/peak_delay.h"
#include "coordinator/row_classes.h"

namespace batchstore {

struct MemberDelay {
  Position position = 0;
  ServerId server = 0;
  Duration silence{};  // The age of the oldest request that it has not answered.
  Duration stall{};    // The age of its oldest outstanding sync, fetch or disk check.
  bool is_connected = true;
  bool is_stopping = false;

  Duration get_longest() const { return std::max(silence, stall); }
};

// What the lagging members may hold up.
struct WaitingWork {
  uint32_t skip_limit = 0;
  std::span<const RowClass> uncovered_classes;
  bool is_throttled = false;  // Writes wait for the stable index.
};

struct MemberFailures {
  PositionSet lagging;
  PositionSet silent;  // Lagging members that do not answer.
  PositionSet failed;  // Lagging members that should be removed.
};

// More members than this do not fail at once, so their delays are taken for load.
inline size_t get_max_failed_count(const LayoutParameters& parameters) {
  return std::max({parameters.fault_limit, parameters.position_count / 8, 1U});
}

class FailureDetector {
 public:
  FailureDetector(const RowClasses& classes, const ClusterConfig& config)
      : classes_(classes), config_(config), records_(classes.get_parameters().position_count) {}

  void record_reply(Position position, Duration round_trip, Duration stall);
  // The position is not active, and may get another server.
  void reset_position(Position position) { records_[position] = {}; }
  // Call once per heartbeat interval, with the active members.
  MemberFailures detect_failures(std::span<const MemberDelay> delays, const WaitingWork& work);
  // What the last detection added to every timeout, from the peak delay of the slowest member that must be
  // healthy. Load spreads the delays widely, and each lagging member costs the whole group two views.
  Duration get_timeout_margin() const { return timeout_margin_; }
  // The last detection removed no connected member with a shorter delay. It follows the slowest member that
  // must be healthy, so a load that slows more members than can fail removes none.
  Duration get_min_failure_delay() const { return min_failure_delay_; }
  // The delay from which the margin follows. Unlike the margin, it has no limit.
  Duration get_healthy_delay() const { return healthy_delay_; }
  // These two include the current load.
  Duration get_lag_timeout() const { return config_.timing.lag_timeout + timeout_margin_; }
  Duration get_blocking_timeout() const {
    return std::max(config_.timing.get_blocking_timeout() + timeout_margin_, min_failure_delay_);
  }

 private:
  struct Record {
    PeakDelay peak_delay;  // Of the delays that have ended, and so were no failure.
    Duration stall{};      // In the last reply.
  };

  void update_timeout_margin(std::span<const MemberDelay> delays);
  // Returns the members of each host, rack or zone that has several, all of them `silent`. Returns none
  // unless most members answer.
  PositionSet find_silent_domains(std::span<const MemberDelay> delays, const PositionSet& silent) const;
  void update_min_failure_delay(std::span<const MemberDelay> delays, const PositionSet& silent);
  PositionSet find_blocking_members(const PositionSet& lagging, const WaitingWork& work) const;

  const RowClasses& classes_;
  const ClusterConfig& config_;
  std::vector<Record> records_;
  Duration healthy_delay_{};
  Duration timeout_margin_{};
  Duration min_failure_delay_{};
};

}  // namespace batchstore
