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

class SetSelector {
 public:
  explicit SetSelector(std::shared_ptr<const Layout> layout);

  // Returns the set with the least sum of `prices`, the smaller one on a tie, or an empty span if the symbol
  // is not decodable. `min_price` is a lower bound on `prices`. The span is valid until the next call.
  std::span<const Position> select_set(SymbolRequest request, std::span<const float> prices,
                                       float min_price) {
    if (!is_replicated_ && prices[request.position] <= min_coded_size_ * min_price) {
      direct_set_ = request.position;
      return {&direct_set_, 1};
    }
    return search_sets(request, prices, min_price);
  }

 private:
  // Recovery sets of one size, concatenated.
  struct SizeClass {
    uint32_t set_size = 0;
    std::vector<Position> members;
  };

  // A result of Layout::find_recovery_set, which costs far more than a search of the listed sets.
  struct UnlistedSet {
    PositionSet unavailable;
    std::vector<Position> members;
  };

  void index_replicas();
  void index_coded_sets();
  std::span<const Position> search_sets(SymbolRequest request, std::span<const float> prices,
                                        float min_price);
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
