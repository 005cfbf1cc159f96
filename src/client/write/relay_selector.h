// Chooses another server to pass on the writes for a primary that only this client cannot reach.
#pragma once

#include "client/links/leader_link.h"
#include "client/links/server_pool.h"

namespace batchstore::client {

// A link's own state does not suffice, because the replies to reads can arrive as datagrams while its stream,
// which carries the writes, is blocked.
class RelaySelector {
 public:
  RelaySelector(const LeaderLink& leader, ServerPool& servers) : leader_(leader), servers_(servers) {}

  // Call after each failure of the link to `server`.
  void record_failure(ServerId server, Duration now);
  // The stream to `server` has a probe in flight, or has failed with a write in flight.
  void expect_stream_reply(ServerId server, Duration now) { stream_wait_times_.try_emplace(server, now); }
  void record_stream_reply(ServerId server) { stream_wait_times_.erase(server); }
  bool is_stream_silent(ServerId server, Duration now) const;
  // Returns `primary`, or a relay, which depends on `retry_count`. Probes a primary that needs a relay.
  ServerId choose_server(ServerId primary, uint32_t retry_count, Duration now);

 private:
  struct Outage {
    Duration first_failure_time{};
    Duration last_failure_time{};
    ConnectionId probed_connection = 0;
  };

  const LeaderLink& leader_;
  ServerPool& servers_;
  absl::btree_map<ServerId, Outage> outages_;              // The last of each link.
  absl::btree_map<ServerId, Duration> stream_wait_times_;  // Since when a reply has been expected.
  // When no relay was last available either. The cause is then probably the client's own link, so a silence
  // up to this time does not count against a primary. Otherwise the first stream to recover would get all
  // writes.
  Duration shared_silence_time_ = Duration::min();
};

}  // namespace batchstore::client
