#include "protocol/catalog.h"

#include <fmt/core.h>

namespace batchstore {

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
