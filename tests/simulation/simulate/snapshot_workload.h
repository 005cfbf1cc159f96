// Creates, reads, restores and drops snapshots of the tables that the other workers use, one call at a time.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

class SnapshotWorkload {
 public:
  using TablePredicate = std::function<bool(const RecordedTable&)>;

  SnapshotWorkload(SimulatedCluster& cluster, TablePredicate has_open_calls)
      : cluster_(cluster), has_open_calls_(std::move(has_open_calls)) {}

  // Starts a random step, which may be a snapshot of `table`. The previous one has ended, or its client
  // crashed.
  void start_step(ClientNode& client, RecordedTable& table, Duration timeout, StatusCallback on_complete);
  // No call may start on such a table.
  bool is_restoring(const RecordedTable& table) const {
    return restore_ && restore_->snapshot->table == &table;
  }
  // Requires a cluster without faults and calls. Finishes a restore, and reads all used rows of each
  // snapshot.
  bool check_snapshots(ClientNode& client);

 private:
  enum class Existence : uint8_t { kCertain, kUnknown, kDropped };
  struct Snapshot {
    RecordedTable* table = nullptr;
    TableSpec spec;
    Duration start_time{};  // Of the creation, like end_time.
    Duration end_time{};
    // The bounds that the rows read so far put on the snapshot's instant.
    Duration min_instant = start_time;
    Duration max_instant = end_time;
    RecordedTable reads;
    std::map<int64_t, history::RowOperation> first_reads;
    Existence existence = Existence::kCertain;
  };
  enum class RestorePhase : uint8_t { kReading, kRestoring, kDropping };
  struct Restore {
    Snapshot* snapshot = nullptr;
    RestorePhase phase = RestorePhase::kReading;
    uint32_t attempt_count = 0;
  };
  struct Step {
    ClientNode& client;
    Duration timeout;
    StatusCallback on_complete;
  };

  void start_creation(RecordedTable& table, Step step);
  void start_read(Snapshot& snapshot, size_t max_row_count, Step step);
  void start_drop(const TableSpec& spec, Step step);
  void continue_restore(Step step);
  void handle_restore_result(const Status& status);
  void check_row(Snapshot& snapshot, int64_t id);
  // Removes the operations that the restore has undone from the table's history.
  void finish_restore();

  SimulatedCluster& cluster_;
  Random& random_ = cluster_.world.events.get_random();
  TablePredicate has_open_calls_;
  std::deque<Snapshot> snapshots_;
  std::optional<Restore> restore_;
  uint32_t name_count_ = 0;
};

}  // namespace batchstore::simulation
