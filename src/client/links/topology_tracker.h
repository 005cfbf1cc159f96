// A client's or a server's copy of the cluster's configuration, kept up to date from the coordinators'
// Topology messages.
#pragma once

#include "config/cluster_layout.h"
#include "io/runtime.h"
#include "protocol/topology.h"

namespace batchstore::client {

// Invariant: a pool keeps its layout and a group its pool, and nodes, groups and pools are only appended. A
// removed group stays removed.
class TopologyTracker {
 public:
  // With a null `layout`, only the coordinators' addresses in `config` are used until the first merge.
  // Otherwise it is the layout of one of the pools, and `config` must be valid.
  TopologyTracker(ClusterConfig config, std::shared_ptr<const Layout> layout, Callback on_change);

  // The reference stays valid. A merge invalidates references to nodes and pools.
  const ClusterConfig& get_config() const { return config_; }
  // These stay valid too. Empty until the first merge, if the constructor had no layout.
  const PoolLayouts& get_layouts() const { return layouts_; }
  const Layout& get_group_layout(GroupId group) const { return *layouts_[config_.get_pool_id(group)]; }

  // Returns the hash of the Topology from which the layout was learned, or 0. It applied to all groups.
  uint64_t get_first_hash() const { return first_hash_; }

  // Calls `on_change`. Fails, with no effect, if `topology` is inconsistent or contradicts an earlier one.
  absl::Status merge_topology(const Topology& topology);
  // Like merge_topology, but leaves the read budget and the limits, and does not call `on_change`.
  absl::Status merge_nodes(const Topology& topology);
  // Takes only the addresses of the known coordinators, from a server's reply. Calls `on_change` if one
  // differs.
  void merge_coordinator_addresses(const Topology& topology);
  // A removed group's nodes cannot announce their removal, so a group that seems down asks for the others'.
  void request_topologies() {
    if (on_request_) on_request_();
  }
  void set_request_handler(Callback on_request) { on_request_ = std::move(on_request); }
  void set_read_budget(uint32_t read_budget) { config_.read_budget = read_budget; }

 private:
  absl::Status check_same_cluster(const ClusterConfig& received) const;
  void merge_pools(const ClusterConfig& received);

  ClusterConfig config_;
  PoolLayouts layouts_;
  Callback on_change_;
  Callback on_request_;
  uint64_t first_hash_ = 0;
  uint32_t max_datagram_bytes_ = config_.limits.datagram_bytes;
};

}  // namespace batchstore::client
