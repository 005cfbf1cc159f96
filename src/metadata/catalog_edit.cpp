#include "metadata/catalog_edit.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "common/check.h"
#include "config/cluster_layout.h"
#include "metadata/migration_edit.h"
#include "metadata/name_releases.h"
#include "metadata/snapshot_edit.h"
#include "placement/key_layout.h"
#include "placement/placement.h"
#include "placement/state_table.h"
#include "protocol/row_update.h"
#include "protocol/row_values.h"

namespace batchstore {
namespace {

CatalogReply refuse_argument(const absl::Status& status) {
  return {.code = ReplyCode::kInvalidArgument, .cause = std::string(status.message())};
}

// Has one call operator for each command. After a refusal, the catalog must be discarded.
class CatalogEditor {
 public:
  CatalogEditor(Catalog& catalog, const ClusterConfig& config, uint32_t group_count, uint64_t change_id)
      : catalog_(catalog), config_(config), group_count_(group_count), change_id_(change_id) {}

  CatalogReply operator()(const ListTables& /*command*/) const { return {}; }
  CatalogReply operator()(const AwaitChange& /*command*/) const { return {}; }
  CatalogReply operator()(const CreateTable& command) {
    return create_table(command, TableState::kCreated, false);
  }
  CatalogReply operator()(const BeginImport& command) {
    return create_table(command.table, TableState::kImporting, command.replaces_existing, command.key_count);
  }
  CatalogReply operator()(const CreateSnapshots& command) {
    const CatalogReply reply = check_migration_round(catalog_, command);
    return reply.code == ReplyCode::kOk ? create_snapshots(catalog_, command) : reply;
  }
  CatalogReply operator()(const ContinueMigration& command) { return continue_migration(catalog_, command); }
  CatalogReply operator()(const SealMigration& command) { return seal_migration(catalog_, command); }
  CatalogReply operator()(const RestoreSnapshots& command) { return restore_snapshots(catalog_, command); }

  CatalogReply operator()(const BeginMigration& command) {
    const TableSpec* table = find_referenced_table(catalog_, command.table);
    if (table != nullptr && table->parent_id != 0)
      return refuse_change(ReplyCode::kInvalidArgument, "an optimizer state moves with its table");
    if (CatalogReply reply = check_named_table(table); reply.code != ReplyCode::kOk) return reply;
    const absl::StatusOr<PoolId> pool =
        command.pool_name.empty() ? table->pool : find_pool(config_, command.pool_name);
    if (!pool.ok()) return refuse_argument(pool.status());
    const MigrationTarget target{*pool, get_stored_pool_name(*pool), list_placement_groups(*pool)};
    if (target.groups.empty()) return refuse_placement(*pool);
    return begin_migration(catalog_, TableSpec(*table), target, command.creation_id);
  }

  CatalogReply operator()(const RenewLease& command) {
    const auto snapshot = std::ranges::find(catalog_.tables, command.snapshot, &TableSpec::id);
    if (command.is_released && snapshot != catalog_.tables.end() &&
        std::ranges::count(snapshot->released_parts, command.part.index) == 0)
      snapshot->released_parts.push_back(command.part.index);
    return {};
  }

  CatalogReply operator()(const SealImport& command) {
    TableSpec* table = find_referenced_table(catalog_, command.table);
    if (table == nullptr)
      return refuse_change(ReplyCode::kUnknownTable, "the import was dropped or replaced before it finished");
    if (table->state != TableState::kImporting) return {};
    table->state = TableState::kSealed;
    if (table->is_keyed()) grow_table(*table, KeyLayout(*table).get_row_count(), table->list_groups());
    return {};
  }

