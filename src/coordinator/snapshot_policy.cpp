#include "coordinator/snapshot_policy.h"

namespace batchstore {
namespace {

constexpr Duration kMaxWritePause = std::chrono::seconds(1);

bool is_in_catalog(const Catalog& catalog, TableId id) {
  return std::ranges::count(catalog.tables, id, &TableSpec::id) != 0;
}

bool lacks_restore_cut(const TableSpec& table, const GroupView& view) {
  return table.restore_source_id != 0 && std::ranges::none_of(view.restore_cuts, [&](const RestoreCut& cut) {
           return cut.table == table.id && cut.generation == table.incarnation;
         });
}

void update_snapshot_cuts(const Catalog& catalog, const CutConditions& conditions, GroupView& view) {
  std::erase_if(view.snapshot_cuts,
                [&](const SnapshotCut& cut) { return !is_in_catalog(catalog, cut.snapshot); });
  for (SnapshotCut& cut : view.snapshot_cuts) {
    // A takeover before the seal must abandon the snapshot, because its roll-forwards ignore the pause.
    const bool is_sealed =
        std::ranges::find(catalog.tables, cut.snapshot, &TableSpec::id)->state != TableState::kCutting;
    cut.is_final |= is_sealed && cut.epoch >= view.term && cut.epoch <= conditions.stable_epoch;
  }
  for (const TableSpec& table : catalog.tables) {
    if (table.pool != conditions.pool || !table.is_snapshot() || view.find_snapshot_cut(table.id) != nullptr)
      continue;
    // A group without rows of the snapshot needs a cut too, since its table may grow into the group.
    const bool has_rows = conditions.group < table.get_group_count();
    if (has_rows && (table.state != TableState::kCutting || conditions.has_closed_rows)) continue;
    view.snapshot_cuts.push_back(
        {.snapshot = table.id, .table = table.source_id, .epoch = conditions.epoch, .is_final = !has_rows});
  }
}

// The last final cut of a table stays, because it also rules out the deltas that were pending at the restore.
// It is all that an unreachable member needs at its return: no snapshot becomes final without that member, so
// the last restore rolls back the versions of all that it has missed.
void update_restore_cuts(const Catalog& catalog, const CutConditions& conditions, GroupView& view) {
  for (RestoreCut cut : std::exchange(view.restore_cuts, {})) {
    if (!cut.is_final && !conditions.has_uncovered_rows &&
        std::max(cut.end_epoch, view.term) <= conditions.active_stable_epoch) {
      cut.is_final = true;
      cut.end_epoch = conditions.epoch;
      std::erase_if(view.restore_cuts, [&](const RestoreCut& earlier) { return earlier.table == cut.table; });
    }
    if (is_in_catalog(catalog, cut.table)) view.restore_cuts.push_back(std::move(cut));
  }
  for (const TableSpec& table : catalog.tables) {
    if (!lacks_restore_cut(table, view) || view.has_pending_restore(table.id)) continue;
    const SnapshotCut* source = view.find_snapshot_cut(table.restore_source_id);
    if (source == nullptr) continue;
    view.restore_cuts.push_back({.snapshot = source->snapshot,
                                 .table = table.id,
                                 .generation = table.incarnation,
                                 .first_epoch = source->epoch,
                                 .end_epoch = conditions.epoch});
  }
}

}  // namespace

void update_cuts(const Catalog& catalog, const CutConditions& conditions, GroupView& view) {
  update_snapshot_cuts(catalog, conditions, view);
  update_restore_cuts(catalog, conditions, view);
}

std::vector<TableId> list_unready_tables(const Catalog& catalog, const GroupView& view, bool is_durable) {
  std::vector<TableId> tables;
  for (const TableSpec& table : catalog.tables) {
    if (!table.get_pending_generation()) continue;
    const SnapshotCut* cut = view.find_snapshot_cut(table.id);
    bool is_ready = !lacks_restore_cut(table, view) && !view.has_pending_restore(table.id);
    if (table.state == TableState::kSealed) is_ready = is_durable;
    if (table.is_snapshot())
      is_ready = cut != nullptr && (cut->is_final || table.state == TableState::kCutting);
    if (!is_ready) tables.push_back(table.id);
  }
  return tables;
}

bool has_new_cut(const GroupView& view) {
  return std::ranges::count(view.snapshot_cuts, view.epoch, &SnapshotCut::epoch) != 0 ||
         find_restore_epoch(view) == view.epoch;
}

Epoch find_restore_epoch(const GroupView& view) {
  Epoch epoch = 0;
  for (const RestoreCut& cut : view.restore_cuts) {
    if (cut.is_final) epoch = std::max(epoch, cut.end_epoch);
  }
  return epoch;
}

GenerationRange find_generation_range(const Catalog& catalog, const GroupView& view, TableId table) {
  const TableSpec* const spec = catalog.find_table(table);
  if (spec == nullptr || spec->is_snapshot()) return {};
  uint64_t switched_generation = spec->incarnation;
  if (spec->restore_source_id != 0) {
    const auto cut = std::ranges::find_if(
        view.restore_cuts, [&](const RestoreCut& other) { return other.table == table && other.is_final; });
    switched_generation = cut == view.restore_cuts.end() ? 0 : cut->generation;
  }
  // The overlapping restores have one source and no commit between them, so only the first changes rows.
  if (switched_generation < spec->superseded_incarnation)
    return {switched_generation, spec->superseded_incarnation - 1};
  return {switched_generation,
          switched_generation < spec->incarnation ? spec->incarnation - 1 : catalog.generation};
}

std::vector<uint64_t> SnapshotReaper::list_abandoned_snapshots(const Catalog& catalog, const GroupView& view,
                                                               Duration now) {
  const std::map<uint64_t, Duration> previous = std::exchange(drop_times_, {});
  std::vector<uint64_t> creation_ids;
  for (const TableSpec& table : catalog.tables) {
    if (!table.is_snapshot() || is_published(table.state) || drop_times_.contains(table.generation)) continue;
    const SnapshotCut* cut = view.find_snapshot_cut(table.id);
    const bool is_interrupted = cut != nullptr && !cut->is_final && cut->epoch < view.term;
    if (!is_interrupted && table.state != TableState::kCutting) continue;
    Duration& drop_time = drop_times_[table.generation] = is_interrupted ? now : now + kMaxWritePause;
    if (previous.contains(table.generation)) drop_time = previous.at(table.generation);
    if (now < drop_time) continue;
    creation_ids.push_back(table.creation_id);
    drop_time = now + kMaxWritePause;
  }
  return creation_ids;
}

}  // namespace batchstore
