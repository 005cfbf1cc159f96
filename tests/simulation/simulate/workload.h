// Closed-loop workers that read and write hot rows and hot stripes, one that creates, imports and drops
// tables, one that uses snapshots, one that migrates tables, one that removes a group, and some that use an
// optimizer state or a keyed table.
#pragma once

#include "simulation/simulate/group_removal.h"
#include "simulation/simulate/keyed_workload.h"
#include "simulation/simulate/name_workload.h"
#include "simulation/simulate/snapshot_workload.h"
#include "simulation/simulate/state_workload.h"

namespace batchstore::simulation {

struct WorkloadOptions {
  // Each call gets a random timeout in this range.
  Duration min_timeout{};
  Duration max_timeout{};
  bool must_reads_succeed = false;
  bool must_writes_finish = false;  // Before the deadline, and with no error that is due to a fault.
};

class Workload {
 public:
  Workload(SimulatedCluster& cluster, bool uses_optimizer_state, bool uses_keys);

  // Creates or imports a table on a cluster without faults. Returns false after a violation.
  bool add_initial_table(bool is_imported);

  void start_workers(const WorkloadOptions& options);
  // Waits for the calls in progress, and then checks that the catalog has exactly the tables that it must.
  bool stop_workers();
  // Writes once to hot rows of each table. Each write must succeed.
  bool check_writes_succeed();
  bool check_optimizer_state(ClientNode& client) { return !state_ || state_->check_rows(client); }
  bool check_keys(ClientNode& client) { return !keys_ || keys_->check_keys(client); }
  bool check_snapshots(ClientNode& client) { return snapshots_.check_snapshots(client); }
  bool check_snapshot_symbols(ClientNode& client) { return snapshots_.check_symbols(client); }

  // Null unless this seed removes a group.
  GroupRemoval* get_group_removal() { return removal_ ? &*removal_ : nullptr; }

  std::pair<GroupId, PositionSet> draw_hot_row_holders();
  // Abandons the client's calls, and empties its cache.
  void restart_client(ClientNode& client);
  void cancel_random_call();

 private:
  struct Worker {
    ClientNode* client = nullptr;
    bool manages_tables = false;
    double write_probability = 0;
    Duration max_think_time{};
    bool is_active = false;
    CallId call = 0;
    bool reads_hot_rows = false;  // Often enough that they get hot copies.
    bool reads_in_bulk = false;
    bool manages_snapshots = false;
    bool uses_optimizer_state = false;
    bool publishes_names = false;
    bool follows_names = false;
    bool migrates_tables = false;
    bool removes_group = false;
    bool uses_keys = false;
    std::vector<const RecordedTable*> tables;  // Of the read or write in progress.
  };
  struct Target {
    RecordedTable* table = nullptr;
    std::vector<int64_t> hot_rows;
    std::vector<int64_t> cold_rows;
  };

  void add_target(const TableSpec& spec);
  void schedule_call(Worker& worker);
  std::vector<int64_t> draw_ids(const Target& target, size_t count);
  std::vector<int64_t> draw_bulk_ids(const Target& target, uint32_t read_budget);
  std::vector<int64_t> draw_bulk_write_ids(const Target& target);
  // Returns the ids of each of the lookups that `worker` starts together.
  std::vector<std::vector<int64_t>> draw_lookups(const Worker& worker, const Target& target);
  void start_read(Worker& worker, Target& target, Duration timeout);
  void start_write(Worker& worker, Target& target, Duration timeout);
  void adopt_added_rows();
  void start_table_change(Worker& worker, Duration timeout);
  void start_migration(Worker& worker, const Target& target);
  bool is_dropped(const RecordedTable& table) const {
    return std::ranges::count(dropped_tables_, table.spec.get_origin_id()) != 0;
  }
  void start_new_table(ClientNode& client, bool is_imported, Duration timeout, StatusCallback on_complete);
  void start_import(ClientNode& client, const std::string& name, const TableOptions& options,
                    const std::string& pool_name, TableCallback on_complete);
  void add_target_once(const TableSpec& spec);
  void reconcile_catalog();

  SimulatedCluster& cluster_;
  Random& random_;
  WorkloadOptions options_;
  bool is_running_ = false;
  std::deque<Worker> workers_;
  std::deque<Target> targets_;
  SnapshotWorkload snapshots_{cluster_, [this](const RecordedTable& table) {
                                return std::ranges::any_of(workers_, [&](const Worker& worker) {
                                  return std::ranges::count(worker.tables, &table) != 0;
                                });
                              }};
  std::optional<StateWorkload> state_;
  std::optional<KeyedWorkload> keys_;
  std::optional<GroupRemoval> removal_;
  NameWorkload names_{cluster_};
  std::vector<uint64_t> dropped_tables_;  // By origin id.
  bool has_migrations_ = false;
  uint32_t table_name_count_ = 0;
};

}  // namespace batchstore::simulation
