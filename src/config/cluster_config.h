// The static description of a cluster: the content of cluster.toml.
#pragma once

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

#include "common/types.h"

namespace batchstore {

enum class NodeRole : uint8_t { kServer, kCoordinator, kGateway, kEtcd, kWitness };

constexpr bool has_group(NodeRole role) {
  return role == NodeRole::kServer || role == NodeRole::kCoordinator;
}
constexpr bool has_data_directory(NodeRole role) {
  return role == NodeRole::kServer || role == NodeRole::kEtcd;
}
constexpr bool confirms_terms(NodeRole role) {
  return role == NodeRole::kServer || role == NodeRole::kWitness;
}

struct NodeConfig {
  std::string name;
  std::string address;                   // "host:port".
  std::string metrics_address;           // "host:port", or empty for no Prometheus endpoint.
  GroupId group = 0;                     // Servers and coordinators only.
  std::filesystem::path data_directory;  // Servers and etcd members only.
  std::string rack;                      // Optional failure domain above the host.
  std::string zone;                      // Optional failure domain above the rack.
  std::string peer_address;              // etcd members only.
  std::string listen_address;            // "host:port" to bind, or empty to bind `address`.
  bool is_removed = false;  // Servers and coordinators. The entry stays, since its index identifies it.
  // Servers and witnesses only. The address revision that has replaced a process which may resume, or 0.
  uint32_t replacement_revision = 0;
  std::vector<std::string> unconfirmed_hosts;  // The hosts of those processes.
};

struct EtcdConfig {
  std::vector<std::string> endpoints;  // URLs.
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // The members that batchstore runs itself, and their TLS identity. Empty for an existing etcd.
  std::vector<NodeConfig> members;
  std::filesystem::path member_certificate_file;
  std::filesystem::path member_key_file;
};

struct Timing {
  Duration heartbeat_interval = std::chrono::milliseconds(50);
  // A member whose reply, sync or fetch is outstanding for this long loses its reads and its primaries.
  Duration lag_timeout = std::chrono::milliseconds(100);
  // After this long it is evicted, even if no write waits for it.
  Duration eviction_timeout = std::chrono::milliseconds(2000);
  // A leader stops serving this long after the last heartbeat that a majority has answered.
  Duration lease_duration = std::chrono::milliseconds(400);
  // Committed deltas stay unfolded at least this long, so that planned reads find their snapshot.
  Duration delta_retention = std::chrono::milliseconds(1000);
  // A server that is out this long is replaced by a spare of its group.
  Duration replacement_delay = std::chrono::seconds(60);
  // Target duration of one pass of the scrubber over a server's symbols.
  Duration scrub_period = std::chrono::hours(24 * 7);

