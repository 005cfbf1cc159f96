// A scenario's batches and failed servers. They do not depend on the offered load, so one trace serves every
// step of the search.
#pragma once

#include <random>
#include <span>
#include <vector>

#include "placement/placement.h"
#include "scenario.h"

namespace batchstore::model {

struct TraceRead {
  Pattern pattern = 0;
  Position position = 0;
  uint16_t group : 15 = 0;
  uint16_t is_hot : 1 = 0;  // One of the kSpareHotRows most popular rows.
};

class Trace {
 public:
  explicit Trace(const Scenario& scenario);

  // Generates batches as needed. The span is valid until the next call.
  std::span<const TraceRead> get_batch(size_t index);
  const PositionSet& get_down_positions(GroupId group) const { return down_[group]; }

 private:
  uint64_t draw_rank();
  void append_batch();

  const Scenario& scenario_;
  Placement placement_;
  std::mt19937_64 random_;
  std::vector<PositionSet> down_;
  std::vector<uint64_t> ranks_;
  std::vector<TraceRead> reads_;
  std::vector<size_t> batch_starts_ = {0};
};

}  // namespace batchstore::model
