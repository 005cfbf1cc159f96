// A server's outgoing connections to the other positions of its group.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/link_pool.h"
#include "server/server_context.h"

namespace batchstore {

// Names the links of a LinkPool by their positions in the view.
class PeerLinks {
 public:
  // `handlers` receive positions.
  PeerLinks(const ServerContext& context, LinkPool::Handlers handlers)
      : context_(context), handlers_(std::move(handlers)) {}

  // As LinkPool::open_connection.
  ConnectionId get_connection(Position position) {
    const ServerId server = get_server(position);
    const ConnectionId connection = pool_.find_connection(server);
    if (connection != 0) return connection;
    peers_[server] = {position, context_.state.get_view().members[position].reachable_epoch};
    return pool_.open_connection(server);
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
    return context_.environment.network.get_queued_bytes(pool_.find_connection(get_server(position)));
  }

  // Call after adopting a view. A connection to a peer that has been out may be silently dead.
  void close_outdated_links() {
    absl::erase_if(peers_, [&](const auto& entry) {
      const auto& [server, peer] = entry;
      const Member& member = context_.state.get_view().members[peer.position];
      const bool is_outdated =
          member.server != server || member.reachable_epoch != peer.reachable_epoch || !member.is_active();
      if (is_outdated) pool_.reset_link(server);
      return is_outdated;
    });
  }

 private:
  static constexpr size_t kLinksOpenedPerCall = 2;

  struct Peer {
    Position position = 0;
    Epoch reachable_epoch = 0;
  };

  ServerId get_server(Position position) const { return context_.state.get_view().members[position].server; }

  // If a commit may skip no holder, every PREPARE uses the stream, so open_next_links must open that.
  PeerLink::Kind choose_link_kind() const {
    const ServerEnvironment& environment = context_.environment;
    const uint32_t max_skip_limit = compute_max_skip_limit(environment.layout->get_parameters(),
                                                           environment.config.limits.skipped_holder_percent);
    return max_skip_limit == 0 ? PeerLink::Kind::kStream : PeerLink::Kind::kLazy;
  }

  void handle_failure(ServerId server) {
    if (const auto peer = peers_.find(server); peer != peers_.end())
      handlers_.on_failure(peer->second.position);
  }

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
  LinkPool::Handlers handlers_;
  absl::btree_map<ServerId, Peer> peers_;
  LinkPool pool_{
      {context_.environment.runtime, context_.environment.network},
      context_.environment.config.servers,
      {[this](ServerId server, Bytes frame) { return handlers_.on_frame(peers_.at(server).position, frame); },
       [this](ServerId server) { handle_failure(server); }},
      choose_link_kind()};
  std::optional<Position> holders_position_;  // The argument of list_holders that gave holders_.
  std::vector<Position> holders_;
  size_t next_holder_index_ = 0;
};

}  // namespace batchstore
