// A table's metadata, as stored in the catalog.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "batchstore/optimizer.h"
#include "batchstore/table_options.h"
#include "common/wire.h"

namespace batchstore {

enum class TableState : uint8_t {
  kCreated,    // Started with no row written.
  kImporting,  // Invisible to readers and writers.
  kImported,   // Started with every row at kImportedVersion.
  // Between kImporting and kImported: all symbols are sent. Nodes treat it as imported, so it limits
  // evictions, but clients do not see it until every group has confirmed that it is durable.
  kSealed,
};

constexpr bool is_published(TableState state) {
  return state == TableState::kCreated || state == TableState::kImported;
}

constexpr bool has_imported_rows(TableState state) {
  return state == TableState::kSealed || state == TableState::kImported;
}

struct TableSpec {
  TableId id = 0;
  std::string name;
  TableState state = TableState::kCreated;
  TableOptions options;
  std::vector<GroupId> shard_groups;  // The group that stores each shard.
  uint64_t creation_id = 0;           // Random. Unlike `id`, not reused after a cold restore.
  // Tables with equal placement ids, row counts and shard_groups store each row id on the same servers.
  TableId placement_id = 0;  // 0 stands for `id`.
  // Nonzero for a table that holds the state of `optimizer` for that parent. Such a table has no name.
  TableId parent_id = 0;
  OptimizerKind optimizer = OptimizerKind::kSgd;
  uint64_t generation = 0;  // Of the catalog in which this entry last changed.
  std::string unknown_fields;
  bool operator==(const TableSpec&) const = default;

  TableId get_placement_id() const { return placement_id != 0 ? placement_id : id; }
  // The table's rows are in the groups below this number.
  uint32_t get_group_count() const { return shard_groups.empty() ? 0 : std::ranges::max(shard_groups) + 1; }
};
BATCHSTORE_DECLARE_PROTOBUF(TableOptions);
BATCHSTORE_DECLARE_PROTOBUF(TableSpec);

inline bool is_same_table(const TableSpec& left, const TableSpec& right) {
  return left.id == right.id && left.creation_id == right.creation_id;
}

}  // namespace batchstore
