// The constructive solver for simplex codes too long to verify exhaustively, from M. Hall's 1952 theorem on
// abelian groups. docs/codes.md has the proof.
#pragma once

#include "code/batch_code.h"

namespace batchstore {

// Returns the largest t for which assign_hall_owners serves every multiset: about 2/3 of 2^(dimension - 1).
uint32_t get_hall_batch_size(uint32_t dimension);

// As BatchCode::assign_owners for the simplex code of length owners.size() <= 127. Sets have at most 4
// positions. Also serves up to (length + 1) / 2 requests if they all lie outside one hyperplane.
void assign_hall_owners(std::span<const Position> requests, std::span<Owner> owners);

}  // namespace batchstore
