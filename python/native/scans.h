// The calls that visit every row of a table.
#pragma once

#include <nanobind/nanobind.h>

namespace batchstore::python {

// Adds scan_table, count_rows, delete_stale_rows and ExportSource.
void bind_scans(nanobind::module_& module);

}  // namespace batchstore::python
