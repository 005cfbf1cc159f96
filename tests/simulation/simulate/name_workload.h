// Publishes versions of two tables by renames, in random pools, and reads them through bindings that follow
// their names.
#pragma once

#include "client/api/table_binding.h"
#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

// A lookup must read one version of both tables, which is at least the one acknowledged at its start.
class NameWorkload {
 public:
  explicit NameWorkload(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Creates a table of the next version, or publishes that. The previous step has ended, or its client
  // crashed.
  void start_publisher_step(ClientNode& client, Duration timeout, StatusCallback on_complete);
  // Reads one table or both, or else refreshes their bindings. All lookups share those.
  void start_reader_step(ClientNode& client, Duration timeout, StatusCallback on_complete);
  static bool owns_table(const TableSpec& table) { return table.name.starts_with(kNamePrefix); }

 private:
  static constexpr const char* kNamePrefix = "feature";
  static constexpr size_t kNameCount = 2;
  struct Lookup;

  void refresh_bindings(const std::shared_ptr<Lookup>& lookup);
  void finish_lookup(const std::shared_ptr<Lookup>& lookup);

  SimulatedCluster& cluster_;
  Random& random_ = cluster_.world.events.get_random();
  RenameTables publication_{.replaces_existing = true};
  uint32_t next_version_ = 1;
  uint32_t acknowledged_version_ = 0;
  uint32_t staging_name_count_ = 0;
  std::map<uint64_t, uint32_t> versions_;      // By origin id.
  std::deque<client::TableBinding> bindings_;  // Empty until the first acknowledgement.
};

}  // namespace batchstore::simulation
