// Asks a group's servers for its coordinators' addresses, all of which may have changed while a client was
// idle.
#pragma once

#include <optional>

#include "client/client_context.h"

namespace batchstore::client {

class CoordinatorLocator final : private PeerLink::Observer {
 public:
  CoordinatorLocator(ClientContext& context, GroupId group) : context_(context), group_(group) {}

  // Call repeatedly while the group has no leader that answers. Asks one more server each second.
  void continue_search();
  void end_search();
  // Returns whether the server that was asked last has rejected the secret.
  bool is_denied() const { return link_ && absl::IsPermissionDenied(link_->get_last_error()); }

 private:
  bool on_peer_frame(PeerLink& peer, Bytes frame) override;
  void on_peer_failure(PeerLink& /*peer*/) override {}

  ClientContext& context_;
  GroupId group_;
  std::optional<PeerLink> link_;
  std::optional<Duration> next_request_time_;
  std::optional<uint64_t> server_cursor_;
};

}  // namespace batchstore::client
