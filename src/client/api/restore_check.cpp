#include "client/api/restore_check.h"

#include <fmt/core.h>

#include "client/api/catalog_access.h"
#include "protocol/row_update.h"

namespace batchstore::client {
namespace {

constexpr size_t kRowsPerLookup = 256;
constexpr size_t kMaxConcurrentRowCount = 4096;

// A snapshot, or one of its optimizer states.
struct CheckedTable {
  TableSpec spec;
  std::string description;
  RowList rows_under_repair;
};

std::vector<CheckedTable> list_checked_tables(const std::vector<TableSpec>& tables,
                                              std::span<const NamedSnapshot> snapshots) {
  std::vector<CheckedTable> checked_tables;
  for (const NamedSnapshot& request : snapshots) {
    const auto snapshot = std::ranges::find_if(tables, [&](const TableSpec& table) {
      return table.source_id == request.table.id && table.name == request.name;
    });
    if (snapshot == tables.end()) continue;
    for (const TableSpec& table : tables) {
      if (table.id != snapshot->id && table.parent_id != snapshot->id) continue;
      TableSpec spec = table;
      if (table.parent_id != 0)
        spec.name = fmt::format("{}.{}", request.name, get_optimizer_name(table.optimizer));
      std::string description = fmt::format("snapshot '{}' of table '{}'", spec.name, request.table.name);
      checked_tables.push_back({std::move(spec), std::move(description)});
    }
  }
  return checked_tables;
}

StatusCallback explain_failure(StatusCallback on_complete, const CheckedTable& table,
                               std::string_view problem) {
  return [on_complete = std::move(on_complete), &table, problem](const Status& status) mutable {
    if (status.ok() || status.code == ErrorCode::kUnwrittenRow) return on_complete({});
    on_complete({status.code, fmt::format("nothing was restored, because {} {}: {}", table.description,
                                          problem, status.message)});
  };
}

// Continues the list of each table.
Status list_rows_under_repair(const Client::State& client, std::span<CheckedTable> tables) {
  CallParts parts;
  for (CheckedTable& table : tables) {
    const RowListArguments arguments{.base_table = table.spec.id,
                                     .first_row = table.rows_under_repair.end_row,
                                     .end_row = table.spec.options.row_count,
                                     .max_row_count = RowListArguments{}.max_row_count / tables.size()};
    parts.push_back({[&table, arguments](ClientCore& core, const CallPart&, Duration deadline,
                                         StatusCallback on_complete) {
      return core.list_written_rows(table.spec, arguments, table.rows_under_repair, deadline,
                                    explain_failure(std::move(on_complete), table, "could not be checked"));
    }});
  }
  return client.thread->run_calls(client.options.timeout, std::move(parts));
}

Status read_rows_under_repair(const Client::State& client, std::span<const CheckedTable> tables) {
  CallParts parts;
  size_t row_count = 0;
  for (const CheckedTable& table : tables) {
    for (std::span<const int64_t> rest = table.rows_under_repair.rows; !rest.empty();) {
      const std::span<const int64_t> ids = rest.first(std::min(kRowsPerLookup, rest.size()));
      rest = rest.subspan(ids.size());
      parts.push_back(
          {[&table, ids, rows = Buffer(ids.size() * get_stored_row_bytes(table.spec))](
               ClientCore& core, const CallPart&, Duration deadline, StatusCallback on_complete) mutable {
            return core.get_rows(table.spec, ids, rows, {}, deadline,
                                 explain_failure(std::move(on_complete), table,
                                                 "has rows that are under repair and could not be read"));
          }});
      row_count += ids.size();
      if (row_count < kMaxConcurrentRowCount) continue;
      row_count = 0;
      if (Status status = client.thread->run_calls(client.options.timeout, std::exchange(parts, {}));
          !status.ok())
        return status;
    }
  }
  return client.thread->run_calls(client.options.timeout, std::move(parts));
}

}  // namespace

Status check_snapshots_readable(const Client::State& client, std::span<const NamedSnapshot> snapshots) {
  const Result<std::vector<TableSpec>> catalog_tables = update_catalog(client, ListTables{});
  if (const Status status = catalog_tables.get_status(); !status.ok())
    return {status.code, "nothing was restored: " + status.message};
  std::vector<CheckedTable> tables = list_checked_tables(*catalog_tables, snapshots);
  while (!tables.empty()) {
    if (Status status = list_rows_under_repair(client, tables); !status.ok()) return status;
    if (Status status = read_rows_under_repair(client, tables); !status.ok()) return status;
    std::erase_if(tables, [](const CheckedTable& table) {
      return table.rows_under_repair.end_row == table.spec.options.row_count;
    });
  }
  return {};
}

}  // namespace batchstore::client
