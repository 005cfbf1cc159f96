// Creates, reads, restores and drops snapshots of the tables that the other workers use, one call at a time.
// An operation covers up to three tables.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

class SnapshotWorkload {
 public:
  using TablePredicate = std::function<bool(const RecordedTable&)>;

  SnapshotWorkload(SimulatedCluster& cluster, TablePredicate has_open_calls)
      : cluster_(cluster), has_open_calls_(std::move(has_open_calls)) {}

  // Starts a random step, which may be a snapshot of `tables`, which are distinct. The previous one has
  // ended, or its client crashed.
  void start_step(ClientNode& client, const std::vector<RecordedTable*>& tables, Duration timeout,
                  StatusCallback on_complete);
  // During a restore no lookup may start on its tables, and a write only once they have the new incarnation.
  bool allows_call(const RecordedTable& table, bool is_write) const {
    return !restore_ || std::ranges::count(restore_->snapshots, &table, &Snapshot::table) == 0 ||
           (is_write && restore_->is_adopted);
  }
  // Requires a cluster without faults and calls. Finishes a restore, and reads all used rows of each
  // snapshot.
  bool check_snapshots(ClientNode& client);
  // Follows check_snapshots. Every server must have each snapshot's symbols of those rows.
  bool check_symbols(ClientNode& client);

 private:
  enum class Existence : uint8_t { kCertain, kUnknown, kDropped };
  // The bounds that the rows read so far put on the instant of one operation's snapshots.
  struct Instant {
    Duration min_time{};
    Duration max_time{};
  };
  struct Snapshot {
    RecordedTable* table = nullptr;
    TableSpec spec;
    Duration start_time{};  // Of the creation, like end_time.
    Duration end_time{};
    std::shared_ptr<Instant> instant;
    RecordedTable reads;
    std::map<int64_t, history::RowOperation> first_reads;
    Existence existence = Existence::kCertain;
  };
  struct Restore {
    std::vector<Snapshot*> snapshots;
    size_t read_count = 0;  // Of the snapshots whose rows are known.
    uint32_t attempt_count = 0;
    uint64_t initial_generation = 0;  // Of the catalog before the first attempt.
    bool is_repeated = true;  // Otherwise the cluster must complete a first attempt that it has stored.
    bool is_adopted = false;  // The tables have their new incarnations, and the histories are rolled back.
  };
  struct Step {
    ClientNode& client;
    Duration timeout;
    StatusCallback on_complete;
  };

  void start_creation(const std::vector<RecordedTable*>& tables, Step step);
  void start_read(Snapshot& snapshot, size_t max_row_count, Step step);
  void start_drop(const TableSpec& spec, Step step);
  void continue_restore(Step step);
  // Sends a put of invalid rows with the current incarnation during or after the restore, and may cancel it.
  // No read may ever return them.
  void schedule_stale_write(ClientNode& client);
  void start_restore(Step step);
  void check_row(Snapshot& snapshot, int64_t id);
  // Gives the tables their incarnations in `catalog`, and removes the operations that the restore undoes.
  void adopt_restore(const Catalog& catalog);

  SimulatedCluster& cluster_;
  Random& random_ = cluster_.world.events.get_random();
  TablePredicate has_open_calls_;
  std::deque<Snapshot> snapshots_;
  std::optional<Restore> restore_;
  uint32_t name_count_ = 0;
};

}  // namespace batchstore::simulation
