// The .safetensors format: a 64-bit length, a JSON header, and little-endian tensors in C order.
#pragma once

#include <absl/status/statusor.h>

#include <set>

#include "common/types.h"
#include "tensor_file/tensor_layout.h"

namespace batchstore {

// Finds a tensor in the whole `file`, and checks that its data is present. Reads no data.
// An empty `tensor_name` selects the file's only tensor. A missing tensor gives kNotFound.
absl::StatusOr<TensorLayout> parse_safetensors(Bytes file, std::string_view tensor_name = {});

inline constexpr size_t kMaxIndexBytes = size_t{64} << 20U;

struct IndexEntry {
  std::string tensor_name;
  std::string file_name;  // In the index's directory.
  std::set<std::string> all_file_names;
  uint64_t total_data_bytes = 0;  // Of all tensors; 0 if the index omits it.
};

// Finds a tensor in the model.safetensors.index.json of a sharded Hugging Face checkpoint.
absl::StatusOr<IndexEntry> parse_safetensors_index(std::string_view text, std::string_view tensor_name);

// Returns the bytes that precede the data of a file with one matrix.
absl::StatusOr<std::string> make_safetensors_header(std::string_view tensor_name, DataType data_type,
                                                    uint64_t row_count, uint32_t dimension);

}  // namespace batchstore
