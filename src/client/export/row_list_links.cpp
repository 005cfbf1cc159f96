#include "client/export/row_list_links.h"

namespace batchstore::client {

uint64_t RowListLinks::send_request(CallId call, Requester& requester, ServerId server,
                                    RowListRequest request) {
  requesters_[call] = &requester;
  std::unique_ptr<PeerLink>& link = links_[server];
  if (!link) {
    link = std::make_unique<PeerLink>(context_.links, context_.config.servers[server], server,
                                      static_cast<PeerLink::Observer&>(*this));
  }
  if (!link->open()) return 0;
  request.request_id = next_request_id_++;
  calls_[request.request_id] = call;
  link->send(request);
  return request.request_id;
}

void RowListLinks::remove_call(CallId call) {
  requesters_.erase(call);
  if (!requesters_.empty()) return;
  calls_.clear();
  links_.clear();
}

bool RowListLinks::on_peer_frame(PeerLink& peer, Bytes frame) {
  return dispatch_message<RowListReply>(frame, [&](const RowListReply& reply) {
    const auto request = calls_.extract(reply.request_id);
    const auto requester = request ? requesters_.find(request.mapped()) : requesters_.end();
    if (requester != requesters_.end()) requester->second->handle_reply(peer.get_index(), reply);
  });
}

void RowListLinks::on_peer_failure(PeerLink& peer) {
  for (const auto& [call, requester] : requesters_) requester->replace_server(peer.get_index());
}

}  // namespace batchstore::client
