// The links to one list of nodes of the cluster file, each created on first use.
#pragma once

#include <vector>

#include "protocol/peer_link.h"

namespace batchstore {

// A node is named by its index in the list, which may grow and whose addresses may change.
class LinkPool : private PeerLink::Observer {
 public:
  // As PeerLink::Observer.
  struct Handlers {
    absl::AnyInvocable<bool(uint32_t node, Bytes frame)> on_frame;
    absl::AnyInvocable<void(uint32_t node)> on_failure;
  };

  LinkPool(LinkContext context, const std::vector<NodeConfig>& nodes, Handlers handlers,
           PeerLink::Kind kind = PeerLink::Kind::kStream)
      : context_(std::move(context)), nodes_(nodes), handlers_(std::move(handlers)), kind_(kind) {}

  bool contains(uint32_t node) const { return node < nodes_.size(); }
  PeerLink& get_link(uint32_t node);
  // Returns 0 while the link is closed.
  ConnectionId find_connection(uint32_t node) const {
    return node < links_.size() && links_[node] ? links_[node]->get_connection() : 0;
  }
  // During the backoff after a failure, returns 0, on which frames are discarded, and on_failure follows.
  ConnectionId open_connection(uint32_t node);
  // Closes the link and ends its backoff, without calling on_failure. Not for use inside its own handlers.
  void reset_link(uint32_t node);

  // Drops the message if the node has stopped reading.
  template <typename Message>
  void send(uint32_t node, const Message& message) {
    const ConnectionId connection = open_connection(node);
    if (!is_backlogged(context_.network, connection)) send_message(context_.network, connection, message);
  }

 private:
  bool on_peer_frame(PeerLink& peer, Bytes frame) override {
    return handlers_.on_frame(peer.get_index(), frame);
  }
  void on_peer_failure(PeerLink& peer) override { handlers_.on_failure(peer.get_index()); }
  void report_refused_nodes();

  LinkContext context_;
  const std::vector<NodeConfig>& nodes_;
  Handlers handlers_;
  PeerLink::Kind kind_;
  std::vector<std::unique_ptr<PeerLink>> links_;
  std::vector<uint32_t> refused_nodes_;
  std::unique_ptr<Timer> refusal_timer_ = context_.runtime.create_timer([this] { report_refused_nodes(); });
};

}  // namespace batchstore
