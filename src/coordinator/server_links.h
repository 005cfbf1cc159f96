// A coordinator's connections to the servers of its group, spares included, and when each last answered.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "coordinator/coordinator.h"
#include "protocol/leader_messages.h"

namespace batchstore {

struct ServerLink {
  ConnectionId connection = 0;
  bool has_replied = false;  // On this connection.
  // When the oldest unanswered message was sent, or the last working connection ended.
  std::optional<Duration> silent_since;
  Duration connect_time{};
  LeaderProbeReply probe_reply;
  Duration probe_reply_time{};

  Duration get_silence(Duration now) const { return silent_since ? now - *silent_since : Duration{}; }
};

class ServerLinks {
 public:
  ServerLinks(const CoordinatorEnvironment& environment, NetworkHandler& handler);

  // In the order of the cluster file.
  const std::vector<ServerId>& get_servers() const { return servers_; }
  bool contains(ServerId server) const { return links_.contains(server); }
  const ServerLink& get_link(ServerId server) const { return links_.at(server); }
  std::optional<ServerId> find_server(ConnectionId connection) const;

  // Reconnects if it is time to. Returns false if a message should not be sent now.
  bool prepare_link(ServerId server);

  // Sends a message that the server answers.
  template <typename Message>
  void send_request(ServerId server, const Message& message) {
    ServerLink& link = links_.at(server);
    if (!link.silent_since) link.silent_since = environment_.runtime.get_time();
    send_message(environment_.network, link.connection, message);
  }

  void record_reply(ServerId server);
  void record_probe_reply(ServerId server, const LeaderProbeReply& reply);
  void close_link(ServerId server);
  // This process did not run for `pause`, which says nothing about the servers.
  void discount_pause(Duration pause);

 private:
  const CoordinatorEnvironment& environment_;
  NetworkHandler& handler_;
  std::vector<ServerId> servers_;
  absl::btree_map<ServerId, ServerLink> links_;
  absl::flat_hash_map<ConnectionId, ServerId> connections_;
};

}  // namespace batchstore
