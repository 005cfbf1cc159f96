#include "simulation/simulate/snapshot_workload.h"

#include <spdlog/spdlog.h>

#include "simulation/cluster/final_checks.h"

namespace batchstore::simulation {
namespace {

constexpr ptrdiff_t kMaxSnapshotCount = 4;
constexpr size_t kSampledRowCount = 20;
constexpr int kMaxRestoreStepCount = 16;

}  // namespace

void SnapshotWorkload::start_step(ClientNode& client, const std::vector<RecordedTable*>& tables,
                                  Duration timeout, StatusCallback on_complete) {
  Step step{client, timeout, std::move(on_complete)};
  if (restore_) return continue_restore(std::move(step));
  std::vector<TableSpec> stored = cluster_.get_catalog().tables;
  std::erase_if(stored, [](const TableSpec& table) {
    return !table.is_snapshot() || table.is_temporary() || table.is_keyed();
  });
  if (snapshots_.empty() || stored.empty() || random_.draw_boolean(0.3)) {
    if (std::ssize(stored) < kMaxSnapshotCount) return start_creation(tables, std::move(step));
    return start_drop(random_.draw_element(stored), std::move(step));
  }
  if (random_.draw_boolean(0.1)) return start_drop(random_.draw_element(stored), std::move(step));
  Snapshot& snapshot =
      snapshots_[snapshots_.size() - 1 - random_.draw_index(std::min<size_t>(snapshots_.size(), 4))];
  if (snapshot.existence != Existence::kCertain || random_.draw_boolean(0.8))
    return start_read(snapshot, kSampledRowCount, std::move(step));
  restore_ = Restore{.is_repeated = random_.draw_boolean(0.5)};
  for (Snapshot& other : snapshots_) {
    if (other.instant == snapshot.instant && other.existence == Existence::kCertain)
      restore_->snapshots.push_back(&other);
  }
  continue_restore(std::move(step));
}

void SnapshotWorkload::start_creation(const std::vector<RecordedTable*>& tables, Step step) {
  CreateSnapshots command;
  for (const RecordedTable* table : tables) {
    command.snapshots.push_back({table->spec, fmt::format("snapshot{}", name_count_++)});
    spdlog::info("creating {} of table {}", command.snapshots.back().name, table->spec.id);
  }
  auto on_catalog = [this, tables, command, start_time = cluster_.world.events.get_time(),
                     on_complete = std::move(step.on_complete)](const Result<Catalog>& catalog) mutable {
    const Duration end_time = cluster_.world.events.get_time();
    const auto instant = std::make_shared<Instant>(start_time, end_time);
    for (size_t index = 0; catalog.ok() && index < tables.size(); ++index) {
      const TableSpec& spec =
          *std::ranges::find(catalog->tables, command.snapshots[index].name, &TableSpec::name);
      Snapshot& snapshot =
          snapshots_.emplace_back(Snapshot{tables[index], spec, start_time, end_time, instant});
      snapshot.reads.spec = spec;
      snapshot.reads.spec.name = tables[index]->spec.name;  // Selects the rows' codecs.
    }
    on_complete(catalog.get_status());
  };
  step.client.start_command(command, step.timeout, std::move(on_catalog));
}

void SnapshotWorkload::start_read(Snapshot& snapshot, size_t max_row_count, Step step) {
  std::vector<int64_t> ids;
  for (const auto& [id, row] : snapshot.table->rows) {
    if (std::cmp_less(id, snapshot.spec.options.row_count)) ids.push_back(id);
  }
  if (ids.empty()) ids.push_back(0);
  random_.shuffle_elements(ids);
  ids.resize(std::min(ids.size(), max_row_count));
  step.client.start_read(
      snapshot.reads, ids, step.timeout,
      [this, &snapshot, ids, is_dropped = snapshot.existence == Existence::kDropped,
       on_complete = std::move(step.on_complete)](const Status& status) mutable {
        if (status.ok() && is_dropped) cluster_.monitor.report_violation("a dropped snapshot was read");
        if (status.code == ErrorCode::kNotFound && snapshot.existence == Existence::kCertain)
          cluster_.monitor.report_violation(snapshot.spec.name + " was lost");
        for (const int64_t id : ids) {
          if (status.ok()) check_row(snapshot, id);
        }
        on_complete(status);
      });
}

// The first read joins the table's history as a read during the creation, and later ones must equal it.
void SnapshotWorkload::check_row(Snapshot& snapshot, int64_t id) {
  history::RowOperation read = snapshot.reads.get_row(id).operations.back();
  read.start = snapshot.start_time;
  read.end = snapshot.end_time;
  const auto [first, is_first] = snapshot.first_reads.emplace(id, read);
  std::vector<history::RowOperation>& operations = snapshot.table->get_row(id).operations;
  for (const history::RowOperation& operation : operations) {
    if (operation.outcome != history::Outcome::kOk) continue;
    if (operation.version > read.version) {
      snapshot.instant->max_time = std::min(snapshot.instant->max_time, operation.end);
    } else if (operation.kind != history::OperationKind::kRead || operation.version < read.version) {
      snapshot.instant->min_time = std::max(snapshot.instant->min_time, operation.start);
    }
  }
  if (is_first) operations.push_back(read);
  const bool has_changed = first->second.version != read.version || first->second.value != read.value;
  if (has_changed || snapshot.instant->min_time > snapshot.instant->max_time) {
    cluster_.monitor.report_violation(
        fmt::format("row {} of {} (table {}) at version {:#x} {}", id, snapshot.spec.name, snapshot.spec.id,
                    read.version, has_changed ? "has changed" : "is not from the instant of the other rows"));
  }
}

void SnapshotWorkload::start_drop(const TableSpec& spec, Step step) {
  spdlog::info("dropping {}", spec.name);
  const auto raise_existence = [this, id = spec.id](Existence existence) {
    for (Snapshot& snapshot : snapshots_) {
      if (snapshot.spec.id == id) snapshot.existence = std::max(snapshot.existence, existence);
    }
  };
  raise_existence(Existence::kUnknown);
  step.client.start_command(
      DropTable{spec}, step.timeout,
      [raise_existence, on_complete = std::move(step.on_complete)](const Result<Catalog>& catalog) mutable {
        if (catalog.ok()) raise_existence(Existence::kDropped);
        on_complete(catalog.get_status());
      });
}

void SnapshotWorkload::continue_restore(Step step) {
  const Catalog catalog = cluster_.get_catalog();
  const TableSpec& first_table = *catalog.find_table(restore_->snapshots.front()->spec.source_id);
  if (restore_->attempt_count == 1 && !restore_->is_repeated &&
      first_table.incarnation > restore_->initial_generation) {
    if (!restore_->is_adopted) adopt_restore(catalog);
    if (first_table.restore_source_id == 0) restore_.reset();
    return step.on_complete(Status{});
  }
  for (const Snapshot* snapshot : restore_->snapshots) {
    if (has_open_calls_(*snapshot->table)) return step.on_complete(Status{});
    for (const TableSpec& other : catalog.tables) {
      if (other.source_id == snapshot->spec.source_id && other.id > snapshot->spec.id &&
          is_published(other.state))
        return start_drop(other, std::move(step));
    }
  }
  if (restore_->read_count < restore_->snapshots.size()) {
    step.on_complete = [this, on_complete = std::move(step.on_complete)](const Status& status) mutable {
      if (status.ok()) ++restore_->read_count;
      on_complete(status);
    };
    return start_read(*restore_->snapshots[restore_->read_count], SIZE_MAX, std::move(step));
  }
  if (restore_->attempt_count == 0) {
    restore_->initial_generation = catalog.generation;
    schedule_stale_write(step.client);
  }
  start_restore(std::move(step));
}

void SnapshotWorkload::schedule_stale_write(ClientNode& client) {
  const RecordedTable& table = *random_.draw_element(restore_->snapshots)->table;
  auto ids = std::make_shared<std::vector<int64_t>>();
  for (const auto& [id, row] : table.rows) ids->push_back(id);
  random_.shuffle_elements(*ids);
  ids->resize(std::min(ids->size(), kSampledRowCount));
  SimulatedRuntime& runtime = client.get_process()->get_runtime();
  const Duration delay = random_.draw_log_duration(std::chrono::milliseconds(1), std::chrono::seconds(5));
  runtime.schedule_after(delay, [this, ids, &table, &client, &runtime, spec = table.spec] {
    const bool is_stale = table.spec.incarnation != spec.incarnation && allows_call(table, false);
    const auto rows = std::make_shared<Buffer>(ids->size() * get_row_bytes(spec.options), std::byte{0x5a});
    const CallId call = client.get_core().write_rows(
        spec, WriteKind::kPut, *ids, *rows, 0, {}, runtime.get_time() + kRecoveryTimeout,
        [this, ids, rows, is_stale](const Status& status) {
          if (status.ok() && is_stale && !ids->empty())
            cluster_.monitor.report_violation("a write with an earlier incarnation succeeded");
        });
    if (random_.draw_boolean(0.5)) return;
    runtime.schedule_after(std::chrono::microseconds(10),
                           [&client, call] { client.get_core().cancel_call(call); });
  });
}

void SnapshotWorkload::start_restore(Step step) {
  ++restore_->attempt_count;
  RestoreSnapshots command;
  for (const Snapshot* snapshot : restore_->snapshots) {
    spdlog::info("restoring {} of table {}", snapshot->spec.name, snapshot->spec.source_id);
    command.snapshots.push_back({snapshot->table->spec, snapshot->spec.name});
  }
  // A short timeout interrupts the call at any of its steps.
  const Duration timeout =
      restore_->attempt_count == 1 && random_.draw_boolean(0.5)
          ? random_.draw_log_duration(std::chrono::milliseconds(1), std::chrono::milliseconds(300))
          : step.timeout;
  step.client.start_command(
      command, timeout,
      [this, on_complete = std::move(step.on_complete)](const Result<Catalog>& catalog) mutable {
        if (catalog.ok()) {
          adopt_restore(*catalog);
          restore_.reset();
        }
        on_complete(catalog.get_status());
      });
}

void SnapshotWorkload::adopt_restore(const Catalog& catalog) {
  restore_->is_adopted = true;
  for (const Snapshot* snapshot : restore_->snapshots) {
    spdlog::info("adopting the restore of {}", snapshot->spec.name);
    snapshot->table->spec.incarnation = catalog.find_table(snapshot->spec.source_id)->incarnation;
    for (auto& [id, row] : snapshot->table->rows) {
      const auto read = snapshot->first_reads.find(id);
      const Version version = read == snapshot->first_reads.end() ? snapshot->table->get_initial_version(id)
                                                                  : read->second.version;
      // A write with an unknown outcome is in the snapshot, or must never appear.
      std::erase_if(row.operations, [&](const history::RowOperation& operation) {
        return operation.version > version || operation.outcome == history::Outcome::kVersionMismatch ||
               (operation.outcome == history::Outcome::kUnknown && operation.start > snapshot->end_time);
      });
      row.newest_version = version;
      row.newest_read_version = 0;
      row.newest_content.clear();
    }
  }
}

bool SnapshotWorkload::check_snapshots(ClientNode& client) {
  const auto run_step = [&](auto start) {
    return cluster_.run_call<Status>(
        [&](StatusCallback on_complete) {
          start(Step{client, kRecoveryTimeout, std::move(on_complete)});
        },
        2 * kRecoveryTimeout);
  };
  const auto find_pending_operation = [&]() -> std::optional<std::string> {
    for (const TableSpec& table : cluster_.get_catalog().tables) {
      if (table.get_pending_generation())
        return fmt::format("the operation on table {} has not ended", table.id);
    }
    return std::nullopt;
  };
  for (int step_count = 1; cluster_.wait_until_clear(find_pending_operation, kRecoveryTimeout) && restore_ &&
                           !cluster_.monitor.get_violation();
       ++step_count) {
    const Status status = run_step([&](Step step) { continue_restore(std::move(step)); });
    if (restore_ && step_count == kMaxRestoreStepCount)
      cluster_.monitor.report_violation("a restore failed without faults: " + status.message);
  }
  for (Snapshot& snapshot : snapshots_) {
    if (snapshot.existence != Existence::kCertain) continue;
    const Status status = run_step([&](Step step) { start_read(snapshot, SIZE_MAX, std::move(step)); });
    if (!status.ok())
      cluster_.monitor.report_violation("a snapshot read failed without faults: " + status.message);
  }
  return !cluster_.monitor.get_violation();
}

bool SnapshotWorkload::check_symbols(ClientNode& client) {
  return std::ranges::all_of(snapshots_, [&](Snapshot& snapshot) {
    return snapshot.existence != Existence::kCertain ||
           check_snapshot_symbols(cluster_, client, snapshot.reads);
  });
}

}  // namespace batchstore::simulation
