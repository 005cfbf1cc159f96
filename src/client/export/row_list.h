// The arguments and the result of ClientCore::list_written_rows.
#pragma once

#include <vector>

#include "common/types.h"

namespace batchstore {

struct RowListArguments {
  TableId base_table =
      0;  // Nonzero for only the rows that have changed since this snapshot, which has all the rows.
  uint64_t first_row = 0;
  uint64_t end_row = 0;
  size_t max_row_count = size_t{1} << 22U;  // At least 1. The call holds up to twice as many.
};

// Has every row from first_row to `end_row` that was written, or changed, before the call. It may have
// others.
struct RowList {
  std::vector<int64_t> rows;  // Ascending.
  uint64_t end_row = 0;       // Below the requested one if there are more than max_row_count rows.
};

}  // namespace batchstore
