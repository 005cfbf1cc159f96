// Assembles a matrix from rectangular shards. Does no I/O.
#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <string>
#include <vector>

namespace batchstore {

struct MatrixShape {
  uint64_t row_count = 0;
  uint64_t column_count = 0;
  auto operator<=>(const MatrixShape&) const = default;
};

// The sum of an offset and a length must not overflow.
struct ShardRegion {
  uint64_t first_row = 0;
  uint64_t first_column = 0;
  MatrixShape shape;

  uint64_t get_end_row() const { return first_row + shape.row_count; }
  uint64_t get_end_column() const { return first_column + shape.column_count; }
  bool is_empty() const { return shape.row_count == 0 || shape.column_count == 0; }
  auto operator<=>(const ShardRegion&) const = default;
};

struct ShardTile {
  std::string name;  // For errors.
  ShardRegion region;
};

// Consecutive rows that consist of the same tiles.
struct RowBand {
  uint64_t first_row = 0;
  std::vector<size_t> tile_indexes;  // In column order.
};

// Returns the bands in row order. Fails, with the missing region or the names of the tiles at fault, unless
// each element of a matrix of `shape` is in exactly one tile. Ignores empty tiles, and those with the region
// of their predecessor. The others must be sorted by first_row.
absl::StatusOr<std::vector<RowBand>> tile_matrix(std::span<const ShardTile> tiles, MatrixShape shape);

}  // namespace batchstore
