// Estimates how far each server is behind its grants, and what share of its budget it cannot serve.
// See docs/scheduler.md and journal/server-stalls.md.
#pragma once

#include <span>
#include <vector>

#include "common/bit_set.h"
#include "scheduler/plan_job.h"

namespace batchstore {

// From one heartbeat reply.
struct LagReport {
  uint32_t queue_lag = 0;  // Rounds that the server needs for the overdue reads in its queue.
  Round newest_round = 0;  // The highest round of any read that it has received.
  Round round_trip_rounds = 0;
};

struct LagEstimate {
  uint32_t lag = 0;           // Rounds to leave without grants, so that the server catches up.
  double withheld_share = 0;  // Of its later rounds.
};

class LagTracker {
 public:
  explicit LagTracker(uint32_t position_count, uint32_t quantum_rounds = 1)
      : quantum_rounds_(quantum_rounds), records_(position_count) {}

  // The offsets count from `round`.
  void record_grants(Round round, std::span<const Grant> grants);
  void record_runs(Round round, std::span<const GrantRun> runs);
  LagEstimate record_report(Position position, Round round, const LagReport& report);
  // Call once per heartbeat interval. `backlogs` are by position.
  void observe_group(const PositionSet& readable, std::span<const uint32_t> backlogs);
  // The median over the readable positions.
  Round get_round_trip() const { return round_trip_rounds_; }

 private:
  // Read grants within one quantum from `round`.
  struct Grants {
    Round round = 0;
    uint32_t count = 0;
  };
  struct Record {
    std::vector<Grants> unreceived_grants;  // In any order.
    Round newest_round = 0;
    Round report_round = 0;
    Round transit_rounds = 0;  // From a grant's round to the first report that could include it.
    Round round_trip_rounds = 0;
    uint32_t lag = 0;  // Includes the shared lag.
    double withheld_share = 0;
  };

  void add_grants(Position position, Round first_round, uint32_t count);

  uint32_t quantum_rounds_;
  std::vector<Record> records_;
  Round round_trip_rounds_ = 0;
  uint32_t shared_lag_ = 0;  // No round is withheld for this much of any lag.
  bool has_spare_tokens_ = false;
  Round max_transit_rounds_ = 0;  // An older grant that is unreceived counts as waiting in a socket buffer.
};

}  // namespace batchstore
