// A table's metadata, as stored in the catalog.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "batchstore/optimizer.h"
#include "batchstore/table_options.h"
#include "common/bytes.h"
#include "common/wire.h"

namespace batchstore {

enum class TableState : uint8_t {
  kCreated,    // Started with no row written.
  kImporting,  // Invisible to readers and writers.
  kImported,   // Started with every row at kImportedVersion, or with the rows of a migration.
  // Between kImporting and kImported: all symbols are sent. Nodes treat it as imported, so it limits
  // evictions, but clients do not see it until every group has confirmed that it is durable.
  kSealed,
  // A snapshot that is not published yet. Its table takes no writes until every group has a SnapshotCut.
  kCutting,
  kCut,  // Follows kCutting. Once every cut is final, the snapshot takes its table's state.
};

constexpr bool is_published(TableState state) {
  return state == TableState::kCreated || state == TableState::kImported;
}

constexpr bool has_imported_rows(TableState state) {
  return state == TableState::kSealed || state == TableState::kImported;
}

// An entry's part in a migration, and what TableSpec::migration_peer then names. See docs/migration.md.
enum class MigrationRole : uint8_t {
  kNone,
  kDestination,      // The unpublished copy of the peer. It has no name.
  kSnapshot,         // Records which rows change after a round's start. The peer is the destination table.
  kPausingSnapshot,  // Likewise, but its table takes no writes.
  // The peer has replaced this table, and takes no writes until all groups of this one have learned that.
  kSwitching,
  kMoved,  // Follows kSwitching. The table only answers the retries of earlier writes, until its lease ends.
};

// Rows that were added to a table, up to the next extent's. A table gains one whenever it grows into a new
// set of groups.
struct TableExtent {
  uint64_t first_row = 0;
  std::vector<GroupId> lane_groups;
  std::string unknown_fields;
  bool operator==(const TableExtent&) const = default;
};
BATCHSTORE_DECLARE_PROTOBUF(TableExtent);

struct TableSpec {
  TableId id = 0;
  std::string name;
  TableState state = TableState::kCreated;
  TableOptions options;
  std::vector<GroupId> shard_groups;  // The group that stores each shard.
  uint64_t creation_id = 0;           // Random. Unlike `id`, not reused after a cold restore.
  // Tables with equal placement ids, row counts, shard_groups and extents store each row id on the same
  // servers.
  TableId placement_id = 0;  // 0 stands for `id`.
  // Nonzero for a table that holds the state of `optimizer` for that parent. Such a table has no name.
  TableId parent_id = 0;
  OptimizerKind optimizer = OptimizerKind::kSgd;
  uint64_t generation = 0;  // Of the catalog in which this entry last changed.
  std::vector<TableExtent> extents;
  // In an import: a published table of this name is dropped in the step that publishes this one.
  bool replaces_existing = false;
  TableId source_id = 0;          // Nonzero for a snapshot of that table.
  TableId restore_source_id = 0;  // Nonzero until every group has restored this table from that snapshot.
  uint64_t incarnation = 0;  // The generation of the catalog in which the last restore began. Writes name it.
  // Nonzero if the restore in progress began before earlier ones had completed: the first one's incarnation.
  uint64_t superseded_incarnation = 0;
  // Nonzero for a temporary snapshot, which is dropped when no client has renewed its lease for so long, when
  // all have released it, or with its table.
  uint32_t lease_milliseconds = 0;
  std::vector<uint32_t> released_parts;  // The parts of a temporary snapshot's export that have ended.
  uint32_t pool = 0;                     // The index of the pool whose groups store the rows.
  std::string pool_name;                 // Of that pool. Empty for "default".
  MigrationRole migration_role = MigrationRole::kNone;
  TableId migration_peer = 0;
  // These are 0 unless a migration has copied the rows, which keep their versions.
  uint64_t origin_id = 0;  // The creation_id before the first migration.
  Epoch min_epoch = 0;     // Above the epochs of those versions. No view with this entry has a lower one.
  uint64_t imported_row_count = 0;  // The source's count_imported_rows().
  // In a keyed table, options.row_count counts the stored rows. See placement/key_layout.h.
  uint64_t expected_key_count = 0;
  uint64_t imported_key_count = 0;
  std::vector<uint64_t> index_page_counts;  // Of the main levels. Empty for an optimizer state.
  std::string unknown_fields;
  bool operator==(const TableSpec&) const = default;

