#pragma once

#include <absl/status/statusor.h>

#include "common/check.h"
#include "tensor_file/tensor_layout.h"

namespace batchstore {

// The data of a tensor that a parser accepted must lie inside the file.
inline void check_tensor_bounds(const absl::StatusOr<TensorLayout>& layout, size_t file_size) {
  if (!layout.ok()) return;
  const std::optional<uint64_t> data_size = get_data_bytes(*layout);
  BATCHSTORE_CHECK(data_size && layout->data_offset <= file_size &&
                   *data_size <= file_size - layout->data_offset);
  BATCHSTORE_CHECK(layout->shard_offsets.empty() || layout->shard_offsets.size() == layout->shape.size());
}

}  // namespace batchstore
