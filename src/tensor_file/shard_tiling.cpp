#include "tensor_file/shard_tiling.h"

#include <algorithm>
#include <deque>

#include "common/errors.h"

namespace batchstore {
namespace {

absl::Status check_band_columns(std::span<const ShardTile> tiles, const RowBand& band, uint64_t end_row,
                                uint64_t column_count) {
  uint64_t next_column = 0;
  const auto describe_gap = [&](uint64_t end_column) {
    return make_invalid_argument("the shard with rows {} to {} and columns {} to {} is missing",
                                 band.first_row, end_row - 1, next_column, end_column - 1);
  };
  const ShardTile* previous = nullptr;
  for (const size_t index : band.tile_indexes) {
    const ShardTile& tile = tiles[index];
    if (tile.region.first_column > next_column) return describe_gap(tile.region.first_column);
    if (previous != nullptr && tile.region.first_column < next_column) {
      return make_invalid_argument("the shards {} and {} overlap at row {}, column {}", previous->name,
                                   tile.name, band.first_row, tile.region.first_column);
    }
    next_column = tile.region.get_end_column();
    previous = &tile;
  }
  return next_column < column_count ? describe_gap(column_count) : absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<RowBand>> tile_matrix(std::span<const ShardTile> tiles, MatrixShape shape) {
  std::deque<size_t> pending_indexes;
  for (size_t index = 0; index < tiles.size(); ++index) {
    const auto& [name, region] = tiles[index];
    if (region.is_empty() || (index > 0 && region == tiles[index - 1].region)) continue;
    pending_indexes.push_back(index);
    if (region.get_end_row() <= shape.row_count && region.get_end_column() <= shape.column_count) continue;
    return make_invalid_argument("the shard {} ends at row {}, column {}, outside the shape ({}, {})", name,
                                 region.get_end_row() - 1, region.get_end_column() - 1, shape.row_count,
                                 shape.column_count);
  }
  std::vector<RowBand> bands;
  const auto get_next_first_row = [&] {
    return pending_indexes.empty() ? shape.row_count : tiles[pending_indexes.front()].region.first_row;
  };
  for (RowBand band; band.first_row < shape.row_count;) {
    std::erase_if(band.tile_indexes,
                  [&](size_t index) { return tiles[index].region.get_end_row() == band.first_row; });
    for (; get_next_first_row() == band.first_row; pending_indexes.pop_front())
      band.tile_indexes.push_back(pending_indexes.front());
    std::ranges::stable_sort(band.tile_indexes, {},
                             [&](size_t index) { return tiles[index].region.first_column; });
    uint64_t end_row = get_next_first_row();
    for (const size_t index : band.tile_indexes)
      end_row = std::min(end_row, tiles[index].region.get_end_row());
    BATCHSTORE_RETURN_IF_ERROR(check_band_columns(tiles, band, end_row, shape.column_count));
    bands.push_back(band);
    band.first_row = end_row;
  }
  return bands;
}

}  // namespace batchstore
