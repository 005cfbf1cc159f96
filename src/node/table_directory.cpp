#include "node/table_directory.h"

#include "protocol/row_record.h"

namespace batchstore {

void TableDirectory::set_catalog(const Catalog& catalog) {
  if (catalog.generation == catalog_.generation) return;
  catalog_ = catalog;
  entries_.clear();
  const LayoutParameters& parameters = layout_->get_parameters();
  for (const TableSpec& spec : catalog_.tables) {
    if (spec.pool != pool_) continue;
    const size_t row_bytes = get_stored_row_bytes(spec);
    entries_.emplace(spec.id, TableEntry{spec, Placement(spec, parameters), get_record_bytes(row_bytes),
                                         get_symbol_bytes(row_bytes, parameters.slot_count)});
  }
  entries_by_id_.clear();
  for (const auto& [id, entry] : entries_) entries_by_id_.emplace(id, &entry);
}

const TableEntry* TableDirectory::find_table(TableId table) const {
  const auto entry = entries_by_id_.find(table);
  return entry == entries_by_id_.end() ? nullptr : entry->second;
}

const TableEntry* TableDirectory::find_visible_table(TableId table) const {
  const TableEntry* entry = find_table(table);
  return entry != nullptr && (is_published(entry->spec.state) || entry->spec.state == TableState::kSealed)
             ? entry
             : nullptr;
}

ReplyCode TableDirectory::get_missing_table_code(TableId table) const {
  return table < catalog_.next_table_id && !entries_.contains(table) ? ReplyCode::kUnknownTable
                                                                     : ReplyCode::kRetry;
}

PositionSet TableDirectory::get_holders(const RowKey& row) const {
  const TableEntry* table = find_visible_table(row.table);
  if (table == nullptr || row.stripe >= table->placement.get_stripe_count() ||
      row.slot >= layout_->get_parameters().slot_count) {
    return {};
  }
  return layout_->get_holders(table->placement.get_pattern(row.stripe), static_cast<Slot>(row.slot));
}

RowClass TableDirectory::get_row_class(const RowKey& row) const {
  const TableEntry* table = find_table(row.table);
  if (table == nullptr || row.stripe >= table->placement.get_stripe_count()) return 0;
  return table->placement.get_pattern(row.stripe) * layout_->get_parameters().slot_count + row.slot;
}

}  // namespace batchstore
