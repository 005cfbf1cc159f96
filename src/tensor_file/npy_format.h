// NumPy's .npy format, versions 1.0 to 3.0.
#pragma once

#include <absl/status/statusor.h>

#include "common/types.h"
#include "tensor_file/tensor_layout.h"

namespace batchstore {

bool has_npy_magic(Bytes file);

// Parses the header of the whole `file`, and checks that the data has the declared size. Reads no data.
absl::StatusOr<TensorLayout> parse_npy(Bytes file);

// Returns the bytes that precede a little-endian matrix in C order.
std::string make_npy_header(DataType data_type, uint64_t row_count, uint32_t dimension);

}  // namespace batchstore
