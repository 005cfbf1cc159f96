// Judges which members should get no reads, and which have failed: silent, stuck on their disk, cut off
// from their peers, restarting in a loop, shutting down, or delaying a view change.
#pragma once

#include "coordinator/partition_detector.h"
#include "coordinator/straggler_detector.h"

namespace batchstore {

class FailureDetector {
 public:
  FailureDetector(const CoordinatorContext& context, const GroupState& group)
      : context_(context), group_(group), records_(context.get_parameters().position_count) {}

  // Call once per heartbeat interval.
  void update_verdicts();

  const PositionSet& get_suspected() const { return suspected_; }
  void record_heartbeat_reply(Position position, Duration round_trip, Duration sync_delay);
  // Returns the members of `readable` that answer far more slowly than the rest, slowest first and only as
  // many as leave at most f positions unused. Nearly every batch would wait for one of them.
  PositionSet find_slow_members(const PositionSet& readable) const;
  const PositionSet& get_failed() const { return failed_; }

  // A member that answers heartbeats but stalls writes would stall them again on its return, so it waits,
  // twice as long after each such failure.
  bool may_return(Position position) const { return context_.get_time() >= records_[position].return_time; }

  // See PartitionDetector.
  bool take_probe_request(Position position) { return partitions_.take_probe_request(position); }
  bool is_cut_off(ServerId server) const { return partitions_.is_cut_off(server); }

 private:
  struct Record {
    bool is_late = false;  // Silent for half a timeout, at the last verdict.
    Duration late_reply_expiry_time{};
    uint32_t stall_count = 0;
    Duration last_stall_time{};
    Duration return_time{};
    ConnectionId connection = 0;  // The last one on which it answered.
    Duration round_trip{};        // Rises faster than it falls, since a server speeds up without reads.
    uint32_t reconnect_count = 0;
    Duration last_reconnect_time{};
  };

  // When many members are late together, the cause is more likely an overloaded machine or network.
  int get_timeout_factor(const PositionSet& late) const;
  void judge_silence();
  void judge_stalls();
  void judge_reconnects();
  void judge_stragglers();
  void record_failure(Position position, std::string_view symptom);
  void record_stall(Position position, std::string_view symptom);

  const CoordinatorContext& context_;
  const GroupState& group_;
  std::vector<Record> records_;
  PartitionDetector partitions_{context_, group_};
  StragglerDetector stragglers_{context_, group_};
  PositionSet suspected_;
  PositionSet failed_;
  PositionSet previously_failed_;  // Their symptoms have been logged.
};

}  // namespace batchstore
