// Resolves the tables that an export reads, and holds their snapshot. See docs/data.md.
#pragma once

#include "client/api/snapshot_lease.h"
#include "tensor_file/backup_format.h"
#include "tensor_file/table_transfer.h"

namespace batchstore {

inline constexpr auto kProgressInterval = std::chrono::milliseconds(100);

// A table or one of its optimizer states. No handle follows a name.
struct SourceTable {
  OptimizerKind optimizer = OptimizerKind::kSgd;  // kSgd, which has no state, stands for the table's rows.
  Table table;
  std::optional<Table> base;  // Its counterpart in ExportOptions::base_snapshot.
};

// Its sections have no rows yet.
BackupHeader make_backup_header(const std::vector<SourceTable>& sources, ImportPart part);

class ExportSource {
 public:
  ExportSource(const Table& table, const ExportOptions& options)
      : table_(table), client_(table.get_state().client), options_(options), lease_(client_, options.part) {}

  // Returns the table, and for a backup its optimizer states. They are readable while this object exists.
  Result<std::vector<SourceTable>> open_tables();

 private:
  Status read_catalog();
  // Returns `table` itself if the export uses no temporary snapshot.
  Result<TableSpec> acquire_snapshot(const TableSpec& table);
  Result<TableSpec> find_base_snapshot(const TableSpec& snapshot) const;
  // Opens `root` or the optimizer state of it that is the table `source_id`, or a snapshot of that table.
  std::optional<Table> open_member(const TableSpec& root, TableId source_id) const;

  const Table& table_;
  std::shared_ptr<Client::State> client_;
  const ExportOptions& options_;
  client::SnapshotLease lease_;
  std::vector<TableSpec> catalog_;
};

}  // namespace batchstore