  CatalogReply operator()(const CreateOptimizerState& command) {
    const TableSpec* parent = find_referenced_table(catalog_, command.table);
    if (parent == nullptr || !is_published(parent->state) || parent->parent_id != 0)
      return refuse_change(ReplyCode::kUnknownTable, "the table of the optimizer was dropped");
    const auto is_requested = [&](const TableSpec& table) {
      return is_state_table_of(table, *parent, command.optimizer);
    };
    if (std::ranges::any_of(catalog_.tables, is_requested)) return {};
    if (parent->is_snapshot()) {
      return refuse_change(ReplyCode::kUnknownTable, "snapshot \"{}\" has no {} state", parent->name,
                           get_optimizer_name(command.optimizer));
    }
    if (has_unsealed_snapshot(*parent)) return defer_change(*parent);
    const TableOptions options = get_state_options(parent->options, command.optimizer);
    if (const absl::Status status = validate_table(parent->name, options); !status.ok())
      return refuse_change(ReplyCode::kInvalidArgument, "optimizer state: {}", std::string(status.message()));
    return add_table({.options = options,
                      .shard_groups = parent->shard_groups,
                      .creation_id = mix_bits(parent->creation_id + mix_bits(change_id_)) | 1U,
                      .placement_id = parent->get_placement_id(),
                      .parent_id = parent->id,
                      .optimizer = command.optimizer,
                      .extents = parent->extents,
                      .pool = parent->pool,
                      .pool_name = parent->pool_name,
                      .expected_key_count = parent->expected_key_count});
  }

  CatalogReply operator()(const DropTable& command) {
    const TableSpec* table = find_referenced_table(catalog_, command.table);
    if (table == nullptr) return {};
    if (table->name != command.table.name) return refuse_renamed_table(command.table, *table);
    if (table->migration_role == MigrationRole::kSnapshot)
      return refuse_change(ReplyCode::kInvalidArgument, "snapshot \"{}\" belongs to a migration",
                           table->name);
    erase_table(catalog_, table->id);
    return {};
  }

  CatalogReply operator()(const ResizeTable& command) {
    const TableSpec* table = find_referenced_table(catalog_, command.table);
    if (CatalogReply reply = check_named_table(table); reply.code != ReplyCode::kOk) return reply;
    if (table->is_snapshot())
      return refuse_change(ReplyCode::kInvalidArgument, "snapshot \"{}\" is read-only", table->name);
    const uint64_t row_count = table->get_user_options().row_count;
    const uint64_t max_row_count = table->is_keyed() ? kMaxKeyCount : kMaxRowCount;
    if (command.row_count < row_count || command.row_count > max_row_count) {
      return refuse_change(ReplyCode::kInvalidArgument,
                           "row_count is {}; table \"{}\" has {} rows and can only grow, up to {}",
                           command.row_count, table->name, row_count, max_row_count);
    }
    if (command.row_count == row_count) return {};
    if (has_unsealed_snapshot(*table)) return defer_change(*table);
    const std::vector<GroupId> groups = list_placement_groups(table->pool);
    if (groups.empty()) return refuse_placement(table->pool);
    if (table->is_keyed()) return resize_keyed_table(TableSpec(*table), command.row_count, groups);
    for (TableSpec& other : catalog_.tables) {
      if (other.id == table->id || other.parent_id == table->id) grow_table(other, command.row_count, groups);
    }
    return {};
  }

  CatalogReply operator()(const RenameTables& command) {
    if (CatalogReply reply = check_renames(command); reply.code != ReplyCode::kOk) return reply;
    std::vector<TableId> renamed_ids;
    for (const auto& [reference, new_name] : command.renames) {
      TableSpec& table = *find_referenced_table(catalog_, reference);
      if (std::exchange(table.name, new_name) != new_name) renamed_ids.push_back(table.id);
    }
    if (renamed_ids.size() > 1) BATCHSTORE_PROBE("catalog.several_tables_renamed");
    for (const TableId id : renamed_ids) erase_tables_of_same_name(*catalog_.find_table(id));
    return {};
  }

  CatalogReply operator()(const ForgetReleases& command) {
    std::erase_if(catalog_.pool_releases, [&](const PoolRelease& release) {
      return release.pool == command.pool && release.generation <= command.generation;
    });
    return {};
  }

