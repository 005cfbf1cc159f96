// The scheduler's input and output.
#pragma once

#include <vector>

#include "code/layout.h"
#include "protocol/read_messages.h"

namespace batchstore {

// One PlanRequest and its result. The vectors are cleared and refilled, so callers can reuse them.
struct PlanJob {
  std::vector<SymbolRequest> requests;  // Patterns and positions must be valid for the layout.
  PositionSet excluded;                 // Avoided for this job only.
  bool is_background = false;  // Repair: refused at a shorter backlog than lookups, but never starved.
  uint32_t refusal_count = 0;  // Each refusal moves it forward in its round, and extends its horizon.
  uint32_t remaining_rounds = UINT32_MAX;  // Until its lookup times out.
  uint32_t queue_capacity = UINT32_MAX;    // The servers refuse reads beyond this many waiting ones.

  // If not 0, the job was refused as a whole, nothing is granted, and this is the suggested delay.
  uint32_t retry_after_rounds = 0;
  std::vector<uint16_t> set_sizes;  // Per request; 0 if its symbol is not decodable.
  std::vector<Grant> grants;        // The recovery sets, concatenated. Offsets count from `round`.

  void clear_result() {
    retry_after_rounds = 0;
    set_sizes.clear();
    grants.clear();
  }
};

}  // namespace batchstore
