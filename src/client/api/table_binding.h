// The catalog entry behind a Table handle, which a resize, a rename, a replacement or a migration changes.
#pragma once

#include <deque>
#include <mutex>

#include "batchstore/client.h"
#include "placement/table_spec.h"
#include "protocol/generation_range.h"

namespace batchstore::client {

// Thread-safe.
TableInfo make_table_info(const TableSpec& table);

class TableBinding {
 public:
  // `parent` is null unless `table` is an optimizer's state.
  TableBinding(const TableSpec& table, const TableSpec* parent, bool follows_name);

  // What the core is called with. If the binding follows a name, creation_id is get_named_identity().
  std::shared_ptr<const TableSpec> get_spec() const;
  // If the binding follows a name, also intersects `generations` with the catalogs in which the name is known
  // to refer to the result. A lookup may start only if its bindings leave a catalog in that range.
  std::shared_ptr<const TableSpec> resolve_name(GenerationRange& generations) const;
  std::shared_ptr<const TableSpec> get_parent() const;
  // An optimizer's state is written through its parent. Returns that and the state's id, or else the table
  // and 0.
  std::pair<std::shared_ptr<const TableSpec>, TableId> get_written_table() const;
  // The reference stays valid as long as the binding.
  const TableInfo& get_info() const;
  uint64_t get_creation_id()
      const;  // Of the entry, so unlike Table::get_creation_id, a migration changes it.
  bool follows_name() const { return follows_name_; }

  // Adopts the entry in the catalog's `tables`. Fails if there is none, or if its rows have another shape.
  // `previous` is get_spec() from before `tables` were requested.
  Status update_entry(const std::vector<TableSpec>& tables, const std::shared_ptr<const TableSpec>& previous);
  // Records that the catalog with these `tables` has the binding's entry, if it has.
  void confirm_entry(const std::vector<TableSpec>& tables);

 private:
  void set_entry(TableSpec table, const TableSpec* parent);
  void extend_generations(const std::vector<TableSpec>& tables);

  const bool follows_name_;
  mutable std::mutex mutex_;
  uint64_t creation_id_ = 0;
  GenerationRange generations_;  // Each of these catalogs has the entry.
  std::shared_ptr<const TableSpec> spec_;
  std::shared_ptr<const TableSpec> parent_;
  std::deque<TableInfo> infos_;
};

// Returns whether `ids` exceed the table, and would be valid after it has grown.
bool requires_larger_table(const TableSpec& table, std::span<const int64_t> ids);

// Returns whether one of `ids` is a row that a resize has added.
bool has_added_row(const TableSpec& table, std::span<const int64_t> ids);

}  // namespace batchstore::client
