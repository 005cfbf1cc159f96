// The links to one group's servers, created on first use.
#pragma once

#include "client/peer_link.h"
#include "protocol/group_view.h"

namespace batchstore::client {

// PeerLink::get_index() is the ServerId.
class ServerLinks {
 public:
  ServerLinks(ClientContext& context, const GroupView& view, PeerLink::Observer& observer)
      : context_(context), view_(view), observer_(observer), links_(context.config.servers.size()) {}

  PeerLink& get_server_link(ServerId server) {
    std::unique_ptr<PeerLink>& link = links_[server];
    if (!link) [[unlikely]] {
      link = std::make_unique<PeerLink>(context_, context_.config.servers[server], server, kMaxReconnectDelay,
                                        observer_);
    }
    return *link;
  }

  PeerLink& get_position_link(Position position) { return get_server_link(view_.members[position].server); }

 private:
  static constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(800);

  ClientContext& context_;
  const GroupView& view_;
  PeerLink::Observer& observer_;
  std::vector<std::unique_ptr<PeerLink>> links_;
};

}  // namespace batchstore::client
