// Gets a new client's first Topology, starting from the coordinators in its file.
#pragma once

#include "client/links/coordinator_link.h"
#include "protocol/topology.h"

namespace batchstore::client {

// Only a leader's topology is adopted, because only a leader's file has been accepted by the servers. A
// standby's leads to further coordinators. Any leader will do, so the search begins with two coordinators at
// a random index. It takes in one more after each failure or standby, and twice as many after a timeout.
class ClusterFinder final : private PeerLink::Observer {
 public:
  explicit ClusterFinder(ClientContext& context);

  // Searches while the layout is unknown and a call is in progress.
  void start_search();
  Status describe_search() const { return describe_missing_leader("the cluster", candidates_); }

 private:
  void add_candidate(const NodeConfig& node);
  CoordinatorLink& get_candidate(size_t rank) {
    return candidates_[(first_index_ + rank) % candidates_.size()];
  }
  void widen_search();
  void probe_candidates();
  bool on_peer_frame(PeerLink& peer, Bytes frame) override;
  void on_peer_failure(PeerLink& peer) override;

  ClientContext& context_;
  std::deque<CoordinatorLink> candidates_;
  std::deque<Topology> topologies_;  // By candidate.
  size_t first_index_ = 0;
  size_t search_width_ = 2;
  std::optional<Duration> widening_time_;
  uint32_t probe_count_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore::client
