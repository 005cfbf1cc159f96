// Chooses another server to pass on the writes for a primary that only this client cannot reach.
#pragma once

#include "client/links/leader_link.h"
#include "client/links/server_pool.h"

namespace batchstore::client {

class RelaySelector {
 public:
  RelaySelector(const LeaderLink& leader, ServerPool& servers) : leader_(leader), servers_(servers) {}

  // Call after each failure of the link to `server`.
  void record_failure(ServerId server, Duration now);
  // Returns `primary`, or a relay, which depends on `retry_count`. Probes a primary that needs a relay.
  ServerId choose_server(ServerId primary, uint32_t retry_count);

 private:
  struct Outage {
    Duration first_failure_time{};
    Duration last_failure_time{};
    bool is_probed = false;  // Since the last failure.
  };

  const LeaderLink& leader_;
  ServerPool& servers_;
  absl::btree_map<ServerId, Outage> outages_;  // The last of each link.
};

}  // namespace batchstore::client
