// Finds the rows of bulk requests that may deserve a hot copy. It counts shares of the requests, not rates,
// so it needs no clock and only a sample of the group's requests. Pure.
#pragma once

#include <numeric>

#include "scheduler/copy_directory.h"

namespace batchstore {

class HotRowFilter {
 public:
  HotRowFilter(uint32_t position_count, uint32_t quantum_rounds)
      : position_count_(position_count), quantum_rounds_(quantum_rounds) {}

  // `utilization` is the bulk lane's share of the tokens, and `backlogs` are by position.
  void set_load(double utilization, std::span<const uint32_t> backlogs) {
    const uint64_t total_backlog = std::accumulate(backlogs.begin(), backlogs.end(), uint64_t{0});
    const bool lacks_tokens =
        total_backlog > uint64_t{kMinScarceBacklogQuanta} * quantum_rounds_ * position_count_;
    // CopyDirectory tracks a row from half of the share, which gains about 1% of the tokens.
    interval_ = position_count_ * utilization / (lacks_tokens ? kMinTokenShare / 2 : kMinTokenShare);
  }

  // Appends the indexes of the hot items to `hot_items`.
  void list_hot_items(const PlanRequest& request, std::vector<uint32_t>& hot_items) {
    if (request_count_ >= uint64_t{kWindowRequestsPerPosition} * position_count_) {
      request_count_ /= 2;
      sketch_.shift_counts(1);
    }
    request_count_ += request.items.size();
    // The rows of one request are distinct, so those of a large one cannot be hot.
    if (static_cast<double>(request.items.size()) > interval_) return;
    const auto min_count =
        std::max(kMinCount, static_cast<uint32_t>(static_cast<double>(request_count_) / interval_));
    for (uint32_t index = 0; index < request.items.size(); ++index) {
      const uint64_t hash = RequestSketch::hash_row(request.get_row_key(request.items[index]));
      if (sketch_.add_request(hash) >= min_count) hot_items.push_back(index);
    }
  }

 private:
  // Of one server's tokens. CopyDirectory's count of a row with less stays below that of a first copy.
  static constexpr double kMinTokenShare = kCopyCountQuanta / (2.0 * kHalfLifeQuanta);
  // At full utilization, a hot row's count then reaches 48.
  static constexpr uint32_t kWindowRequestsPerPosition = 8 * kHalfLifeQuanta;
  static constexpr uint32_t kMinCount = 3;  // A lower count shows no share.
  static constexpr uint32_t kMinScarceBacklogQuanta = 8;

  uint32_t position_count_;
  uint32_t quantum_rounds_;
  double interval_ = 0;  // A row is hot if it occurs once in this many requests.
  RequestSketch sketch_;
  uint64_t request_count_ = 0;  // Halves together with the sketch.
};

}  // namespace batchstore
