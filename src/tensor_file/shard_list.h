// Decides which of an import's files form the matrix, and which region each has. Reads only headers.
#pragma once

#include "tensor_file/rank_shards.h"
#include "tensor_file/shard_order.h"

namespace batchstore {

struct ShardOptions {
  TensorSelection selection;
  ShardOrder order = ShardOrder::kChecked;
  std::optional<uint64_t> expected_row_count;  // Of the whole matrix. Requires selection.dimension.
};

struct ShardList {
  // In row order, with replicas of one region adjacent. They have one element type, and at least one exists.
  std::vector<Shard> shards;
  MatrixShape shape;
  std::vector<RowBand> bands;  // With indexes into `shards`.
};

// `input` has row shards, the files of a PyTorch distributed checkpoint, the files of a .safetensors
// checkpoint of which one has the selected tensor, or that checkpoint's .index.json.
absl::StatusOr<ShardList> open_shard_list(const InputFiles& input, ShardOptions options);

}  // namespace batchstore
