// Chooses the positions of each zone, so that the loss of any one leaves the highest residual distance.
#pragma once

#include <vector>

#include "code/layout.h"

namespace batchstore {

// `zones` has a zone index for each position of `layout`. Returns a permutation of it that is at least as
// good, or `zones` itself if the search finds no better one. Deterministic; computes about 4,000 residual
// distances, and 100 more per zone.
std::vector<size_t> arrange_zones(const Layout& layout, const std::vector<size_t>& zones);

}  // namespace batchstore
