// A server's outgoing connections to the other positions of its group.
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

  // Opens a few links to `readable` holders of this server's plain rows. Call periodically: a primary that
  // opens its links on demand spends longer on their handshakes than on the write.
  void open_next_links(const PositionSet& readable) {
    const Position own_position = context_.state.get_position();
    if (std::exchange(holders_position_, own_position) != own_position) holders_ = list_holders(own_position);
    for (size_t count = 0; count < std::min(kLinksOpenedPerCall, holders_.size()); ++count) {
      const Position holder = holders_[next_holder_index_++ % holders_.size()];
      if (readable.contains(holder)) get_connection(holder);
    }
  }

  size_t get_queued_bytes(Position position) const {
    const ConnectionId connection = links_[position].connection;
    return connection == 0 ? 0 : context_.environment.network.get_queued_bytes(connection);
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
  static constexpr size_t kLinksOpenedPerCall = 2;

  struct Link {
    ConnectionId connection = 0;
    ServerId server = 0;
    Epoch reachable_epoch = 0;
  };

  // Starts after `plain`, so that servers that start together connect to different peers.
  std::vector<Position> list_holders(Position plain) const {
    const Layout& layout = *context_.environment.layout;
    PositionSet holders;
    for (Pattern pattern = 0; pattern < layout.get_parameters().pattern_count; ++pattern) {
      for (const Slot slot : layout.get_symbol_slots(pattern, plain)) {
        if (layout.get_plain_position(pattern, slot) == plain) holders |= layout.get_holders(pattern, slot);
      }
    }
    holders.erase(plain);
    std::vector<Position> positions;
    for (const Position holder : holders) positions.push_back(holder);
    std::ranges::rotate(positions, std::ranges::upper_bound(positions, plain));
    return positions;
  }

  const ServerContext& context_;
  NetworkHandler& handler_;
  std::vector<Link> links_;
  absl::flat_hash_map<ConnectionId, Position> positions_;
  std::optional<Position> holders_position_;  // The argument of list_holders that gave holders_.
  std::vector<Position> holders_;
  size_t next_holder_index_ = 0;
};

}  // namespace batchstore
