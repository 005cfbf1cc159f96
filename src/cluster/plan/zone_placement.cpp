#include "cluster/plan/zone_placement.h"

#include <algorithm>
#include <numeric>

namespace batchstore {
namespace {

constexpr uint64_t kDiagonalOrderCount = 100;
constexpr uint64_t kSwapCount = 2000;

// Returns the positions of `layout`, sorted by a key of their diagonals.
std::vector<Position> sort_by_diagonal(const std::vector<uint32_t>& diagonals, const auto& get_key) {
  std::vector<Position> positions(diagonals.size());
  std::iota(positions.begin(), positions.end(), 0);
  std::ranges::stable_sort(positions, {}, [&](Position position) {
    return std::pair(get_key(diagonals[position]), diagonals[position]);
  });
  return positions;
}

class Arrangement {
 public:
  Arrangement(const Layout& layout, std::vector<size_t> zones)
      : layout_(&layout), zones_(std::move(zones)), distances_(std::ranges::max(zones_) + 1) {
    for (size_t zone = 0; zone < distances_.size(); ++zone) update_distance(zone);
  }

  const std::vector<size_t>& get_zones() const { return zones_; }

  // Compares the worst zone first.
  std::vector<uint32_t> get_score() const {
    std::vector<uint32_t> score = distances_;
    std::ranges::sort(score);
    return score;
  }

  void swap_positions(size_t first, size_t second) {
    if (zones_[first] == zones_[second]) return;
    std::swap(zones_[first], zones_[second]);
    update_distance(zones_[first]);
    update_distance(zones_[second]);
  }

 private:
  void update_distance(size_t zone) {
    PositionSet positions;
    for (size_t position = 0; position < zones_.size(); ++position) {
      if (zones_[position] == zone) positions.insert(position);
    }
    distances_[zone] = layout_->compute_residual_distance(positions);
  }

  const Layout* layout_;
  std::vector<size_t> zones_;        // By position.
  std::vector<uint32_t> distances_;  // By zone: the residual distance without it.
};

}  // namespace

std::vector<size_t> arrange_zones(const Layout& layout, const std::vector<size_t>& zones) {
  std::vector<size_t> sorted_zones = zones;
  std::ranges::sort(sorted_zones);
  if (sorted_zones.front() == sorted_zones.back()) return zones;
  const Arrangement initial(layout, zones);
  Arrangement best = initial;
  const auto keep_if_not_worse = [&](Arrangement candidate) {
    if (candidate.get_score() >= best.get_score()) best = std::move(candidate);
  };

  // Each zone takes the next positions of an order. Equal zones get the residue classes of the first order.
  const std::vector<uint32_t> diagonals = layout.list_diagonals();
  const uint64_t zone_count = sorted_zones.back() + 1;
  for (uint64_t seed = 0; seed < kDiagonalOrderCount; ++seed) {
    const std::vector<Position> order = sort_by_diagonal(diagonals, [&](uint32_t diagonal) {
      return seed == 0 ? diagonal % zone_count : mix_bits(seed << 32U | diagonal);
    });
    std::vector<size_t> candidate(zones.size());
    for (size_t index = 0; index < order.size(); ++index) candidate[order[index]] = sorted_zones[index];
    keep_if_not_worse({layout, std::move(candidate)});
  }
  // Swaps help where the zones have unequal sizes, or their number does not divide that of the diagonals.
  const Arrangement structured = best;
  for (uint64_t step = 0; step < kSwapCount; ++step) {
    Arrangement candidate = best;
    candidate.swap_positions(mix_bits(2 * step) % zones.size(), mix_bits(2 * step + 1) % zones.size());
    keep_if_not_worse(std::move(candidate));
  }
  for (const Arrangement* simpler : {&initial, &structured}) {
    if (simpler->get_score() == best.get_score()) return simpler->get_zones();
  }
  return best.get_zones();
}

}  // namespace batchstore
