// The .safetensors files of torch.distributed.checkpoint.HuggingFaceStorageWriter. Each records the offsets
// of its tensors. With save_distributed=True, rank R writes shard-<R + 1>-model-I-of-N.safetensors, where
// I-of-N counts groups of tensors, and nothing records the whole shapes or the number of ranks.
#pragma once

#include "tensor_file/path_template.h"
#include "tensor_file/shard_tiling.h"
#include "tensor_file/tensor_reader.h"

namespace batchstore {

struct Shard {
  TensorReader reader;
  ShardRegion region;
};

// The region starts at (0, 0) if the file records no offsets. Requires a 2-D tensor.
ShardRegion get_recorded_region(const TensorLayout& layout);

// Fails if a rank's file lies beside `paths`, and has a region that none of `shards` has. An overlap shows
// that the files are of different saves. `shards` must be sorted by region.
absl::Status check_omitted_rank_files(const std::vector<Shard>& shards, const Paths& paths,
                                      TensorSelection selection);

// Fails unless `shards` are one file of an intact undistributed checkpoint, since others could lie beyond
// `shape`. The error says how to declare that none does.
absl::Status check_undistributed(const std::vector<Shard>& shards, const Paths& paths, MatrixShape shape);

}  // namespace batchstore
