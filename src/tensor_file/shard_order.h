// The order of row shards that record no offsets. Shells sort part-10 before part-2, and no list of names
// shows that it has the last shard, so the list must be declared.
#pragma once

#include "tensor_file/path_template.h"

namespace batchstore {

enum class ShardOrder : uint8_t {
  kChecked,  // Templates, or I-of-N in each path, must declare a list of several files.
  kNumeric,  // Also accepts the files of a template that counts from 0, in any order.
  kGiven,    // Accepts any list, in the given order.
};

// Returns the paths of `input` in row order. An error names the missing shard, or the template to pass.
absl::StatusOr<Paths> order_shards(const InputFiles& input, ShardOrder order);

}  // namespace batchstore
