// Connections to nodes of one list of the cluster file, each opened by its first message.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "config/cluster_config.h"
#include "io/runtime.h"
#include "protocol/message.h"

namespace batchstore {

class OutgoingLinks final : private NetworkHandler {
 public:
  // Both receive an index into `nodes`. `on_frame` returns false to fail the connection.
  struct Handlers {
    absl::AnyInvocable<bool(uint32_t, Bytes)> on_frame;
    absl::AnyInvocable<void(uint32_t)> on_failure;
  };

  OutgoingLinks(Network& network, const std::vector<NodeConfig>& nodes, Handlers handlers,
                bool is_lazy = false)
      : network_(network), nodes_(nodes), handlers_(std::move(handlers)), is_lazy_(is_lazy) {}
  OutgoingLinks(const OutgoingLinks&) = delete;
  OutgoingLinks& operator=(const OutgoingLinks&) = delete;
  ~OutgoingLinks() override;

  ConnectionId open_link(uint32_t node);
  // Drops the message if the node has stopped reading.
  template <typename Message>
  void send(uint32_t node, const Message& message) {
    const ConnectionId connection = open_link(node);
    if (network_.get_queued_bytes(connection) <= kMaxQueuedBytes) send_message(network_, connection, message);
  }
  // Closes the links that have sent nothing since the last call, without calling on_failure.
  void close_idle_links();
  bool is_empty() const { return links_.empty(); }

 private:
  static constexpr size_t kMaxQueuedBytes = size_t{64} << 10U;

  struct Link {
    ConnectionId connection = 0;
    bool is_idle = false;
  };

  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

  Network& network_;
  const std::vector<NodeConfig>& nodes_;
  Handlers handlers_;
  bool is_lazy_;
  absl::btree_map<uint32_t, Link> links_;
  absl::flat_hash_map<ConnectionId, uint32_t> connected_nodes_;
};

}  // namespace batchstore
