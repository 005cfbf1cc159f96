// Passes the frames and failures of a client's server connections to the groups that they concern.
#pragma once

#include "client/group_client.h"

namespace batchstore::client {

// A group may read hot copies from the servers of any group, so symbols are routed by their tag.
class ServerRouter final : public PeerLink::Observer {
 public:
  ServerRouter(const ClientContext& context, const GroupClients& groups)
      : context_(context), groups_(groups) {}

 private:
  bool on_peer_frame(PeerLink& peer, Bytes frame) override {
    const ServerId server = peer.get_index();
    if (get_message_type(frame) != MessageType::kSymbolReply) {
      return groups_[context_.config.servers[server].group]->handle_frame(server, frame);
    }
    SymbolReply reply;
    if (!decode_message(frame, reply)) return false;
    const size_t group = get_tag_batch(reply.tag) % kMaxGroupCount;
    return group < groups_.size() && groups_[group]->get_reader().handle_symbol(server, reply);
  }

  void on_peer_failure(PeerLink& peer) override {
    for (const auto& group : groups_) group->on_server_failure(peer);
  }

  const ClientContext& context_;
  const GroupClients& groups_;
};

}  // namespace batchstore::client
