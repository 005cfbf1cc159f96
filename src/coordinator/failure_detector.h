// Classifies the active members by one measure: for how long each has owed a reply, a sync or a fetch. Pure.
#pragma once

#include "config/cluster_config.h"
#include "coordinator/row_classes.h"

namespace batchstore {

struct MemberDelay {
  Position position = 0;
  Duration silence{};  // The age of the oldest request that it has not answered.
  Duration stall{};    // The longest that it has owed anything else.
  bool is_connected = true;
  bool is_stopping = false;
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

class FailureDetector {
 public:
  FailureDetector(const RowClasses& classes, const ClusterConfig& config)
      : classes_(classes), config_(config), records_(classes.get_parameters().position_count) {}

  void record_reply(Position position, Duration round_trip, Duration sync_delay);
  // The position is not active, and may get another server.
  void reset_position(Position position) { records_[position] = {}; }
  // Call once per heartbeat interval, with the active members.
  MemberFailures detect_failures(std::span<const MemberDelay> delays, const WaitingWork& work);
  // What the last detection added to every timeout, so that the lag timeout is at least four times the median
  // member's recent delay. A load that slows most members is no failure of any.
  Duration get_allowance() const { return allowance_; }
  // Returns the members of `readable` that answer far more slowly than the rest, slowest first and only as
  // many as leave at most f positions unused. Nearly every batch would wait for one of them.
  PositionSet find_slow_members(const PositionSet& readable) const;

 private:
  struct Record {
    Duration peak_delay{};  // A decaying maximum.
    Duration round_trip{};  // Rises faster than it falls, since a server speeds up without reads.
  };

  // More lagging members than this are more likely overloaded than failed.
  size_t get_overload_count() const;
  void update_allowance(std::span<const MemberDelay> delays);
  PositionSet find_blocking_members(const PositionSet& lagging, const WaitingWork& work) const;

  const RowClasses& classes_;
  const ClusterConfig& config_;
  std::vector<Record> records_;
  Duration allowance_{};
};

}  // namespace batchstore
