// A table's metadata with what is derived from it.
#pragma once

#include "placement/placement.h"
#include "protocol/row_record.h"

namespace batchstore::client {

struct TableContext {
  TableContext(const TableSpec& table, std::shared_ptr<const Layout> pool_layout)
      : spec(table),
        layout(std::move(pool_layout)),
        placement(spec, layout->get_parameters()),
        row_bytes(get_stored_row_bytes(spec)) {}

  TableSpec spec;
  std::shared_ptr<const Layout> layout;
  Placement placement;
  size_t row_bytes;
  uint32_t group_count = spec.get_group_count();  // Exceeds the id of each of `groups`.
  std::vector<GroupId> groups = spec.list_groups();
};

}  // namespace batchstore::client
