// The roofline: the highest load that any scheduler could sustain with unlimited queues.
#pragma once

#include "scenario.h"
#include "trace.h"

namespace batchstore::model {

// Brackets the optimum of a linear program: split each request's mean rate over its listed recovery sets so
// that no server sends more than one symbol per round. Both figures are requested rows per round.
struct FlowBound {
  double lower = 0;  // A feasible flow.
  double upper = 0;  // A dual solution.
};

FlowBound compute_flow_bound(const Scenario& scenario, Trace& trace);

}  // namespace batchstore::model
