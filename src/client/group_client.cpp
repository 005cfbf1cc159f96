#include "client/group_client.h"

#include "protocol/status_messages.h"

namespace batchstore::client {

GroupClient::GroupClient(ClientContext& context, GroupId group, ServerPool& servers, ReadSender& read_sender,
                         Callback on_view_change)
    : context_(context),
      group_(group),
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

void GroupClient::probe_servers() {
  const std::vector<Member>& members = leader_.get_view().members;
  for (ServerId server = 0; servers_.contains(server); ++server) {
    if (context_.config.servers[server].group != group_) continue;
    const auto member = std::ranges::find(members, server, &Member::server);
    const bool is_spare = member == members.end();
    PeerLink& link = servers_.get_server_link(server);
    if ((!is_spare && member->state != MemberState::kInSync) || !link.open()) continue;
    // The view does not say whether a spare is running, so no call waits for one.
    if (is_spare || probed_servers_.insert(server).second) link.send(StatusRequest{});
  }
}

void GroupClient::finish_probe(ServerId server) {
  if (probed_servers_.erase(server) != 0 && probed_servers_.empty()) context_.calls.notify_group_change();
}

bool GroupClient::handle_frame(ServerId server, Bytes frame) {
  if (get_message_type(frame) == MessageType::kServerStatus) {
    finish_probe(server);
    return true;
  }
  return dispatch_message<WriteReply>(
             frame, [&](const WriteReply& reply) { writer_.handle_reply(server, reply); }) ||
         dispatch_message<RetryNotification>(
             frame, [&](const RetryNotification& message) { writer_.handle_retry_notification(message); });
}

void GroupClient::on_server_failure(const PeerLink& server) {
  reader_.on_server_failure(server);
  writer_.on_server_failure(server.get_index());
  finish_probe(server.get_index());
}

}  // namespace batchstore::client
