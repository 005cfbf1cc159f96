// Element types and arithmetic on a row's content. Results are identical on every machine.
#pragma once

#include <absl/status/statusor.h>

#include <string_view>

#include "batchstore/table_options.h"
#include "common/types.h"

namespace batchstore {

// Checks the name and every option against the limits. The error names the parameter and its value.
absl::Status validate_table(std::string_view name, const TableOptions& options);

// Names follow NumPy: "float32", "bfloat16", "uint8".
std::string_view get_data_type_name(DataType data_type);
absl::StatusOr<DataType> parse_data_type(std::string_view name);
bool is_floating_point(DataType data_type);

// Computes content += delta per element, rounded to nearest even. `data_type` must be floating-point.
void add_row_content(DataType data_type, MutableBytes content, Bytes delta);

// Fills `content` with the value of `row` before its first write: zeros, or for kRandom the seeded value.
void fill_initial_content(const TableOptions& options, uint64_t row, MutableBytes content);

}  // namespace batchstore
