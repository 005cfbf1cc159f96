#include "coordinator/lease_registry.h"

namespace batchstore {
namespace {

constexpr Duration kDropRetryInterval = std::chrono::seconds(1);

Duration get_lease_duration(const TableSpec& table) {
  return is_published(table.state) || table.migration_role == MigrationRole::kPausingSnapshot
             ? std::chrono::milliseconds(table.lease_milliseconds)
             : kOperationLeaseDuration;
}

bool has_lease(const Catalog& catalog, const TableSpec& table) {
  if (table.parent_id != 0) return false;
  switch (table.migration_role) {
    case MigrationRole::kSnapshot:  // It is dropped with the destination, or with the moved table.
    case MigrationRole::kSwitching:
      return false;
    case MigrationRole::kMoved:
      return std::ranges::none_of(catalog.tables, [&](const TableSpec& other) {
        return other.source_id == table.id && other.migration_role == MigrationRole::kNone;  // An export's.
      });
    default:
      return !is_published(table.state) || table.is_temporary();
  }
}

// The cluster then completes the migration by itself.
bool has_sealed_destination(const Catalog& catalog, const TableSpec& snapshot) {
  const TableSpec* destination = catalog.find_table(snapshot.migration_peer);
  return destination != nullptr && destination->state == TableState::kSealed;
}

}  // namespace

void LeaseRegistry::renew_operation(const TableSpec& table) {
  set_remaining_time(table.id, get_lease_duration(table));
}

std::vector<TableId> LeaseRegistry::list_joinable_snapshots(const Catalog& catalog,
                                                            const RenewLease& command) const {
  std::vector<TableId> snapshots;
  for (const auto& [id, lease] : leases_) {
    const TableSpec* snapshot = catalog.find_table(id);
    if (snapshot != nullptr && snapshot->source_id == command.table &&
        lease.parts.size() == command.part.count && lease.awaits_parts())
      snapshots.push_back(id);
  }
  return snapshots;
}

LeaseStatus LeaseRegistry::renew_lease(const Catalog& catalog, const RenewLease& command) {
  if (command.snapshot == 0) {
    const std::vector<TableId> snapshots = list_joinable_snapshots(catalog, command);
    return {.snapshot = snapshots.empty() ? 0 : snapshots.back(), .missing_part = 0};
  }
  const TableSpec* snapshot = catalog.find_table(command.snapshot);
  if (snapshot == nullptr || !snapshot->is_temporary()) return {};
  Lease& lease = leases_[snapshot->id];
  if (snapshot->migration_role == MigrationRole::kPausingSnapshot) {
    if (lease.has_ended) return {};
    lease.remaining_time = get_lease_duration(*snapshot);
    return {.snapshot = snapshot->id};
  }
  if (lease.parts.empty()) lease.parts.resize(command.part.count);
  if (lease.has_ended || lease.parts.size() != command.part.count) return {};
  lease.remaining_time = get_lease_duration(*snapshot);
  lease.has_all_parts |= command.has_all_parts;
  for (const uint32_t index : snapshot->released_parts) {
    if (index < lease.parts.size()) lease.parts[index] = PartState::kReleased;
  }
  PartState& state = lease.parts[command.part.index];
  // A part that leaves before the export has started can be started again.
  const bool can_rejoin = !lease.has_all_parts && command.part.index != 0;
  if (state != PartState::kReleased) state = PartState::kHeld;
  if (command.is_released) state = can_rejoin ? PartState::kUnknown : PartState::kReleased;
  lease.has_ended =
      lease.has_all_parts
          ? std::cmp_equal(std::ranges::count(lease.parts, PartState::kReleased), lease.parts.size())
          : lease.parts.front() == PartState::kReleased;
  // The parts must not wait for an earlier attempt.
  for (const TableId id : list_joinable_snapshots(catalog, command)) {
    if (id < snapshot->id && lease.awaits_parts()) leases_.at(id) = {.parts = lease.parts, .has_ended = true};
  }
  if (lease.has_ended) {
    lease.remaining_time = kDropRetryInterval;  // The last part drops the snapshot itself.
    return {};
  }
  const auto missing_part = std::ranges::find(lease.parts, PartState::kUnknown) - lease.parts.begin();
  return {snapshot->id, static_cast<uint32_t>(missing_part), lease.has_all_parts};
}

std::vector<CatalogCommand> LeaseRegistry::advance_time(const Catalog& catalog, Duration elapsed_time) {
  std::map<TableId, Lease> previous = std::exchange(leases_, {});
  std::vector<CatalogCommand> commands;
  for (const TableSpec& table : catalog.tables) {
    if (!has_lease(catalog, table) || find_operation_pool(catalog, table) != pool_) continue;
    const auto entry = previous.find(table.id);
    Lease& lease = leases_[table.id] =
        entry == previous.end() ? Lease{get_lease_duration(table)} : std::move(entry->second);
    if (table.migration_role == MigrationRole::kPausingSnapshot && lease.pause_time < kMaxMigrationPause) {
      const Duration limit = kMaxMigrationPause - lease.pause_time;
      if (has_sealed_destination(catalog, table) || lease.remaining_time > limit)
        lease.remaining_time = limit;
      lease.pause_time += elapsed_time;
    }
    lease.remaining_time -= elapsed_time;
    if (lease.remaining_time > Duration{}) continue;
    lease.remaining_time = kDropRetryInterval;
    lease.has_ended = is_published(table.state);
    commands.push_back(lease.has_ended ? CatalogCommand(DropTable{table})
                                       : CatalogCommand(AbandonOperation{table.creation_id}));
  }
  return commands;
}

}  // namespace batchstore
