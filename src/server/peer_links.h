// A server's outgoing connections to the other positions of its group, opened on demand.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/server_context.h"

namespace batchstore {

class PeerLinks {
 public:
  PeerLinks(const ServerContext& context, NetworkHandler& handler)
      : context_(context),
        handler_(handler),
        links_(context.environment.layout->get_parameters().position_count) {}

  ConnectionId get_connection(Position position) {
    Link& link = links_[position];
    if (link.connection == 0) {
      link.server = context_.state.get_view().members[position].server;
      link.connection = context_.environment.network.connect(
          context_.environment.config.servers[link.server].address, handler_);
      positions_[link.connection] = position;
    }
    return link.connection;
  }

  std::optional<Position> find_position(ConnectionId connection) const {
    const auto entry = positions_.find(connection);
    return entry == positions_.end() ? std::nullopt : std::optional(entry->second);
  }

  void close_link(Position position) {
    const ConnectionId connection = std::exchange(links_[position].connection, 0);
    context_.environment.network.close(connection);
    positions_.erase(connection);
  }

  // Call after adopting a view. A connection to a peer that has been out may be silently dead.
  void close_outdated_links() {
    const GroupView& view = context_.state.get_view();
    for (size_t position = 0; position < links_.size(); ++position) {
      const Member& member = view.members[position];
      Link& link = links_[position];
      const bool has_returned =
          std::exchange(link.reachable_epoch, member.reachable_epoch) != member.reachable_epoch;
      if (link.connection != 0 && (has_returned || !member.is_active() || member.server != link.server)) {
        close_link(static_cast<Position>(position));
      }
    }
  }

 private:
  struct Link {
    ConnectionId connection = 0;
    ServerId server = 0;
    Epoch reachable_epoch = 0;
  };

  const ServerContext& context_;
  NetworkHandler& handler_;
  std::vector<Link> links_;
  absl::flat_hash_map<ConnectionId, Position> positions_;
};

}  // namespace batchstore
