// The scheduler's input and output.
#pragma once

#include <vector>

#include "code/layout.h"
#include "protocol/read_messages.h"
#include "protocol/round_range.h"

namespace batchstore {

struct HotRow;

// Where a hot copy is: a position, or else a spare or another group's server.
using CopyLocation = uint32_t;
constexpr bool is_member_location(CopyLocation location) { return location < kMaxPositions; }
constexpr CopyLocation make_auxiliary_location(ServerId server) { return kMaxPositions + server; }
constexpr ServerId get_auxiliary_server(CopyLocation location) { return location - kMaxPositions; }

struct CopyRead {
  uint32_t request = 0;
  CopyLocation location = 0;
  uint32_t round_offset = 0;  // From RoundScheduler::get_round.
  uint32_t wait = 0;          // In rounds. It is below round_offset if the read overtakes others.
};

// Up to 64 consecutive rounds of one position.
struct GrantRun {
  Position position = 0;
  uint32_t round_offset = 0;
  uint32_t count = 0;
};

// One PlanRequest and its result. The vectors are cleared and refilled, so callers can reuse them.
struct PlanJob {
  std::vector<SymbolRequest> requests;  // Patterns and positions must be valid for the layout.
  PositionSet excluded;                 // Avoided for this job only.
  Lane lane = Lane::kSmall;
  bool is_background =
      false;  // In the bulk lane. Refused at a shorter backlog than lookups, but never starved.
  uint32_t refusal_count = 0;  // Each refusal moves it forward in its round, and extends its horizon.
  uint32_t remaining_rounds = UINT32_MAX;  // Until its lookup times out.
  LookupProgress progress;
  uint32_t queue_capacity = UINT32_MAX;  // The servers refuse reads beyond this many waiting ones.
  // Both are per request, or empty for a job that reads no copies. CopyDirectory sets `hot_rows`.
  std::vector<RowKey> rows;
  std::vector<HotRow*> hot_rows;  // Null for a cold row.
  std::vector<CopyLocation> excluded_locations;
  // The further requests of a bulk job whose sets SetDrafter has chosen, and their grants by position. The
  // latter are empty without such requests or without a read budget.
  uint32_t drafted_request_count = 0;
  std::vector<uint32_t> drafted_counts;

  // If not 0, the job was refused as a whole, nothing is granted, and this is the suggested delay.
  uint32_t retry_after_rounds = 0;
  uint32_t wait_rounds = 0;         // Until the last read is expected to be served.
  std::vector<uint16_t> set_sizes;  // Per request; 0 if it is in copy_reads or not decodable.
  std::vector<Grant> grants;        // The recovery sets, concatenated. Offsets count from `round`.
  std::vector<CopyRead> copy_reads;
  std::vector<GrantRun> drafted_runs;  // The rounds for drafted_counts, by position and round.

  size_t count_requests() const { return requests.size() + drafted_request_count; }
  void clear_result() {
    retry_after_rounds = wait_rounds = 0;
    set_sizes.clear();
    grants.clear();
    copy_reads.clear();
    drafted_runs.clear();
  }
};

}  // namespace batchstore
