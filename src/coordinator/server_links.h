// A coordinator's connections to the servers of its group, spares included, and when each last answered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "coordinator/coordinator_environment.h"
#include "protocol/leader_messages.h"
#include "protocol/topology.h"

namespace batchstore {

struct ServerLink {
  ConnectionId connection = 0;
  bool has_replied = false;  // On this connection.
  // The unanswered requests: each one's send_time, and that time plus this process's pauses since. The end of
  // the last working connection counts as one.
  std::deque<std::pair<Duration, Duration>> requests;
  Duration connect_time{};
  LeaderProbeReply probe_reply;
  Duration probe_reply_time{};
  Lineage lineage;  // The last one that a reply on this connection had.
  // The last reply came from another history than this coordinator's term, and was ignored.
  bool has_diverged = false;

  Duration get_silence(Duration now) const {
    return requests.empty() ? Duration{} : now - requests.front().second;
  }
};

class ServerLinks {
 public:
  ServerLinks(const CoordinatorEnvironment& environment, NetworkHandler& handler);

  // In the order of the cluster file.
  const std::vector<ServerId>& get_servers() const { return servers_; }
  bool contains(ServerId server) const { return links_.contains(server); }
  const ServerLink& get_link(ServerId server) const { return links_.at(server); }
  std::optional<ServerId> find_server(ConnectionId connection) const;

  // The first frame of each connection.
  const TopologyFrame& get_topology() const { return topology_; }
  // Call after a change of the configuration. Closes all connections.
  void update_topology();

  // Reconnects if it is time to. Returns false if a message should not be sent now. A connection that is
  // silent for less than `min_timeout` is kept.
  bool prepare_link(ServerId server, Duration min_timeout = {});

  void send_probe(ServerId server, const LeaderProbe& probe);
  // Clears `heartbeat.is_datagram` if it must use the stream.
  void send_heartbeat(ServerId server, Heartbeat& heartbeat);

  // The server has answered the requests up to the one with send_time `request_time`.
  void record_reply(ServerId server, Duration request_time);
  void record_probe_reply(ServerId server, const LeaderProbeReply& reply);
  // From now on, the servers that have diverged from `lineage` count as silent. A standby's is empty.
  void set_lineage(Lineage lineage);
  void close_link(ServerId server);
  // This process did not run for `pause`, which says nothing about the servers.
  void discount_pause(Duration pause);

 private:
  ConnectionId record_request(ServerId server, Duration send_time);

  const CoordinatorEnvironment& environment_;
  NetworkHandler& handler_;
  TopologyFrame topology_{
      make_topology(environment_.config, environment_.config.coordinators[environment_.index].group)};
  Lineage lineage_;
  std::vector<ServerId> servers_;
  absl::flat_hash_map<ServerId, ServerLink> links_;
  absl::flat_hash_map<ConnectionId, ServerId> connections_;
};

}  // namespace batchstore
