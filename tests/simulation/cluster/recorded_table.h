// A table of self-describing rows, and the history of every operation on it.
#pragma once

#include <map>

#include "history/row_codec.h"
#include "placement/table_spec.h"

namespace batchstore::simulation {

struct RecordedRow {
  history::RowCodec codec;
  std::vector<history::RowOperation> operations;
  history::WriteNumber put_count = 0;
  history::WriteNumber add_count = 0;
  Version newest_version = 0;  // That any client has seen.
  Buffer newest_content;       // Of the read with the highest version; empty before the first read.
  Version newest_read_version = 0;
};

// The codec depends on the name and not on the id, which is unknown during an import.
history::RowCodec make_row_codec(const std::string& table_name, const TableOptions& options, uint64_t row,
                                 bool is_imported);

struct RecordedTable {
  RecordedRow& get_row(int64_t id);
  Version get_initial_version(int64_t id) const {
    return spec.is_imported_row(id) ? kImportedVersion : Version{};
  }
  // Checks that the history of each row is linearizable.
  absl::Status check_histories() const;

  TableSpec spec;
  bool may_be_dropped = false;
  bool may_migrate = false;  // Then calls follow the table, and `spec` may be an earlier entry.
  std::map<int64_t, RecordedRow> rows;
};

}  // namespace batchstore::simulation
