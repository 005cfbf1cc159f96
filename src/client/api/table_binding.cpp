#include "client/api/table_binding.h"

#include <fmt/core.h>

#include "client/api/fork_safe_lock.h"
#include "config/cluster_config.h"
#include "protocol/row_update.h"
#include "protocol/row_values.h"

namespace batchstore::client {

TableBinding::TableBinding(const TableSpec& table, const TableSpec* parent, bool follows_name)
    : follows_name_(follows_name) {
  set_entry(table, parent);
}

void TableBinding::set_entry(TableSpec table, const TableSpec* parent) {
  creation_id_ = table.creation_id;
  generations_ = {table.generation, table.generation};
  table.origin_id = table.get_origin_id();
  if (follows_name_) table.creation_id = get_named_identity(table);
  if (parent != nullptr) {
    table.name = fmt::format("{}.{}", parent->name, get_optimizer_name(table.optimizer));
    parent_ = std::make_shared<const TableSpec>(*parent);
  }
  infos_.push_back(make_table_info(table));
  spec_ = std::make_shared<const TableSpec>(std::move(table));
}

std::shared_ptr<const TableSpec> TableBinding::get_spec() const {
  const ForkSafeLock lock(mutex_);
  return spec_;
}

std::shared_ptr<const TableSpec> TableBinding::resolve_name(GenerationRange& generations) const {
  const ForkSafeLock lock(mutex_);
  if (follows_name_) generations.intersect_with(generations_);
  return spec_;
}

// No entry has changed between its own generation and the latest of `tables`.
void TableBinding::extend_generations(const std::vector<TableSpec>& tables) {
  const auto is_entry = [&](const TableSpec& table) {
    return table.creation_id == creation_id_ && table.generation == generations_.first;
  };
  if (std::ranges::none_of(tables, is_entry)) return;
  for (const TableSpec& table : tables) generations_.last = std::max(generations_.last, table.generation);
}

void TableBinding::confirm_entry(const std::vector<TableSpec>& tables) {
  const ForkSafeLock lock(mutex_);
  extend_generations(tables);
}

std::shared_ptr<const TableSpec> TableBinding::get_parent() const {
  const ForkSafeLock lock(mutex_);
  return parent_;
}

std::pair<std::shared_ptr<const TableSpec>, TableId> TableBinding::get_written_table() const {
  const ForkSafeLock lock(mutex_);
  return spec_->parent_id == 0 ? std::pair(spec_, TableId{0}) : std::pair(parent_, spec_->id);
}

TableInfo make_table_info(const TableSpec& table) {
  return {table.name, table.get_user_options(), table.is_snapshot(),
          table.pool_name.empty() ? kDefaultPoolName : table.pool_name};
}

const TableInfo& TableBinding::get_info() const {
  const ForkSafeLock lock(mutex_);
  return infos_.back();
}

uint64_t TableBinding::get_creation_id() const {
  const ForkSafeLock lock(mutex_);
  return creation_id_;
}

Status TableBinding::update_entry(const std::vector<TableSpec>& tables,
                                  const std::shared_ptr<const TableSpec>& previous) {
  const ForkSafeLock lock(mutex_);
  const auto table = std::ranges::find_if(tables, [&](const TableSpec& other) {
    return is_published(other.state) &&
           (follows_name_ ? other.name == spec_->name : other.get_origin_id() == spec_->origin_id);
  });
  if (table == tables.end())
    return {ErrorCode::kNotFound, fmt::format("table '{}' no longer exists", spec_->name)};
  const TableOptions& options = table->options;
  if (options.key_type != spec_->options.key_type) {
    return {ErrorCode::kNotFound,
            fmt::format("table '{}' was replaced by one with another key type; open it again", spec_->name)};
  }
  if (options.dimension != spec_->options.dimension || options.data_type != spec_->options.data_type) {
    return {ErrorCode::kNotFound,
            fmt::format("table '{}' was replaced by one with rows of {} {}; open it again", spec_->name,
                        options.dimension, get_data_type_name(options.data_type))};
  }
  extend_generations(tables);
  if (table->creation_id == creation_id_ && table->generation <= spec_->generation) {
    // Concurrent calls can deliver their catalogs out of order. Otherwise a cold copy may have been put back.
    const bool is_unchanged = table->generation == spec_->generation && options == spec_->options &&
                              table->extents == spec_->extents && (parent_ || table->name == spec_->name);
    if (spec_ != previous || is_unchanged) return {};
  }
  const auto parent = std::ranges::find(tables, table->parent_id, &TableSpec::id);
  set_entry(*table, parent == tables.end() ? nullptr : &*parent);
  extend_generations(tables);
  return {};
}

bool requires_larger_table(const TableSpec& table, std::span<const int64_t> ids) {
  if (table.is_keyed()) return false;
  uint64_t max_id = 0;
  for (const int64_t id : ids) max_id = std::max(max_id, static_cast<uint64_t>(id));
  return max_id >= table.options.row_count && max_id < kMaxRowCount;
}

bool has_added_row(const TableSpec& table, std::span<const int64_t> ids) {
  return !table.is_keyed() && !table.extents.empty() && std::ranges::any_of(ids, [&](int64_t id) {
    return std::cmp_greater_equal(id, table.get_base_row_count()) &&
           std::cmp_less(id, table.options.row_count);
  });
}

}  // namespace batchstore::client
