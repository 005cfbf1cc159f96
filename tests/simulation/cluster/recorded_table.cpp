#include "simulation/cluster/recorded_table.h"

#include <spdlog/spdlog.h>

#include "common/bytes.h"

namespace batchstore::simulation {

history::RowCodec make_row_codec(const std::string& table_name, const TableOptions& options, uint64_t row,
                                 bool is_imported) {
  return {hash_bytes(std::as_bytes(std::span(table_name))) + row, options.dimension, !is_imported};
}

RecordedRow& RecordedTable::get_row(int64_t id) {
  auto row = rows.find(id);
  if (row == rows.end()) {
    const bool is_imported = spec.is_imported_row(id);
    row = rows.emplace(id, RecordedRow{make_row_codec(spec.name, spec.options, id, is_imported)}).first;
    row->second.newest_version = get_initial_version(id);
  }
  return row->second;
}

absl::Status RecordedTable::check_histories() const {
  for (const auto& [id, row] : rows) {
    const absl::Status status = history::check_row_history(get_initial_version(id), row.operations);
    if (status.ok()) continue;
    for (const history::RowOperation& operation : row.operations) {
      spdlog::debug("{}", history::format_operation(operation));
    }
    return absl::FailedPreconditionError(fmt::format("row {} of table {} ({}) is not linearizable: {}", id,
                                                     spec.id, spec.name, std::string(status.message())));
  }
  return absl::OkStatus();
}

}  // namespace batchstore::simulation
