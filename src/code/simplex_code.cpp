#include <algorithm>
#include <array>

#include "code/batch_code.h"
#include "common/check.h"

namespace batchstore {
namespace {

// A primitive polynomial over GF(2), indexed by degree.
constexpr std::array<uint32_t, 8> kPrimitivePolynomials = {0, 0, 0x7, 0xb, 0x13, 0x25, 0x43, 0x83};

// Gives each request a pair of free vectors {a, a ^ request}; the zero vector needs no server.
bool search_pairs(std::span<const Position> requests, size_t index, uint32_t free, std::span<Owner> owners) {
  if (index == requests.size()) return true;
  for (uint32_t remaining = free; remaining != 0; remaining &= remaining - 1) {
    const uint32_t low = std::countr_zero(remaining);
    const uint32_t high = low ^ (requests[index] + 1U);
    if ((remaining >> high & 1U) == 0) continue;
    if (!search_pairs(requests, index + 1, (free ^ 1U << low ^ 1U << high) | 1U, owners)) continue;
    if (low != 0) owners[low - 1] = index;
    owners[high - 1] = index;
    return true;
  }
  return false;
}

class SimplexCode final : public BatchCode {
 public:
  explicit SimplexCode(uint32_t dimension)
      : BatchCode({(1U << dimension) - 1, dimension, 1U << (dimension - 1), 1U << (dimension - 1)}) {}

  std::vector<SlotSet> list_columns() const override {
    std::vector<SlotSet> columns(get_shape().length);
    for (size_t position = 0; position < columns.size(); ++position)
      columns[position].words[0] = position + 1;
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
    std::ranges::fill(owners, kNoOwner);
    BATCHSTORE_CHECK(search_pairs(requests, 0, (2U << get_shape().length) - 1, owners));
  }
};

}  // namespace

std::unique_ptr<BatchCode> make_simplex_code(uint32_t dimension) {
  return std::make_unique<SimplexCode>(dimension);
}

}  // namespace batchstore
