// A client's links to the servers of all groups. They open no stream for a read.
#pragma once

#include "client/client_context.h"
#include "protocol/link_pool.h"

namespace batchstore::client {

class ServerPool final : public LinkPool {
 public:
  ServerPool(const ClientContext& context, Handlers handlers)
      : LinkPool(context.links, context.config.servers, std::move(handlers), PeerLink::Kind::kLazy) {}

  PeerLink& get_server_link(ServerId server) { return get_link(server); }
};

}  // namespace batchstore::client
