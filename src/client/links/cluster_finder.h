// Gets a new client's first Topology, starting from the coordinators in its file.
#pragma once

#include <deque>

#include "client/client_context.h"
#include "protocol/peer_link.h"

namespace batchstore::client {

// Only a leader's topology is adopted, because only a leader's file has been accepted by the servers. A
// standby's leads to further coordinators.
class ClusterFinder final : private PeerLink::Observer {
 public:
  explicit ClusterFinder(ClientContext& context);

  // Searches while the layout is unknown and a call is in progress.
  void start_search() { timer_->set_deadline(Duration{}); }
  Status describe_search() const;

 private:
  struct Candidate {
    Candidate(ClientContext& context, const NodeConfig& node, uint32_t index, Observer& observer);

    PeerLink peer;
    bool is_probed = false;
    Topology topology;
  };

  void add_candidate(const NodeConfig& node);
  void probe_candidates();
  bool on_peer_frame(PeerLink& peer, Bytes frame) override;
  void on_peer_failure(PeerLink& peer) override;

  ClientContext& context_;
  std::deque<Candidate> candidates_;
  uint32_t probe_count_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore::client
