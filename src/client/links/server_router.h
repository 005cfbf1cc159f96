// Passes the frames and failures of a client's server connections to the groups that they concern.
#pragma once

#include "client/group_client.h"

namespace batchstore::client {

// A group may read hot copies from the servers of any group, so symbols are routed by their tag.
class ServerRouter {
 public:
  ServerRouter(const ClientContext& context, const GroupClients& groups)
      : context_(context), groups_(groups) {}

  ServerPool& get_servers() { return servers_; }

 private:
  bool route_frame(ServerId server, Bytes frame) {
    if (get_message_type(frame) != MessageType::kSymbolReply) {
      return groups_[context_.config.servers[server].group]->handle_frame(server, frame);
    }
    SymbolReply reply;
    if (!decode_message(frame, reply)) return false;
    const size_t group = get_tag_batch(reply.tag) % kMaxGroupCount;
    return group < groups_.size() && groups_[group]->get_reader().handle_symbol(server, reply);
  }

  void route_failure(ServerId server) {
    for (const auto& group : groups_) group->on_server_failure(servers_.get_link(server));
  }

  const ClientContext& context_;
  const GroupClients& groups_;
  ServerPool servers_{context_,
                      {[this](ServerId server, Bytes frame) { return route_frame(server, frame); },
                       [this](ServerId server) { route_failure(server); }}};
};

}  // namespace batchstore::client