  CatalogReply operator()(const SetGroupUse& command) {
    const GroupId group = command.group;
    const GroupUse use = catalog_.get_group_use(group);
    if (group >= group_count_ || command.use > GroupUse::kRetired)
      return refuse_change(ReplyCode::kInvalidArgument, "group {} is not in use", group);
    if (use == command.use) return {};
    if (use == GroupUse::kRetired)
      return refuse_change(ReplyCode::kInvalidArgument, "group {} is retired, which is final", group);
    if (command.use == GroupUse::kRetired) {
      if (use == GroupUse::kOpen)
        return refuse_change(ReplyCode::kInvalidArgument, "group {} has been opened again", group);
      for (const TableSpec& table : catalog_.tables) {
        if (std::ranges::binary_search(table.list_groups(), group))
          return refuse_change(ReplyCode::kInvalidArgument, "group {} stores table {}", group, table.id);
      }
      BATCHSTORE_PROBE("catalog.group_retired");
    }
    catalog_.group_uses.resize(group_count_, GroupUse::kOpen);
    catalog_.group_uses[group] = command.use;
    if (std::ranges::count(catalog_.group_uses, GroupUse::kOpen) != 0) return {};
    return refuse_change(ReplyCode::kInvalidArgument, "group {} is the cluster's last open group", group);
  }

  CatalogReply operator()(const AddGroups& command) {
    if (command.group_count > group_count_) catalog_.group_count = command.group_count;
    return {};
  }

  CatalogReply operator()(const AdvanceOperation& command) {
    if (advance_migration(catalog_, command.generation)) return {};
    for (TableSpec& table : catalog_.tables) {
      if (table.get_pending_generation() != command.generation) continue;
      table.restore_source_id = 0;
      table.superseded_incarnation = 0;
      if (table.state == TableState::kCut) table.state = catalog_.find_table(table.source_id)->state;
      if (table.state == TableState::kCutting) table.state = TableState::kCut;
      if (table.state != TableState::kSealed) continue;
      table.state = TableState::kImported;
      erase_tables_of_same_name(table);
      break;
    }
    return {};
  }

  CatalogReply operator()(const AbandonOperation& command) {
    const auto table = std::ranges::find(catalog_.tables, command.creation_id, &TableSpec::creation_id);
    if (table != catalog_.tables.end() && !is_published(table->state)) erase_table(catalog_, table->id);
    return {};
  }

 private:
  // A snapshot has the rows and optimizer states of its entry, but until its seal a recovery may still commit
  // a write into it. So the table gains neither meanwhile.
  bool has_unsealed_snapshot(const TableSpec& table) const {
    return std::ranges::any_of(catalog_.tables, [&](const TableSpec& other) {
      return other.source_id == table.id && other.state == TableState::kCutting;
    });
  }

  CatalogReply resize_keyed_table(TableSpec table, uint64_t key_count, const std::vector<GroupId>& groups) {
    extend_index(table, key_count);
    const uint64_t row_count = KeyLayout(table).get_row_count();
    if (row_count > kMaxRowCount) {
      return refuse_change(
          ReplyCode::kInvalidArgument,
          "row_count is {}; the index of table \"{}\" cannot grow that far; export the table, "
          "and import it with that row_count",
          key_count, table.name);
    }
    for (TableSpec& other : catalog_.tables) {
      if (other.id != table.id && other.parent_id != table.id) continue;
      other.expected_key_count = key_count;
      if (other.id == table.id) other.index_page_counts = table.index_page_counts;
      if (row_count > other.options.row_count) grow_table(other, row_count, groups);
    }
    return {};
  }

  static CatalogReply defer_change(const TableSpec& table) {
    return refuse_change(ReplyCode::kVersionMismatch, "a snapshot of table \"{}\" is being created",
                         table.name);
  }

  static CatalogReply check_named_table(const TableSpec* table) {
    if (table == nullptr || !is_published(table->state) || table->is_temporary())
      return refuse_change(ReplyCode::kUnknownTable, "the table was dropped");
    if (table->parent_id == 0) return {};
    return refuse_change(ReplyCode::kInvalidArgument,
                         "an optimizer state takes its size and name from its table");
  }

  static CatalogReply refuse_renamed_table(const TableReference& reference, const TableSpec& table) {
    return refuse_change(ReplyCode::kUnknownTable, R"(table "{}" was renamed to "{}")", reference.name,
                         table.name);
  }

  // Returns the groups of `pool` that take new rows.
  std::vector<GroupId> list_placement_groups(PoolId pool) const {
    std::vector<GroupId> groups = config_.list_groups(pool, group_count_);
    std::erase_if(groups, [&](GroupId group) { return catalog_.get_group_use(group) != GroupUse::kOpen; });
    return groups;
  }

  std::string get_stored_pool_name(PoolId pool) const {
    const std::string name = config_.get_pool(pool).pool_name;
    return name == kDefaultPoolName ? "" : name;
  }

