// The complete solver for codes of at most 32 positions: a backtracking search over listed recovery sets.
#pragma once

#include <span>
#include <vector>

#include "code/batch_code.h"

namespace batchstore {

class SetPacker {
 public:
  using Mask = uint32_t;  // A set of positions.
  static constexpr size_t kMaxLength = 32;

  // sets[p] lists recovery sets of position p other than {p}, in increasing size.
  explicit SetPacker(std::vector<std::vector<Mask>> sets) : sets_(std::move(sets)) {}

  // As BatchCode::assign_owners, for up to kMaxLength requests. The first request for each position reads it
  // directly and the others get listed sets. Returns false if no such assignment exists, or if the search
  // visits more than `step_limit` nodes.
  bool assign_owners(std::span<const Position> requests, std::span<Owner> owners,
                     uint64_t step_limit = UINT64_MAX) const;

 private:
  std::vector<std::vector<Mask>> sets_;
};

// Returns, per position, its minimal recovery sets of at most `max_set_size` other positions, in increasing
// size. `columns` is the generator matrix. Takes 2^(n - k) steps.
std::vector<std::vector<SetPacker::Mask>> list_minimal_sets(std::span<const SlotSet> columns,
                                                            size_t max_set_size);

}  // namespace batchstore
