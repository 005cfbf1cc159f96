#include "protocol/catalog.h"

#include <fmt/core.h>

#include "common/bytes.h"

namespace batchstore {

bool has_table(const Catalog& catalog, const TableSpec& table) {
  const TableSpec* entry = catalog.find_table(table.id);
  return entry != nullptr && is_same_table(*entry, table);
}

bool is_descendant(const Catalog& catalog, const Catalog& ancestor) {
  return catalog.descends_from(ancestor.get_version()) &&
         std::ranges::all_of(catalog.tables, [&](const TableSpec& table) {
           return table.id >= ancestor.next_table_id || has_table(ancestor, table);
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

std::optional<std::string> describe_replacement_conflict(std::span<const TableSpec> tables,
                                                         const std::string& name) {
  const auto existing = std::ranges::find_if(
      tables, [&](const TableSpec& table) { return table.name == name && is_published(table.state); });
  if (existing == tables.end()) return std::nullopt;
  for (const TableSpec& snapshot : tables) {
    if (snapshot.source_id != existing->id || snapshot.is_temporary()) continue;
    return fmt::format("snapshot \"{}\" shares the rows of table \"{}\"; drop the snapshot first",
                       snapshot.name, name);
  }
  return std::nullopt;
}

}  // namespace batchstore