  // A lagging member that writes wait for is evicted after this long.
  Duration get_blocking_timeout() const { return lag_timeout * 5 / 2; }
  // A Prepare is sent again, or a delta fetched, after this long.
  Duration get_retry_delay() const { return heartbeat_interval / 5; }
  // A request to a peer is abandoned, an epoch settled, or a member trusted again after this long.
  Duration get_settle_timeout() const { return 10 * lag_timeout; }
  // A standby replaces a leader that has been silent for this long.
  Duration get_takeover_timeout() const { return std::max(lease_duration * 3 / 8, 3 * heartbeat_interval); }
};

struct Limits {
  uint32_t token_burst = 0;                  // Lowers ReadBudget::token_burst, unless it is 0.
  uint32_t queued_reads = 4096;              // Per server, and per round of a quantum; see ReadBudget.
  uint64_t queued_write_bytes = 16 << 20;    // Per primary.
  uint64_t retained_delta_bytes = 32 << 20;  // Per server; writes pause above it.
  uint32_t deduplication_capacity = 65536;   // Request ids per server.
  uint32_t unstable_commits = 65536;         // Per group; writes pause above it.
  uint32_t remembered_changes = 65536;       // Cache invalidations per group.
  uint32_t skipped_holder_percent = 50;      // Of f: the most holders that a commit may skip.
  uint64_t checkpoint_log_bytes = 16 << 20;
  uint64_t symbol_cache_bytes = 32 << 20;  // Per server.
  uint64_t slot_map_bytes = 0;             // Per server; 0 chooses it by the layout.
  uint64_t hot_copy_bytes = 16 << 20;      // Per server; 0 turns hot copies off, for comparisons.
  uint32_t datagram_bytes = 65535;         // Of the replies that a server may owe a client over UDP.
  uint32_t open_symbol_files = 512;        // Not in the file: a server derives it from its descriptor limit.
  uint64_t min_staging_bytes = 256 << 10;  // Not in the file: with fewer retained bytes, folds are logged.
  // Not in the file: PREPAREs are forwarded from this many holders per row. Those of single-row calls also
  // need this many deltas per second and server, from which forwarders merge enough of them.
  uint32_t min_forwarded_holders = 64;
  uint32_t min_forwarded_delta_rate = 500;
};

using PoolId = uint32_t;  // Index into ClusterConfig::list_pools().

inline constexpr const char* kDefaultPoolName = "default";

// Groups with one code and read budget. A table is stored in one pool. ClusterConfig describes the fields.
struct PoolConfig {
  std::string pool_name = kDefaultPoolName;
  std::string code;
  uint32_t read_budget = 0;
  uint32_t layout_server_count = 0;
};

// Returns zero without a read budget.
inline Duration compute_round_duration(uint32_t read_budget) {
  return read_budget == 0 ? Duration{} : Duration(std::chrono::seconds(1)) / read_budget;
}

// pool_name, code, read_budget and layout_server_count are those of `own_pool`. That is the first pool,
// except in the copy that a server or a coordinator gets from narrow_config. Other code names the pool or the
// group.
struct ClusterConfig {
  std::string cluster_id;  // Random; also the key prefix in etcd.
  std::string code;
  uint32_t read_budget = 0;  // Symbols per second and server; 0 means no limit.
  // In file order, the first n servers of a group start at positions 0 to n - 1, and the rest as spares.
  std::vector<NodeConfig> servers;
  // The number of servers that the layout is built for. It stays fixed when spares are appended.
  uint32_t layout_server_count = 0;
  uint32_t group_count = 0;
  std::vector<NodeConfig> coordinators;
  std::vector<NodeConfig> gateways;  // Without any, clients ask the leaders.
  uint32_t address_revision = 0;     // Increases when nodes move or the read budget changes.
  EtcdConfig etcd;
  // Shared by all groups. A witness's identity is its index. Without any, the servers confirm each lookup.
  std::vector<NodeConfig> witnesses;
  std::filesystem::path node_secret_file;
  std::filesystem::path client_secret_file;
  std::string encryption = "remote";  // "always", "remote" (except over loopback) or "never".
  bool audit_log = false;
  Timing timing;
  Limits limits;
  std::string pool_name = kDefaultPoolName;
  PoolId own_pool = 0;                  // Not in the file.
  std::vector<PoolConfig> other_pools;  // In the order of their ids. Pools are only appended.
  std::vector<PoolId> group_pools;      // By group. The groups past its end are in the first pool.
  // The groups that the cluster was created with. With one pool, 0 stands for those of its layout.
  uint32_t initial_group_count = 0;
  std::vector<GroupId> removed_groups;  // Ascending. They keep their ids, and have only removed nodes.

  uint32_t count_pools() const { return other_pools.size() + 1; }
  PoolConfig get_pool(PoolId pool) const;
  std::vector<PoolConfig> list_pools() const;
  void set_pools(std::vector<PoolConfig> pools);
  PoolId get_pool_id(GroupId group) const { return group < group_pools.size() ? group_pools[group] : 0; }
  bool is_group_removed(GroupId group) const { return std::ranges::binary_search(removed_groups, group); }
  // Returns the groups of `pool` below `end_group` that have not been removed, in ascending order.
  std::vector<GroupId> list_groups(PoolId pool, GroupId end_group = kMaxGroupCount) const;

  uint32_t get_read_budget(PoolId pool) const {
    return pool == own_pool ? read_budget : other_pools[get_other_index(pool)].read_budget;
  }
  void set_read_budget(PoolId pool, uint32_t budget) {
    (pool == own_pool ? read_budget : other_pools[get_other_index(pool)].read_budget) = budget;
  }
  Duration get_round_duration() const { return compute_round_duration(read_budget); }
  Duration get_group_round_duration(GroupId group) const {
    return compute_round_duration(get_read_budget(get_pool_id(group)));
  }

 private:
  size_t get_other_index(PoolId pool) const { return pool < own_pool ? pool : pool - 1; }
};

}  // namespace batchstore
