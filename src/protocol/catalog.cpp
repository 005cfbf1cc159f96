#include "protocol/catalog.h"

#include <fmt/core.h>

#include "common/bytes.h"

namespace batchstore {
namespace {

const TableSpec* find_entry(std::span<const TableSpec> tables, auto is_match) {
  const auto table = std::ranges::find_if(tables, is_match);
  return table == tables.end() ? nullptr : &*table;
}

}  // namespace

bool has_table(const Catalog& catalog, const TableSpec& table) {
  const TableSpec* entry = catalog.find_table(table.id);
  return entry != nullptr && is_same_table(*entry, table);
}

// The pool that has stored an acknowledged change has applied it too. So it leads in no history without that
// change, and its generation there stays lower.
bool is_descendant(const Catalog& catalog, const Catalog& ancestor, uint32_t pool) {
  const std::vector<uint64_t>& generations = ancestor.pool_generations;
  return catalog.descends_from(ancestor.get_version()) &&
         catalog.pool_generations.size() >= generations.size() &&
         std::equal(generations.begin(), generations.end(), catalog.pool_generations.begin(),
                    std::less_equal()) &&
         std::ranges::all_of(catalog.tables, [&](const TableSpec& table) {
           return table.pool != pool || table.id >= ancestor.next_table_id || has_table(ancestor, table);
         });
}

uint32_t find_operation_pool(const Catalog& catalog, const TableSpec& table) {
  uint32_t pool = table.pool;
  const std::optional<uint64_t> generation = table.get_pending_generation();
  if (!generation) return pool;
  for (const TableSpec& other : catalog.tables) {
    if (other.get_pending_generation() == generation) pool = std::min(pool, other.pool);
  }
  return pool;
}

uint64_t hash_table_name(const std::string& name) { return hash_bytes(wire::encode(name)) | 1U; }

const TableSpec* find_current_entry(std::span<const TableSpec> tables, uint64_t origin_id) {
  return find_entry(tables, [&](const TableSpec& table) {
    return origin_id != 0 && table.get_origin_id() == origin_id && is_published(table.state);
  });
}

const TableSpec* find_destination(std::span<const TableSpec> tables, TableId id) {
  return find_entry(tables, [&](const TableSpec& table) {
    return table.migration_role == MigrationRole::kDestination && table.migration_peer == id;
  });
}

const TableSpec* find_named_snapshot(std::span<const TableSpec> tables, TableId id) {
  return find_entry(tables,
                    [&](const TableSpec& table) { return table.source_id == id && !table.is_temporary(); });
}

Epoch get_min_epoch(const Catalog& catalog, uint32_t pool) {
  Epoch epoch = 0;
  for (const TableSpec& table : catalog.tables) {
    if (table.pool == pool) epoch = std::max(epoch, table.min_epoch);
  }
  return epoch;
}

std::optional<std::string> describe_replacement_conflict(std::span<const TableSpec> tables,
                                                         const std::string& name) {
  const auto existing = std::ranges::find_if(
      tables, [&](const TableSpec& table) { return table.name == name && is_published(table.state); });
  if (existing == tables.end()) return std::nullopt;
  const TableSpec* snapshot = find_named_snapshot(tables, existing->id);
  if (snapshot == nullptr) return std::nullopt;
  return fmt::format("snapshot \"{}\" shares the rows of table \"{}\"; drop the snapshot first",
                     snapshot->name, name);
}

}  // namespace batchstore
