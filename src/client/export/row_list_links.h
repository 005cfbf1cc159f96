// The connections that concurrent row lists share. They are apart from those of lookups and writes, which a
// large reply would delay.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "client/client_context.h"
#include "protocol/row_list_messages.h"

namespace batchstore::client {

class RowListLinks final : private PeerLink::Observer {
 public:
  class Requester {
   public:
    virtual ~Requester() = default;
    virtual void handle_reply(ServerId server, const RowListReply& reply) = 0;
    // No request that was sent to `server` will be answered.
    virtual void replace_server(ServerId server) = 0;
  };

  explicit RowListLinks(ClientContext& context) : context_(context) {}

  // Returns the id that it gave to `request`, or 0 if it cannot send it now.
  uint64_t send_request(CallId call, Requester& requester, ServerId server, RowListRequest request);
  // Closes the connections after the last call. Not allowed inside a Requester's method.
  void remove_call(CallId call);
  // Requires a request to `server`.
  PeerLink& get_link(ServerId server) { return *links_.at(server); }

 private:
  bool on_peer_frame(PeerLink& peer, Bytes frame) override;
  void on_peer_failure(PeerLink& peer) override;

  ClientContext& context_;
  absl::btree_map<ServerId, std::unique_ptr<PeerLink>> links_;
  absl::btree_map<CallId, Requester*> requesters_;
  absl::flat_hash_map<uint64_t, CallId> calls_;  // By the ids of the unanswered requests.
  uint64_t next_request_id_ = 1;
};

}  // namespace batchstore::client
