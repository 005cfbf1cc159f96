// Gets the bytes of the commits that have skipped this holder from other holders.
#pragma once

#include <absl/container/btree_map.h>

#include "server/peer_links.h"
#include "server/repair/repair_queue.h"

namespace batchstore {

class DeltaFetcher {
 public:
  DeltaFetcher(const ServerContext& context, PeerLinks& links, RepairQueue& repairs);

  // Call after applying commits. The first request waits briefly, since the Prepare is usually on its way.
  void schedule_requests();
  void handle_reply(Position peer, const DeltaReply& reply);
  // Returns for how long the oldest missing delta has been requested, or 0 unless the server is following.
  Duration get_delay() const;
  // Call when a session begins.
  void clear_attempts() { fetches_.clear(); }

 private:
  struct Fetch {
    Duration start_time{};
    Duration retry_time{};
    PositionSet asked;  // In the current pass over the holders.
    uint32_t refusal_count = 0;
  };

  void send_requests();
  std::optional<Position> choose_peer(const DeltaId& id, Fetch& fetch, uint64_t seed) const;

  const ServerContext& context_;
  PeerLinks& links_;
  RepairQueue& repairs_;
  std::unique_ptr<Timer> timer_;
  absl::btree_map<DeltaId, Fetch> fetches_;
  PositionSet silent_peers_;  // They have not answered since the last request to them.
};

}  // namespace batchstore
