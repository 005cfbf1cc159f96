#include "simulation/simulate/snapshot_workload.h"

#include <spdlog/spdlog.h>

#include "simulation/cluster/final_checks.h"

namespace batchstore::simulation {
namespace {

constexpr ptrdiff_t kMaxSnapshotCount = 3;
constexpr size_t kSampledRowCount = 20;
constexpr int kMaxRestoreStepCount = 10;

}  // namespace

void SnapshotWorkload::start_step(ClientNode& client, RecordedTable& table, Duration timeout,
                                  StatusCallback on_complete) {
  Step step{client, timeout, std::move(on_complete)};
  if (restore_) return continue_restore(std::move(step));
  std::vector<TableSpec> stored = cluster_.get_catalog().tables;
  std::erase_if(stored, std::not_fn(&TableSpec::is_snapshot));
  if (snapshots_.empty() || stored.empty() || random_.draw_boolean(0.3)) {
    if (std::ssize(stored) < kMaxSnapshotCount) return start_creation(table, std::move(step));
    return start_drop(random_.draw_element(stored), std::move(step));
  }
  if (random_.draw_boolean(0.1)) return start_drop(random_.draw_element(stored), std::move(step));
  Snapshot& snapshot =
      snapshots_[snapshots_.size() - 1 - random_.draw_index(std::min<size_t>(snapshots_.size(), 4))];
  if (snapshot.existence != Existence::kCertain || random_.draw_boolean(0.8))
    return start_read(snapshot, kSampledRowCount, std::move(step));
  restore_ = Restore{&snapshot};
  continue_restore(std::move(step));
}

void SnapshotWorkload::start_creation(RecordedTable& table, Step step) {
  EventQueue& events = cluster_.world.events;
  step.client.start_snapshot(
      table.spec, fmt::format("snapshot{}", name_count_++), step.timeout,
      [this, &table, &events, start_time = events.get_time(),
       on_complete = std::move(step.on_complete)](const Result<TableSpec>& spec) mutable {
        if (spec.ok()) {
          Snapshot& snapshot =
              snapshots_.emplace_back(Snapshot{&table, *spec, start_time, events.get_time()});
          snapshot.reads.spec = *spec;
          snapshot.reads.spec.name = table.spec.name;  // Selects the rows' codecs.
        }
        on_complete(spec.get_status());
      });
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
      snapshot.max_instant = std::min(snapshot.max_instant, operation.end);
    } else if (operation.kind != history::OperationKind::kRead || operation.version < read.version) {
      snapshot.min_instant = std::max(snapshot.min_instant, operation.start);
    }
  }
  if (is_first) operations.push_back(read);
  const bool has_changed = first->second.version != read.version || first->second.value != read.value;
  if (has_changed || snapshot.min_instant > snapshot.max_instant) {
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
  Snapshot& snapshot = *restore_->snapshot;
  if (has_open_calls_(*snapshot.table)) return step.on_complete(Status{});
  for (const TableSpec& other : cluster_.get_catalog().tables) {
    if (other.source_id == snapshot.spec.source_id && other.id > snapshot.spec.id)
      return start_drop(other, std::move(step));
  }
  step.on_complete = [this, on_complete = std::move(step.on_complete)](const Status& status) mutable {
    handle_restore_result(status);
    on_complete(status);
  };
  if (restore_->phase == RestorePhase::kReading) return start_read(snapshot, SIZE_MAX, std::move(step));
  if (restore_->phase == RestorePhase::kDropping) return start_drop(snapshot.spec, std::move(step));
  ++restore_->attempt_count;
  step.client.start_restore(snapshot.table->spec, snapshot.spec.name, step.timeout,
                            std::move(step.on_complete));
}

// The request of a failed attempt can arrive at any time, so the snapshot is then dropped before writes
// resume.
void SnapshotWorkload::handle_restore_result(const Status& status) {
  RestorePhase& phase = restore_->phase;
  if (phase == RestorePhase::kReading) {
    if (status.ok()) phase = RestorePhase::kRestoring;
  } else if (status.ok() && (phase == RestorePhase::kDropping || restore_->attempt_count == 1)) {
    finish_restore();
  } else if (phase == RestorePhase::kDropping) {
    if (status.code == ErrorCode::kInvalidArgument) phase = RestorePhase::kRestoring;
  } else if (status.ok() ||
             (status.code == ErrorCode::kNotFound && restore_->snapshot->existence != Existence::kCertain)) {
    phase = RestorePhase::kDropping;
  }
}

void SnapshotWorkload::finish_restore() {
  const Snapshot& snapshot = *std::exchange(restore_, std::nullopt)->snapshot;
  spdlog::info("restored {}", snapshot.spec.name);
  for (auto& [id, row] : snapshot.table->rows) {
    const auto read = snapshot.first_reads.find(id);
    const Version version =
        read == snapshot.first_reads.end() ? snapshot.table->get_initial_version(id) : read->second.version;
    std::erase_if(row.operations, [&](const history::RowOperation& operation) {
      return operation.version > version || operation.outcome == history::Outcome::kVersionMismatch;
    });
    row.newest_version = version;
    row.newest_read_version = 0;
    row.newest_content.clear();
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
  for (int step_count = 1; restore_ && !cluster_.monitor.get_violation(); ++step_count) {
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

}  // namespace batchstore::simulation
