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

 private:
  const CoordinatorContext& context_;
  TermConfirmer& confirmer_;
  std::vector<std::pair<ConnectionId, CommitRequest>> deferred_;  // At most one unit per active row.
};

}  // namespace batchstore
