#include <algorithm>
#include <array>
#include <utility>

#include "code/simplex_solvers.h"
#include "common/check.h"

namespace batchstore {
namespace {

// A vector is odd if its inner product with `normal` is 1, and even if it lies in that hyperplane.
bool is_odd(uint32_t vector, uint32_t normal) { return __builtin_parity(vector & normal) != 0; }

// Returns the normal of the hyperplane with the fewest requests, by a Walsh-Hadamard transform.
uint32_t choose_normal(std::span<const Position> requests, size_t vector_count) {
  std::array<int, kMaxVectorCount> biases{};  // In the end: even requests minus odd requests, by normal.
  for (const Position position : requests) ++biases[position + 1];
  for (size_t bit = 1; bit < vector_count; bit *= 2) {
    for (size_t low = 0; low < vector_count; low = (low + bit + 1) & ~bit) {
      const int high = biases[low + bit];
      biases[low + bit] = biases[low] - high;
      biases[low] += high;
    }
  }
  return std::min_element(biases.begin() + 1, biases.begin() + vector_count) - biases.begin();
}

// A partition of all vectors into pairs of one even and one odd vector.
struct Pairing {
  Pairing(size_t vector_count, uint32_t normal) {
    for (uint32_t vector = 0; vector < vector_count; ++vector) {
      if (!is_odd(vector, normal)) assign_pair(pair_count++, vector, vector ^ (normal & -normal));
    }
  }

  void assign_pair(size_t pair, uint32_t even, uint32_t odd) {
    evens[pair] = even;
    odds[pair] = odd;
    pairs_by_odd[odd] = pair;
  }

  // Gives `pair` the odd `sum`. Of the other pairs, only the last changes its sum. Each step displaces a
  // pair that no earlier step has displaced, so there are fewer than pair_count steps.
  void set_sum(size_t pair, uint32_t sum) {
    const size_t last = pair_count - 1;
    const std::array<uint32_t, 2> free_odds = {odds[pair], odds[last]};
    uint32_t older_even = evens[pair];
    uint32_t newer_even = evens[last];
    for (size_t step = 0;; ++step) {
      BATCHSTORE_CHECK(step < pair_count);
      const uint32_t odd = older_even ^ sum;
      if (odd == free_odds[0] || odd == free_odds[1]) break;
      const size_t displaced = pairs_by_odd[odd];
      assign_pair(pair, older_even, odd);
      pair = displaced;
      older_even = std::exchange(newer_even, evens[displaced]);
      sum = newer_even ^ odd;
    }
    assign_pair(pair, older_even, older_even ^ sum);
    assign_pair(last, newer_even, free_odds[0] ^ free_odds[1] ^ odds[pair]);
  }

  size_t pair_count = 0;
  std::array<uint8_t, kMaxVectorCount / 2> evens{};
  std::array<uint8_t, kMaxVectorCount / 2> odds{};
  std::array<uint8_t, kMaxVectorCount> pairs_by_odd{};
};

}  // namespace

uint32_t get_hall_batch_size(uint32_t dimension) {
  const uint32_t pair_count = 1U << (dimension - 1);
  uint32_t batch_size = pair_count;
  while (batch_size + batch_size * (pair_count - 1) / (2 * pair_count - 1) > pair_count) --batch_size;
  return batch_size;
}

void assign_hall_owners(std::span<const Position> requests, std::span<Owner> owners) {
  const uint32_t normal = choose_normal(requests, owners.size() + 1);
  Pairing pairing(owners.size() + 1, normal);
  std::array<Owner, kMaxVectorCount / 2> pair_owners{};
  size_t used_count = 0;
  uint32_t translation = 0;
  const auto add_pair = [&](uint32_t sum, Owner owner) {
    BATCHSTORE_CHECK(used_count < pairing.pair_count);
    pair_owners[used_count] = owner;
    if (used_count + 1 < pairing.pair_count) {
      pairing.set_sum(used_count, sum);
    } else {  // The last pair's sum is forced. A translation keeps all sums and makes its even vector `sum`.
      translation = pairing.evens[used_count] ^ sum;
      pairing.odds[used_count] = translation;
    }
    ++used_count;
  };
  for (size_t index = 0; index < requests.size(); ++index) {
    const uint32_t vector = requests[index] + 1U;
    const uint32_t odd_part = is_odd(vector, normal) ? vector : normal & -normal;
    add_pair(odd_part, index);
    if (odd_part != vector) add_pair(vector ^ odd_part, index);
  }
  std::ranges::fill(owners, kNoOwner);
  for (size_t pair = 0; pair < used_count; ++pair) {
    for (const uint32_t vector : {pairing.evens[pair] ^ translation, pairing.odds[pair] ^ translation}) {
      if (vector != 0) owners[vector - 1] = pair_owners[pair];  // The zero vector needs no server.
    }
  }
}

}  // namespace batchstore
