// Finds the rows of bulk requests that may deserve a hot copy. It counts shares of the requests, not rates,
// so it needs no clock and only a sample of the group's requests. Pure.
#pragma once

#include "scheduler/copy_directory.h"

namespace batchstore {

class HotRowFilter {
 public:
  explicit HotRowFilter(uint32_t position_count) : position_count_(position_count) {}

  // Appends the indexes of the hot items to `hot_items`. `utilization` is the bulk lane's share of the
  // tokens.
  void list_hot_items(const PlanRequest& request, double utilization, std::vector<uint32_t>& hot_items) {
    if (request_count_ >= uint64_t{kWindowRequestsPerPosition} * position_count_) {
      request_count_ /= 2;
      sketch_.shift_counts(1);
    }
    request_count_ += request.items.size();
    // A row is hot if it occurs once in this many requests. The rows of one request are distinct.
    const double interval = position_count_ * utilization / kMinTokenShare;
    if (static_cast<double>(request.items.size()) > interval) return;
    const auto min_count =
        std::max(kMinCount, static_cast<uint32_t>(static_cast<double>(request_count_) / interval));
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

  uint32_t position_count_;
  RequestSketch sketch_;
  uint64_t request_count_ = 0;  // Halves together with the sketch.
};

}  // namespace batchstore
