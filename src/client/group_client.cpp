#include "client/group_client.h"

#include "protocol/status_messages.h"

namespace batchstore::client {

GroupClient::GroupClient(ClientContext& context, GroupId group)
    : context_(context),
      leader_(context, group,
              [this] {
                reader_.schedule_admission();
                writer_.on_view_change();
                context_.calls.notify_group_change();
              }),
      servers_(context, leader_.get_view(), *this),
      reader_(context, group, leader_, servers_),
      writer_(context, leader_, servers_) {}

void GroupClient::probe_servers() {
  for (const Member& member : leader_.get_view().members) {
    PeerLink& link = servers_.get_server_link(member.server);
    if (member.state != MemberState::kInSync || !link.open()) continue;
    if (probed_servers_.insert(member.server).second) link.send(StatusRequest{});
  }
}

void GroupClient::finish_probe(ServerId server) {
  if (probed_servers_.erase(server) != 0 && probed_servers_.empty()) context_.calls.notify_group_change();
}

bool GroupClient::on_peer_frame(PeerLink& peer, Bytes frame) {
  if (get_message_type(frame) == MessageType::kSymbolReply) {
    SymbolReply reply;
    return decode_message(frame, reply) && reader_.handle_symbol(peer.get_index(), reply);
  }
  if (get_message_type(frame) == MessageType::kServerStatus) {
    finish_probe(peer.get_index());
    return true;
  }
  return dispatch_message<WriteReply>(
             frame, [&](const WriteReply& reply) { writer_.handle_reply(peer.get_index(), reply); }) ||
         dispatch_message<WriteInvitation>(
             frame, [&](const WriteInvitation& invitation) { writer_.handle_invitation(invitation); });
}

void GroupClient::on_peer_failure(PeerLink& peer) {
  reader_.on_server_failure(peer);
  writer_.on_server_failure(peer.get_index());
  finish_probe(peer.get_index());
}

}  // namespace batchstore::client
