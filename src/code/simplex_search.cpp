#include <algorithm>
#include <array>

#include "code/simplex_solvers.h"

namespace batchstore {

// Pairs alone suffice only if some requests give up a free direct read, which makes the search deeper.
SetPacker make_simplex_packer(uint32_t length) {
  std::vector<std::vector<SetPacker::Mask>> sets(length);
  for (uint32_t target = 1; target <= length; ++target) {
    for (uint32_t low = 0; low <= length; ++low) {  // The zero vector gives the pairs.
      for (uint32_t middle = low + 1; middle <= length; ++middle) {
        const uint32_t high = target ^ low ^ middle;
        if (high > middle) sets[target - 1].push_back((1U << low | 1U << middle | 1U << high) >> 1U);
      }
    }
  }
  return SetPacker(std::move(sets));
}

// Each request but one gets a pair {a, a ^ request}. One that finds no free pair takes a pair that is
// half free, or now and then any pair, and the displaced requests search in turn.
bool assign_owners_by_walk(std::span<const Position> requests, std::span<Owner> owners, uint32_t step_limit) {
  const uint32_t last_vector = owners.size();
  std::array<Owner, kMaxVectorCount> vector_owners;
  vector_owners.fill(kNoOwner);
  // The requests with pairs must not sum to zero: the two vectors that a full batch leaves have the same sum.
  uint32_t sum = 0;
  for (const Position position : requests) sum ^= position + 1U;
  Owner direct = 0;
  while (direct + 1U < requests.size() && requests[direct] + 1U == sum) ++direct;
  uint64_t open_requests = UINT64_MAX >> (64 - requests.size()) ^ uint64_t { 1 } << direct;
  for (uint32_t step = 1; open_requests != 0; ++step) {
    if (step > step_limit) return false;
    const Owner owner = std::countr_zero(open_requests);
    const uint32_t target = requests[owner] + 1U;
    const uint64_t random = mix_bits(step);
    uint32_t chosen = random & last_vector;
    for (uint32_t index = 0; index <= last_vector && random >> 61U != 0; ++index) {
      const uint32_t vector = (random + index * (random >> 8U | 1U)) & last_vector;
      if (vector_owners[vector] != kNoOwner) continue;
      chosen = vector;
      if (vector_owners[vector ^ target] == kNoOwner) break;
    }
    open_requests &= open_requests - 1;
    for (const uint32_t vector : {chosen, chosen ^ target}) {
      if (const Owner displaced = vector_owners[vector]; displaced != kNoOwner) {
        open_requests |= uint64_t{1} << displaced;
        vector_owners[vector ^ (requests[displaced] + 1U)] = kNoOwner;
      }
      vector_owners[vector] = owner;
    }
  }
  // A translation keeps the sum of every pair, and turns a free vector into the remaining request's direct
  // read.
  const uint32_t free_vector = std::ranges::find(vector_owners, kNoOwner) - vector_owners.begin();
  vector_owners[free_vector] = direct;
  const uint32_t translation = free_vector ^ (requests[direct] + 1U);
  for (uint32_t vector = 1; vector <= last_vector; ++vector)
    owners[vector - 1] = vector_owners[vector ^ translation];
  return true;
}

}  // namespace batchstore
