// The reads of one request, which pass the RoundGate together.
#pragma once

#include <vector>

#include "node/table_directory.h"
#include "protocol/round_range.h"

namespace batchstore {

enum class Admission : uint8_t { kPassed, kQueueFull, kInvalidGrant, kExpired };

class ReadRun {
 public:
  struct GrantedRead {
    Round round = 0;
    StripeKey stripe;
  };

  virtual ~ReadRun() = default;

  // Receives each read once, in order. With kPassed, their tokens are spent. kInvalidGrant means that the
  // term ended first. The gate does not touch the run after the call for its last read.
  virtual void finish_reads(size_t first_index, size_t count, Admission admission) = 0;

  size_t count_waiting_reads() const { return reads.size() - finished_count; }

  std::vector<GrantedRead> reads;
  Lane lane = Lane::kSmall;
  // The waiting reads expire, and cost no token, this long after the start of the last one's round, unless it
  // is 0.
  Duration lifetime{};
  size_t finished_count = 0;  // Set by the gate.
};

}  // namespace batchstore