  bool is_keyed() const { return options.key_type != KeyType::kRowId; }
  TableOptions get_user_options() const {
    TableOptions user_options = options;
    if (is_keyed()) user_options.row_count = expected_key_count;
    return user_options;
  }
  bool is_snapshot() const { return source_id != 0; }
  bool is_temporary() const { return lease_milliseconds != 0; }
  bool has_moved() const { return migration_role >= MigrationRole::kSwitching; }
  // Identifies the table to its users, across migrations. Returns 0 for an entry that has moved.
  uint64_t get_origin_id() const {
    if (has_moved()) return 0;
    return origin_id != 0 ? origin_id : creation_id;
  }
  // If the cluster has a step to take on this table, returns the generation of the last one. It identifies
  // the operation, all of whose tables advance together.
  std::optional<uint64_t> get_pending_generation() const {
    if (restore_source_id != 0) return incarnation;
    if (migration_role == MigrationRole::kSwitching) return generation;
    if (is_published(state) || state == TableState::kImporting) return std::nullopt;
    return generation;
  }
  // Returns the table id that the hashes of the rows cover.
  TableId get_hash_id() const { return is_snapshot() ? source_id : id; }
  TableId get_placement_id() const { return placement_id != 0 ? placement_id : id; }
  // The table's rows are in the groups below this number.
  uint32_t get_group_count() const {
    uint32_t count = shard_groups.empty() ? 0 : std::ranges::max(shard_groups) + 1;
    for (const TableExtent& extent : extents) {
      for (const GroupId group : extent.lane_groups) count = std::max(count, group + 1);
    }
    return count;
  }
  // Returns the groups that store the rows, in ascending order.
  std::vector<GroupId> list_groups() const {
    std::set<GroupId> groups(shard_groups.begin(), shard_groups.end());
    for (const TableExtent& extent : extents)
      groups.insert(extent.lane_groups.begin(), extent.lane_groups.end());
    return {groups.begin(), groups.end()};
  }
  // The row count at creation.
  uint64_t get_base_row_count() const {
    return extents.empty() ? options.row_count : extents.front().first_row;
  }
  // The rows below this number have been written by an import.
  uint64_t count_imported_rows() const {
    if (!has_imported_rows(state)) return 0;
    return min_epoch != 0 ? imported_row_count : get_base_row_count();
  }
  bool is_imported_row(uint64_t row) const { return row < count_imported_rows(); }
};
BATCHSTORE_DECLARE_PROTOBUF(TableOptions);
BATCHSTORE_DECLARE_PROTOBUF(TableSpec);

inline constexpr size_t kKeyHeaderBytes = kMaxRowBytes - kMaxKeyedRowBytes;
inline constexpr size_t kMinIndexPageBytes = 96;

// Returns the size of the rows that the servers store. A keyed table's are also its index pages.
inline size_t get_stored_row_bytes(const TableSpec& table) {
  const size_t row_bytes = get_row_bytes(table.options);
  if (!table.is_keyed() || table.parent_id != 0) return row_bytes;
  return std::max(row_bytes + kKeyHeaderBytes, kMinIndexPageBytes);
}

inline bool is_same_table(const TableSpec& left, const TableSpec& right) {
  return left.id == right.id && left.creation_id == right.creation_id;
}

// A reader that follows a name uses this in place of creation_id, so that a rename ends its use of the table
// as a drop does.
inline uint64_t get_named_identity(const TableSpec& table) {
  return (table.creation_id ^ hash_bytes(std::as_bytes(std::span(table.name)))) | 1U;
}

inline bool has_identity(const TableSpec& table, uint64_t identity) {
  return identity == table.creation_id || identity == get_named_identity(table);
}

}  // namespace batchstore
