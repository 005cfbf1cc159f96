// Binary functions on the affine space AG(3, 8) that sum to zero on every line. Point (x, y, z) has index
// 64 x + 8 y + z. The first 32 points are fixed to zero, and position p is point p + 32.
#include <algorithm>
#include <array>

#include "code/batch_code.h"
#include "code/linear_algebra.h"
#include "common/check.h"

namespace batchstore {
namespace {

constexpr uint32_t kPointCount = 512;
constexpr uint32_t kShortenedCount = 32;
// The distance is a lower bound: each position has 74 disjoint recovery sets.
constexpr CodeShape kShape = {.length = 480, .dimension = 111, .batch_size = 17, .distance = 74};

// Multiplies each coordinate of `point` by the root of x^3 + x + 1, which generates GF(8)*.
constexpr uint32_t scale_point(uint32_t point) { return (point & 0333U) << 1U ^ (point >> 2U & 0111U) * 3; }

class LiftedCode final : public BatchCode {
 public:
  LiftedCode() : BatchCode(kShape) {
    for (uint32_t point = 1; point < kPointCount; ++point) {
      Direction multiples = {point};
      for (size_t index = 1; index < multiples.size(); ++index) {
        multiples[index] = scale_point(multiples[index - 1]);
      }
      if (std::ranges::min(multiples) == point) directions_.push_back(multiples);
    }
  }

  std::vector<SlotSet> list_columns() const override {
    std::vector<PositionSet> lines;
    for (Position position = 0; position < kShape.length; ++position) {
      for (const Direction& direction : directions_) {
        PositionSet line = get_recovery_set(position, direction);
        line.insert(position);
        if (*line.begin() == position) lines.push_back(line);
      }
    }
    return compute_generator(lines, kShape.length);
  }

  std::vector<PositionList> list_information_sets() const override {
    return choose_information_sets(list_columns(), kShape.dimension);
  }

  std::vector<PositionList> list_recovery_sets(Position position) const override {
    std::vector<PositionList> sets = {{position}};
    for (const Direction& direction : directions_) {
      PositionList& set = sets.emplace_back();
      for (const Position member : get_recovery_set(position, direction)) set.push_back(member);
    }
    return sets;
  }

  // Direct reads first, then repeats in increasing multiplicity: at most 69 of the 73 lines are ever blocked.
  void assign_owners(std::span<const Position> requests, std::span<Owner> owners) const override {
    std::ranges::fill(owners, kNoOwner);
    PositionSet used;
    std::vector<std::tuple<size_t, Position, Owner>> repeats;
    for (size_t index = 0; index < requests.size(); ++index) {
      const Position position = requests[index];
      if (used.contains(position)) {
        repeats.emplace_back(std::ranges::count(requests, position), position, index);
      } else {
        used.insert(position);
        owners[position] = index;
      }
    }
    std::ranges::sort(repeats);
    for (const auto& [multiplicity, position, owner] : repeats) {
      const PositionSet set = find_free_line(position, used);
      used |= set;
      for (const Position member : set) owners[member] = owner;
    }
  }

  // A codeword that is nonzero at a point is nonzero at another point of each line through it.
  Weight bound_min_weight(std::span<const Weight> weights) const override {
    std::array<Weight, kPointCount> point_weights;
    std::fill_n(point_weights.begin(), kShortenedCount, static_cast<Weight>(kMaxPositions));
    std::ranges::copy(weights, point_weights.begin() + kShortenedCount);
    int bound = kMaxPositions;
    for (uint32_t point = kShortenedCount; point < kPointCount; ++point) {
      int sum = point_weights[point];
      for (const Direction& direction : directions_) {
        Weight lightest = kMaxPositions;
        for (const uint32_t offset : direction) lightest = std::min(lightest, point_weights[point ^ offset]);
        sum += lightest;
      }
      bound = std::min(bound, sum);
    }
    return static_cast<Weight>(bound);
  }

 private:
  using Direction = std::array<uint32_t, 7>;  // The nonzero multiples of a point.

  static PositionSet get_recovery_set(Position position, const Direction& direction) {
    PositionSet set;
    for (const uint32_t offset : direction) {
      const uint32_t point = (position + kShortenedCount) ^ offset;
      if (point >= kShortenedCount) set.insert(point - kShortenedCount);
    }
    return set;
  }

  PositionSet find_free_line(Position position, const PositionSet& used) const {
    const auto free = std::ranges::find_if(directions_, [&](const Direction& direction) {
      return !get_recovery_set(position, direction).intersects(used);
    });
    BATCHSTORE_CHECK(free != directions_.end());
    return get_recovery_set(position, *free);
  }

  std::vector<Direction> directions_;
};

}  // namespace

std::unique_ptr<BatchCode> make_lifted_code() { return std::make_unique<LiftedCode>(); }

}  // namespace batchstore