  // For a pool without such groups.
  CatalogReply refuse_placement(PoolId pool) const {
    const bool is_added =
        config_.list_groups(pool, group_count_).empty() && !config_.list_groups(pool).empty();
    return refuse_change(ReplyCode::kInvalidArgument, "pool '{}' {}", config_.get_pool(pool).pool_name,
                         is_added
                             ? "is still being added; `cluster expand` or `cluster deploy` completes that"
                             : "takes no new rows, because `cluster remove-group` has closed its last group");
  }

  CatalogReply check_renames(const RenameTables& command) {
    absl::btree_set<std::string> old_names;
    absl::btree_set<std::string> new_names;
    for (const auto& [reference, new_name] : command.renames) {
      const TableSpec* table = find_referenced_table(catalog_, reference);
      if (CatalogReply reply = check_named_table(table); reply.code != ReplyCode::kOk) return reply;
      if (table->name != reference.name && table->name != new_name)
        return refuse_renamed_table(reference, *table);
      if (!old_names.insert(table->name).second)
        return refuse_change(ReplyCode::kInvalidArgument, "table \"{}\" is renamed twice", table->name);
      if (!new_names.insert(new_name).second)
        return refuse_change(ReplyCode::kInvalidArgument, "two tables would have the name \"{}\"", new_name);
    }
    for (const auto& [reference, new_name] : command.renames) {
      if (old_names.contains(new_name)) continue;
      const TableOptions& options = find_referenced_table(catalog_, reference)->options;
      if (CatalogReply reply = check_new_name(new_name, options, command.replaces_existing);
          reply.code != ReplyCode::kOk)
        return reply;
    }
    return {};
  }

  CatalogReply check_new_name(const std::string& name, const TableOptions& options,
                              bool replaces_existing) const {
    if (const absl::Status status = validate_table(name, options); !status.ok())
      return refuse_argument(status);
    const auto has_name = [&](const TableSpec& other) {
      return other.name == name && is_published(other.state);
    };
    if (!replaces_existing && std::ranges::any_of(catalog_.tables, has_name))
      return refuse_change(ReplyCode::kAlreadyExists, "table \"{}\" already exists", name);
    const std::optional<std::string> conflict = describe_replacement_conflict(catalog_.tables, name);
    return conflict ? refuse_change(ReplyCode::kInvalidArgument, "{}", *conflict) : CatalogReply{};
  }

  CatalogReply create_table(const CreateTable& command, TableState state, bool replaces_existing,
                            uint64_t imported_key_count = 0) {
    if (CatalogReply reply = check_new_name(command.name, command.options, replaces_existing);
        reply.code != ReplyCode::kOk)
      return reply;
    if (const absl::Status status = validate_key_options(command.options, imported_key_count); !status.ok())
      return refuse_argument(status);
    const absl::StatusOr<PoolId> pool = find_pool(config_, command.pool_name);
    if (!pool.ok()) return refuse_argument(pool.status());
    const std::vector<GroupId> groups = list_placement_groups(*pool);
    if (groups.empty()) return refuse_placement(*pool);
    std::vector<GroupId> shard_groups = assign_shards(catalog_.next_table_id, groups.size());
    for (GroupId& group : shard_groups) group = groups[group];
    std::erase_if(catalog_.tables, [&](const TableSpec& other) {
      return other.name == command.name && !is_published(other.state);
    });
    TableSpec table{.name = command.name,
                    .state = state,
                    .options = command.options,
                    .shard_groups = std::move(shard_groups),
                    .creation_id = command.creation_id,
                    .replaces_existing = replaces_existing,
                    .pool = *pool,
                    .pool_name = get_stored_pool_name(*pool)};
    if (table.is_keyed()) create_index(table, imported_key_count);
    return add_table(std::move(table));
  }

  CatalogReply add_table(TableSpec table) {
    if (catalog_.tables.size() >= kMaxTableCount)
      return refuse_change(ReplyCode::kInvalidArgument, "the cluster has its maximum of {} tables",
                           kMaxTableCount);
    table.id = catalog_.next_table_id++;
    catalog_.tables.push_back(std::move(table));
    return {};
  }

