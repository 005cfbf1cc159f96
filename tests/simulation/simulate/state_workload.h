// Reads the Adam state of a separate table, and puts random subsets of the parts m, v and t of its rows.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

class StateWorkload {
 public:
  StateWorkload(SimulatedCluster& cluster, bool may_migrate) : cluster_(cluster), may_migrate_(may_migrate) {}

  // Requires a cluster without faults. Returns false after a violation.
  bool create_tables(ClientNode& client);
  bool owns_table(const TableSpec& table) const {
    return table.get_origin_id() == parent_.get_origin_id() ||
           table.get_origin_id() == state_.get_origin_id();
  }
  const TableSpec& get_table() const { return parent_; }
  // Starts a read or a put of one row.
  CallId start_call(ClientNode& client, Duration timeout, StatusCallback on_complete);
  // Requires a cluster without faults and calls. Reads each row, and checks all reads so far.
  bool check_rows(ClientNode& client);

 private:
  // Each element of a written part has the write's number, which is its index in Row::writes plus 1.
  struct Write {
    uint8_t kept_parts = 0;
    Version version = 0;  // 0 unless it was acknowledged.
    bool is_rejected = false;
  };
  struct Read {
    Version min_version = 0;  // Row::newest_version at its start.
    uint64_t version = 0;
    std::vector<float> elements;
  };
  struct Row {
    int64_t id = 0;
    Version newest_version = 0;  // That any call has returned.
    std::vector<Write> writes;
    std::vector<Read> reads;
  };

  CallId start_read(ClientNode& client, Row& row, Duration timeout, StatusCallback on_complete);
  CallId start_put(ClientNode& client, Row& row, Duration timeout, StatusCallback on_complete);
  bool keeps_element(const Write& write, size_t index) const;
  bool is_valid_element(const Row& row, const Read& read, size_t index) const;

  SimulatedCluster& cluster_;
  const bool may_migrate_;
  Random& random_ = cluster_.world.events.get_random();
  TableSpec parent_;
  TableSpec state_;
  std::array<Row, 3> rows_;
};

}  // namespace batchstore::simulation
