// Decides what a new leader inherits, from the reports of holders that cover the rows. Pure.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "protocol/leader_messages.h"

namespace batchstore {

// A pending delta that may have been acknowledged. Its row is undecided until the delta commits again.
struct RollForward {
  Version version = 0;
  PositionSet synced_holders;      // The members that have the delta, in their current sessions.
  std::optional<Position> source;  // The one of them that prepares it again.
  PositionSet
      prepared_holders;  // Those that have it from this term, so that it wins against any other delta.
};

struct Recovery {
  // Commits that some holder may not know of, in increasing version for each row. Their indexes are 0.
  std::vector<CommitEntry> commits;
  absl::btree_map<RowKey, RollForward> roll_forwards;
};

class RecoveryRule {
 public:
  void add_report(Position source, const DeltaReport& report);
  Recovery compute_recovery() const;

 private:
  struct Candidate {
    DeltaReport report;
    PositionSet sources;
  };
  using Candidates = absl::btree_map<Version, Candidate>;

  absl::btree_map<RowKey, Candidates> rows_;
};

}  // namespace batchstore
