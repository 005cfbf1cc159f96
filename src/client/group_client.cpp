#include "client/group_client.h"

namespace batchstore::client {

GroupClient::GroupClient(ClientContext& context, GroupId group, ServerPool& servers, ReadSender& read_sender,
                         Callback on_view_change)
    : context_(context),
      leader_(context, group,
              [this, on_view_change = std::move(on_view_change)]() mutable {
                reader_.on_view_change();
                writer_.on_view_change();
                on_view_change();
                context_.calls.notify_group_change();
              }),
      servers_(servers),
      reader_(context, group, leader_, servers_, read_sender),
      writer_(context, leader_, servers_) {}

bool GroupClient::handle_frame(ServerId server, Bytes frame) {
  // Answers the writer's probe of a silent primary.
  if (get_message_type(frame) == MessageType::kServerStatus) {
    writer_.handle_probe_reply(server);
    return true;
  }
  return dispatch_message<WriteReply>(frame,
                                      [&](const WriteReply& reply) { writer_.handle_reply(server, reply); });
}

void GroupClient::on_server_failure(const PeerLink& server) {
  reader_.on_server_failure(server);
  writer_.on_server_failure(server.get_index());
}

}  // namespace batchstore::client
