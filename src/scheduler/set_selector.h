// Finds a request's cheapest recovery set, given a price for each position.
#pragma once

#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "code/layout.h"

namespace batchstore {

// The price of a position that is down or excluded.
inline constexpr float kUnavailablePrice = std::numeric_limits<float>::infinity();

// The price doubles every 12 steps of the wait, so a direct read waits up to 12 steps longer than a pair
// would. Prices are products, not calls to exp, so that plans are identical on every machine.
inline constexpr float kGrowthPerStep = 1.06F;

class SetSelector {
 public:
  explicit SetSelector(std::shared_ptr<const Layout> layout);

  // Up to this price, a request's own position needs no search.
  float get_direct_price_limit(float min_price) const {
    return is_replicated_ ? 0 : min_coded_size_ * min_price;
  }

  // Returns the set with the least sum of `prices`, the smaller one on a tie, or an empty span if the symbol
  // is not decodable. `min_price` is a lower bound on `prices`. The span is valid until the next call.
  // No price may fall between calls with the same nonzero `job_number`. A repeated request then stops at the
  // first set within one step of the least price of its size.
  std::span<const Position> select_set(SymbolRequest request, std::span<const float> prices, float min_price,
                                       uint64_t job_number = 0) {
    if (prices[request.position] <= get_direct_price_limit(min_price)) {
      direct_set_ = request.position;
      return {&direct_set_, 1};
    }
    return search_sets(request, prices, min_price, job_number);
  }

 private:
  // Recovery sets of one size, concatenated.
  struct SizeClass {
    uint32_t set_size = 0;
    std::vector<Position> members;
    uint64_t job_number = 0;  // Of the last complete scan.
    float min_price = 0;      // Found by that scan.
    uint32_t last_start = 0;  // Into `members`: the last set found.
  };

  // A result of Layout::find_recovery_set, which costs far more than a search of the listed sets.
  struct UnlistedSet {
    PositionSet unavailable;
    std::vector<Position> members;
  };

  // Sets size_class.last_start to a cheapest set, and returns its price.
  static float find_cheapest_set(SizeClass& size_class, const float* prices, uint64_t job_number);

  void index_replicas();
  void index_coded_sets();
  std::span<const Position> search_sets(SymbolRequest request, std::span<const float> prices, float min_price,
                                        uint64_t job_number);
  std::span<const Position> select_replica(SymbolRequest request, std::span<const float> prices) const;
  std::span<const Position> find_unlisted_set(SymbolRequest request, std::span<const float> prices);

  std::shared_ptr<const Layout> layout_;
  bool is_replicated_;
  float min_coded_size_ = kMaxPositions;              // Of any listed set other than a direct read.
  std::vector<std::vector<SizeClass>> size_classes_;  // By position, in increasing size. Codes only.
  std::vector<UnlistedSet> unlisted_sets_;            // By position. Codes only.
  std::vector<Position> replicas_;                    // By (pattern, copy). Replica layouts only.
  size_t replica_count_ = 0;
  Position direct_set_ = 0;
};

}  // namespace batchstore
