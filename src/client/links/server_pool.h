// A client's links to the servers of all groups, created on first use.
#pragma once

#include "client/links/peer_link.h"

namespace batchstore::client {

// PeerLink::get_index() is the ServerId.
class ServerPool {
 public:
  ServerPool(ClientContext& context, PeerLink::Observer& observer) : context_(context), observer_(observer) {}

  void on_topology_change() {
    links_.resize(context_.config.servers.size());
    for (ServerId server = 0; server < links_.size(); ++server) {
      if (links_[server]) links_[server]->set_address(context_.config.servers[server].address);
    }
  }

  bool contains(ServerId server) const { return server < links_.size(); }

  PeerLink& get_server_link(ServerId server) {
    std::unique_ptr<PeerLink>& link = links_[server];
    if (!link) [[unlikely]] {
      link = std::make_unique<PeerLink>(context_, context_.config.servers[server], server, kMaxReconnectDelay,
                                        observer_, /*is_lazy=*/true);
    }
    return *link;
  }

 private:
  static constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(800);

  ClientContext& context_;
  PeerLink::Observer& observer_;
  std::vector<std::unique_ptr<PeerLink>> links_;
};

}  // namespace batchstore::client
