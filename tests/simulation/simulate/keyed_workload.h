// Reads, writes, deletes and expires a few keys of a keyed table, whose first index page overflows. Unless
// tables migrate, it also takes one snapshot, and restores it several times.
#pragma once

#include "history/key_history.h"
#include "history/row_codec.h"
#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

class KeyedWorkload {
 public:
  KeyedWorkload(SimulatedCluster& cluster, bool may_migrate) : cluster_(cluster), may_migrate_(may_migrate) {}

  // Requires a cluster without faults. Returns false after a violation.
  bool create_tables(ClientNode& client);
  static bool owns_table(const TableSpec& table) { return table.is_keyed(); }
  const TableSpec& get_table() const { return table_; }
  CallId start_call(ClientNode& client, Duration timeout, bool must_reads_succeed,
                    StatusCallback on_complete);
  // Requires a cluster without faults and calls. Checks the history of each key, and the stored rows.
  bool check_keys(ClientNode& client);

 private:
  using Kind = history::KeyOperation::Kind;

  struct Key {
    int64_t key = 0;
    history::RowCodec codec;
    std::vector<history::KeyOperation> operations;
    history::WriteNumber put_count = 0;  // Of rows and states.
    history::WriteNumber add_count = 0;
    size_t unread_write_count = 0;  // Since the last read. It bounds the checker's search.
  };
  struct KeyCall;

  std::vector<Key*> draw_keys();
  std::shared_ptr<KeyCall> record_call(Kind kind, const std::vector<Key*>& keys);
  CallId start_read(ClientNode& client, Kind kind, const std::vector<Key*>& keys, Duration timeout,
                    StatusCallback on_complete);
  CallId start_write(ClientNode& client, Kind kind, const std::vector<Key*>& keys, int64_t time,
                     Duration timeout, StatusCallback on_complete);
  void start_snapshot_step(ClientNode& client, Duration timeout, StatusCallback on_complete);
  void adopt_entries();
  // Returns the key of each entry whose row has none, by that row.
  std::map<uint64_t, uint64_t> check_stored_rows(ClientNode& client);
  void run_step(std::string_view name, absl::FunctionRef<void(StatusCallback)> start);
  Duration get_time() const { return cluster_.world.events.get_time(); }

  SimulatedCluster& cluster_;
  const bool may_migrate_;
  Random& random_ = cluster_.world.events.get_random();
  TableSpec table_;
  TableSpec state_;
  std::vector<Key> keys_;
  bool has_snapshot_ = false;
  uint32_t snapshot_step_count_ = 0;
};

}  // namespace batchstore::simulation
