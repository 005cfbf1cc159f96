// Classifies sets of simplex-code positions, the points of PG(k - 1, 2), under GL(k, 2), for k <= 5.
#pragma once

#include <algorithm>
#include <map>

#include "code/batch_code.h"

namespace batchstore {

struct PointOrbit {
  PositionList representative;
  uint64_t size = 0;
};

// The canonical form of a set is its greatest image, read from vector 1 upward, among the coordinate
// systems whose basis is taken from the set. Each further basis vector fixes the next block of that image.
inline PointOrbit find_point_orbit(const PositionList& positions, uint32_t dimension) {
  uint32_t members = 0;
  for (const Position position : positions) members |= 2U << position;
  using Span = std::array<uint8_t, 32>;  // The vector with each coordinate mask.
  std::vector<Span> best_spans(1);
  PointOrbit orbit{.size = 1};
  for (uint32_t width = 1; orbit.representative.size() < positions.size(); width *= 2) {
    std::vector<Span> extensions;
    uint32_t best_block = 0;
    for (Span span : best_spans) {
      for (const Position position : positions) {
        if (std::find(&span[0], &span[width], position + 1) != &span[width]) continue;
        uint32_t block = 0;
        for (uint32_t mask = 0; mask < width; ++mask) {
          span[width + mask] = span[mask] ^ (position + 1);
          block = block << 1U | (members >> span[width + mask] & 1U);
        }
        if (block > best_block) extensions.clear();
        best_block = std::max(best_block, block);
        if (block == best_block) extensions.push_back(span);
      }
    }
    for (uint32_t mask = 0; mask < width; ++mask) {
      if ((best_block >> (width - 1 - mask) & 1U) != 0) orbit.representative.push_back(width + mask - 1);
    }
    best_spans = std::move(extensions);
    orbit.size *= (1U << dimension) - width;
  }
  orbit.size /= best_spans.size();  // Injective linear maps of the span, modulo the set's automorphisms.
  return orbit;
}

// Returns every orbit of non-empty sets of at most `max_size` points.
inline std::vector<PointOrbit> list_point_orbits(uint32_t dimension, size_t max_size) {
  std::vector<PointOrbit> orbits;
  std::map<PositionList, uint64_t> level = {{{}, 1}};
  for (size_t size = 1; size <= max_size; ++size) {
    std::map<PositionList, uint64_t> next_level;
    for (const auto& [parent, parent_size] : level) {
      for (Position position = 0; position + 1U < 1U << dimension; ++position) {
        if (std::ranges::binary_search(parent, position)) continue;
        PositionList child = parent;
        child.push_back(position);
        const PointOrbit orbit = find_point_orbit(child, dimension);
        if (next_level.emplace(orbit.representative, orbit.size).second) orbits.push_back(orbit);
      }
    }
    level = std::move(next_level);
  }
  return orbits;
}

}  // namespace batchstore
