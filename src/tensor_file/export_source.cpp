#include "tensor_file/export_source.h"

#include <map>

namespace batchstore {

BackupHeader make_backup_header(const std::vector<SourceTable>& sources, ImportPart part) {
  const SourceTable& rows = sources.front();
  BackupHeader header{rows.table.get_info().options, rows.table.get_creation_id(),
                      rows.base ? rows.base->get_creation_id() : 0, part};
  for (const SourceTable& source : sources)
    header.sections.push_back({source.optimizer, source.base.has_value()});
  return header;
}

Result<std::vector<SourceTable>> ExportSource::open_tables() {
  client::TableBinding& binding = *table_.get_state().binding;
  Status status = client::wait_for_write_queue(*client_);
  const std::shared_ptr<const TableSpec> previous = binding.get_spec();
  if (status.ok()) status = read_catalog();
  if (status.ok()) status = binding.update_entry(catalog_, previous);
  if (!status.ok()) return status;
  const TableSpec table = *binding.get_spec();
  Status dropped{ErrorCode::kNotFound, fmt::format("table '{}' was dropped or replaced", table.name)};
  const auto entry =
      std::ranges::find(catalog_, table.parent_id != 0 ? table.parent_id : table.id, &TableSpec::id);
  if (entry == catalog_.end()) return dropped;
  status = client::check_no_queued_error(*client_, *entry, "nothing was exported");
  if (!status.ok()) return status;
  const TableId root_source_id = entry->get_hash_id();
  const Result<TableSpec> root = acquire_snapshot(*entry);
  if (!root.ok()) return root.get_status();
  // Without a new snapshot, a later catalog could lack the optimizer states of a table that has just moved.
  if (root->id != entry->id) status = read_catalog();
  if (!status.ok()) return status;
  // The snapshot may be from the other side of a migration's switch.
  TableId source_id = table.parent_id == 0 ? root->get_hash_id() : table.get_hash_id();
  for (const TableSpec& state : catalog_) {
    if (root->get_hash_id() != root_source_id && table.parent_id != 0 && state.parent_id == root->id &&
        state.optimizer == table.optimizer)
      source_id = state.get_hash_id();
  }
  const Result<TableSpec> base = options_.base_snapshot.empty() ? TableSpec{} : find_base_snapshot(*root);
  if (!base.ok()) return base.get_status();

  std::map<OptimizerKind, TableId> source_ids = {{OptimizerKind::kSgd, source_id}};
  for (const TableSpec& state : catalog_) {
    if (options_.is_written_only && table.parent_id == 0 && state.parent_id == root->id)
      source_ids.emplace(state.optimizer, state.get_hash_id());
  }
  std::vector<SourceTable> sources;
  for (const auto& [optimizer, id] : source_ids) {
    const std::optional<Table> member = open_member(*root, id);
    if (!member) return dropped;
    sources.push_back({optimizer, *member, base->is_snapshot() ? open_member(*base, id) : std::nullopt});
  }
  return sources;
}

Status ExportSource::read_catalog() {
  Result<std::vector<TableSpec>> tables = client::update_catalog(*client_, ListTables{});
  if (tables.ok()) catalog_ = std::move(*tables);
  return tables.get_status();
}

Result<TableSpec> ExportSource::acquire_snapshot(const TableSpec& table) {
  if (table.is_snapshot() || !options_.uses_snapshot) return table;
  Result<TableSpec> snapshot = lease_.acquire_snapshot(table, client_->options.timeout, [&] {
    return !options_.on_progress || options_.on_progress(0, table.options.row_count);
  });
  const auto [code, cause] = snapshot.get_status();
  if (snapshot.ok() || code == ErrorCode::kCancelled || code == ErrorCode::kNotFound) return snapshot;
  return Status{code == ErrorCode::kOutcomeUnknown ? ErrorCode::kUnavailable : code,
                fmt::format("cannot take a snapshot of table '{}': {}. Export a named snapshot, or pass "
                            "--no-snapshot (snapshot=False) to accept rows from different instants",
                            table.name, cause)};
}

Result<TableSpec> ExportSource::find_base_snapshot(const TableSpec& snapshot) const {
  const std::string& name = options_.base_snapshot;
  const auto base = std::ranges::find(catalog_, name, &TableSpec::name);
  if (base == catalog_.end())
    return Status{ErrorCode::kNotFound, fmt::format("snapshot '{}' does not exist", name)};
  if (base->is_snapshot() && base->source_id == snapshot.source_id && base->id < snapshot.id) return *base;
  return Status{ErrorCode::kInvalidArgument,
                fmt::format("--since '{}' is not an older snapshot of the same table as '{}'", name,
                            table_.get_info().name)};
}

std::optional<Table> ExportSource::open_member(const TableSpec& root, TableId source_id) const {
  if (root.get_hash_id() == source_id) return *client::make_table(client_, root);
  for (const TableSpec& state : catalog_) {
    if (state.parent_id == root.id && state.get_hash_id() == source_id)
      return *client::make_table(client_, state, &root);
  }
  return std::nullopt;
}

}  // namespace batchstore
