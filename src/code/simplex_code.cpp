#include <algorithm>
#include <array>
#include <optional>

#include "code/batch_code.h"
#include "code/simplex_solvers.h"
#include "common/check.h"

namespace batchstore {
namespace {

// A primitive polynomial over GF(2), indexed by degree.
constexpr std::array<uint32_t, 8> kPrimitivePolynomials = {0, 0, 0x7, 0xb, 0x13, 0x25, 0x43, 0x83};

// Up to this dimension, tests verify t = 2^(k - 1) exhaustively. Above it, that value is an open conjecture.
constexpr uint32_t kMaxVerifiedDimension = 5;

constexpr uint64_t kShortSearchSteps = 48;
constexpr uint32_t kWalkSteps = 20000;

CodeShape get_simplex_shape(uint32_t dimension) {
  const uint32_t distance = 1U << (dimension - 1);
  return {2 * distance - 1, dimension,
          dimension <= kMaxVerifiedDimension ? distance : get_hall_batch_size(dimension), distance};
}

class SimplexCode final : public BatchCode {
 public:
  explicit SimplexCode(uint32_t dimension) : BatchCode(get_simplex_shape(dimension)) {
    if (dimension <= kMaxVerifiedDimension) packer_ = make_simplex_packer(get_shape().length);
  }

  std::vector<SlotSet> list_columns() const override {
    std::vector<SlotSet> columns(get_shape().length);
    for (size_t index = 0; index < columns.size(); ++index) columns[index].words[0] = index + 1;
    return columns;
  }

  // Set i is {a^i, ..., a^(i + k - 1)} for a primitive element a of GF(2^k).
  std::vector<PositionList> list_information_sets() const override {
    const CodeShape& shape = get_shape();
    std::vector<PositionList> sets(shape.length, PositionList(shape.dimension));
    uint32_t power = 1;
    for (uint32_t exponent = 0; exponent < shape.length; ++exponent) {
      for (Slot slot = 0; slot < shape.dimension; ++slot) {
        sets[(exponent + shape.length - slot) % shape.length][slot] = power - 1;
      }
      power <<= 1U;
      if (power > shape.length) power ^= kPrimitivePolynomials[shape.dimension];
    }
    return sets;
  }

  std::vector<PositionList> list_recovery_sets(Position position) const override {
    std::vector<PositionList> sets = {{position}};
    for (uint32_t low = 1; low <= get_shape().length; ++low) {
      const uint32_t high = low ^ (position + 1U);
      if (low < high) sets.push_back({static_cast<Position>(low - 1), static_cast<Position>(high - 1)});
    }
    return sets;
  }

  void assign_owners(std::span<const Position> requests, std::span<Owner> owners) const override {
    if (!packer_) return assign_hall_owners(requests, owners);
    // Only the complete search is proven to succeed, but it takes milliseconds on a few tight batches.
    BATCHSTORE_CHECK(packer_->assign_owners(requests, owners, kShortSearchSteps) ||
                     assign_owners_by_walk(requests, owners, kWalkSteps) ||
                     packer_->assign_owners(requests, owners));
  }

  // The discrete logarithms. In their order the code is cyclic, so all residue classes are equivalent.
  std::vector<uint32_t> list_diagonals() const override {
    const std::vector<PositionList> sets = list_information_sets();
    std::vector<uint32_t> logarithms(sets.size());
    for (size_t exponent = 0; exponent < sets.size(); ++exponent) logarithms[sets[exponent][0]] = exponent;
    return logarithms;
  }

 private:
  std::optional<SetPacker> packer_;
};

}  // namespace

std::unique_ptr<BatchCode> make_simplex_code(uint32_t dimension) {
  return std::make_unique<SimplexCode>(dimension);
}

}  // namespace batchstore
