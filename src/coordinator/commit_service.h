// Answers the primaries' CommitRequests.
#pragma once

#include "coordinator/term_confirmer.h"

namespace batchstore {

class CommitService {
 public:
  CommitService(const CoordinatorContext& context, TermConfirmer& confirmer)
      : context_(context), confirmer_(confirmer) {}

  void handle_request(GroupState& group, ConnectionId connection, CommitRequest request);
  void retry_deferred_units(GroupState& group);
  // Returns whether so much has committed since the last call of reset_volume that the next heartbeats should
  // not wait for their tick.
  bool needs_early_heartbeats(const GroupState& group) const;
  void reset_volume() { commit_count_ = retained_bytes_ = 0; }

 private:
  const CoordinatorContext& context_;
  TermConfirmer& confirmer_;
  uint64_t commit_count_ = 0;
  uint64_t retained_bytes_ = 0;  // The size of the records of those commits, on all their holders.
  std::vector<std::pair<ConnectionId, CommitRequest>> deferred_;  // At most one unit per active row.
};

}  // namespace batchstore
