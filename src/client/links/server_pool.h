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
                                        observer_);
    }
    return *link;
  }

  // Sends the read that `link` holds at the end of this turn of the event loop.
  void schedule_flush(PeerLink& link) {
    if (holding_links_.empty()) flush_timer_->set_deadline(Duration{});
    holding_links_.push_back(&link);
  }

 private:
  static constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(800);

  void flush_held_reads() {
    for (PeerLink* link : holding_links_) link->flush_held_read();
    holding_links_.clear();
  }

  ClientContext& context_;
  PeerLink::Observer& observer_;
  std::vector<std::unique_ptr<PeerLink>> links_;
  std::vector<PeerLink*> holding_links_;
  std::unique_ptr<Timer> flush_timer_ = context_.runtime.create_timer([this] { flush_held_reads(); });
};

}  // namespace batchstore::client
