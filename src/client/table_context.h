// A table's metadata with what is derived from it.
#pragma once

#include "placement/placement.h"
#include "protocol/row_record.h"

namespace batchstore::client {

struct TableContext {
  TableContext(const TableSpec& table, const LayoutParameters& layout)
      : spec(table), placement(spec, layout), row_bytes(get_row_bytes(spec.options)) {}

  TableSpec spec;
  Placement placement;
  size_t row_bytes;
  uint32_t group_count = spec.get_group_count();
};

}  // namespace batchstore::client