  // Invalidates `owner`, which is an element of the catalog.
  void erase_tables_of_same_name(const TableSpec& owner) {
    std::vector<TableId> ids;
    for (const TableSpec& table : catalog_.tables) {
      if (table.name == owner.name && table.id != owner.id) ids.push_back(table.id);
    }
    for (const TableId id : ids) erase_table(catalog_, id);
  }

  Catalog& catalog_;
  const ClusterConfig& config_;
  uint32_t group_count_;
  uint64_t change_id_;
};

// A request whose sender has given up thus cannot undo its own repetition, or any later change.
CatalogReply check_changed_entries(const Catalog& previous, const Catalog& catalog,
                                   uint64_t base_generation) {
  for (const TableSpec& table : previous.tables) {
    if (table.generation <= base_generation) continue;
    if (const TableSpec* edited = catalog.find_table(table.id); edited != nullptr && *edited == table)
      continue;
    BATCHSTORE_PROBE("catalog.overtaken_request");
    return refuse_change(ReplyCode::kVersionMismatch, "another call has changed table \"{}\"", table.name);
  }
  if (reuses_released_name(previous, catalog, base_generation)) {
    return refuse_change(ReplyCode::kVersionMismatch,
                         "another call has dropped or renamed a table of that name");
  }
  return {};
}

void record_abandoned_snapshots(const Catalog& previous, Catalog& catalog) {
  for (const TableSpec& table : previous.tables) {
    if (!table.is_snapshot() || is_published(table.state) || catalog.find_table(table.id) != nullptr)
      continue;
    const auto change = std::ranges::find(catalog.recent_changes, table.creation_id, &CatalogChange::id);
    if (change != catalog.recent_changes.end()) change->code = ReplyCode::kVersionMismatch;
  }
}

}  // namespace

CatalogReply apply_catalog_request(Catalog& catalog, const CatalogRequest& request,
                                   const ClusterConfig& config, uint32_t group_count) {
  std::vector<CatalogChange>& changes = catalog.recent_changes;
  if (const std::optional<ReplyCode> code = catalog.find_change_code(request.change_id)) {
    BATCHSTORE_PROBE("catalog.duplicate_request");
    return {.code = *code};
  }
  const bool has_base = !is_idempotent(request.command);
  if (has_base && (!catalog.descends_from(request.base_version) ||
                   catalog.generation - request.base_version.generation > changes.size())) {
    return {.code = ReplyCode::kHistoryTooShort};
  }
  const Catalog previous = catalog;
  CatalogCommand command = request.command;
  // The client must read the catalog again, so that it waits for the table's new pool.
  CatalogReply reply =
      follow_migrations(catalog, command)
          ? refuse_change(ReplyCode::kVersionMismatch, "the table has just migrated")
          : std::visit(CatalogEditor(catalog, config, group_count, request.change_id), command);
  if (reply.code == ReplyCode::kOk) reply = check_snapshot_references(previous, catalog);
  if (reply.code == ReplyCode::kOk) abandon_broken_migrations(previous, catalog);
  if (reply.code == ReplyCode::kOk && has_base)
    reply = check_changed_entries(previous, catalog, request.base_version.generation);
  if (reply.code != ReplyCode::kOk) catalog = previous;
  // A retry that changes nothing is recorded too: its earlier copy could succeed on a later catalog.
  if (catalog.tables == previous.tables && catalog.group_count == previous.group_count &&
      catalog.group_uses == previous.group_uses &&
      catalog.pool_releases.size() == previous.pool_releases.size() && !(request.is_retry && has_base))
    return reply;
  record_abandoned_snapshots(previous, catalog);
  ++catalog.generation;
  record_released_names(previous, catalog);
  if (config.count_pools() > 1) record_pool_releases(previous, catalog);
  if (changes.size() >= kMaxRecentChangeCount) changes.erase(changes.begin());
  changes.push_back({request.change_id, reply.code});
  for (TableSpec& table : catalog.tables) {
    const TableSpec* entry = previous.find_table(table.id);
    if (entry == nullptr || *entry != table) table.generation = catalog.generation;
  }
  if (config.count_pools() > 1 && catalog.tables != previous.tables) {
    std::vector<uint64_t>& generations = catalog.pool_generations;
    generations.resize(std::max<size_t>(generations.size(), config.own_pool + 1));
    generations[config.own_pool] = catalog.generation;
  }
  return reply;
}

}  // namespace batchstore
