// Solvers that use the group structure of the simplex code, whose length is owners.size(). Position p is the
// vector p + 1, and the zero vector is a free server. docs/codes.md has the proofs.
#pragma once

#include "code/set_packer.h"

namespace batchstore {

inline constexpr size_t kMaxVectorCount = 128;

// Returns a complete solver over all recovery sets of at most 3 positions, for length <= 31.
SetPacker make_simplex_packer(uint32_t length);

// As BatchCode::assign_owners for 1 to (length + 1) / 2 requests, by a deterministic pseudorandom walk over
// sets of at most 2 positions. Returns false after `step_limit` steps.
bool assign_owners_by_walk(std::span<const Position> requests, std::span<Owner> owners, uint32_t step_limit);

// Returns the largest t for which assign_hall_owners serves every multiset: about 2/3 of 2^(dimension - 1).
uint32_t get_hall_batch_size(uint32_t dimension);

// As BatchCode::assign_owners, by the exchange algorithm of M. Hall's 1952 theorem. Sets have at most 4
// positions. Also serves up to (length + 1) / 2 requests if they all lie outside one hyperplane.
void assign_hall_owners(std::span<const Position> requests, std::span<Owner> owners);

}  // namespace batchstore
