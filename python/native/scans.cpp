#include "scans.h"

#include <nanobind/stl/optional.h>

#include "operation.h"
#include "tensor_file/export_source.h"

namespace batchstore::python {
namespace {

namespace nb = nanobind;

// Returns the keys, the rows and the next cursor.
nb::tuple scan_table(const Table& table, uint64_t cursor, size_t max_bytes) {
  const ScanBatch batch =
      get_value(run_interruptibly([=] { return table.scan(cursor, {.max_bytes = max_bytes}); }));
  return nb::make_tuple(nb::bytearray(batch.keys.data(), batch.keys.size() * sizeof(int64_t)),
                        nb::bytearray(batch.rows.data(), batch.rows.size()), batch.next_cursor);
}

uint64_t count_rows(const Table& table) {
  return get_value(run_interruptibly([=] { return table.count_rows(); }));
}

uint64_t delete_stale_rows(const Table& table, double max_age_seconds) {
  return get_value(
      run_interruptibly([=] { return table.delete_stale_rows(convert_timeout(max_age_seconds)); }));
}

// Holds the temporary snapshot of an export whose file Python writes.
class SourceHolder {
 public:
  SourceHolder(const Table& table, bool uses_snapshot)
      : state_(std::make_shared<State>(table, ExportOptions{.uses_snapshot = uses_snapshot})) {}

  // Call this once, before close.
  Table open_table() const {
    return get_value(run_interruptibly([state = state_] { return state->source.open_tables(); }))
        .front()
        .table;
  }

  void close() {
    run_interruptibly([state = std::move(state_)]() mutable { state.reset(); });
  }

 private:
  struct State {
    State(Table exported_table, ExportOptions export_options)
        : table(std::move(exported_table)), options(std::move(export_options)) {}

    Table table;
    ExportOptions options;
    ExportSource source{table, options};
  };

  std::shared_ptr<State> state_;
};

}  // namespace

void bind_scans(nb::module_& module) {
  module.def("scan_table", &scan_table)
      .def("count_rows", &count_rows)
      .def("delete_stale_rows", &delete_stale_rows);
  nb::class_<SourceHolder>(module, "ExportSource")
      .def(nb::init<Table, bool>())
      .def("open_table", &SourceHolder::open_table)
      .def("close", &SourceHolder::close);
}

}  // namespace batchstore::python
