// Blocking status and drain requests to many nodes at once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <variant>

#include "cluster/node.h"
#include "io/event_loop.h"
#include "io/key_store.h"
#include "protocol/catalog_messages.h"
#include "protocol/metadata_messages.h"
#include "protocol/status_messages.h"

namespace batchstore {

// std::monostate is the reply of an etcd member that served a linearizable read.
using NodeReply = absl::StatusOr<std::variant<std::monostate, ServerStatus, CoordinatorStatus, GatewayStatus,
                                              WitnessStatus, DrainReply, MetadataReply, CatalogReply>>;

// Returns whether the node runs, but has refused one more client.
bool is_at_client_limit(const NodeReply& reply);
// Returns whether the node's host has answered that nothing listens on the port.
bool is_connection_refused(const NodeReply& reply);

inline constexpr Duration kDefaultReplyTimeout = std::chrono::seconds(2);

// Keeps its connections open between calls. `config` must outlive it.
class AdminClient : private NetworkHandler {
 public:
  // Reads the secret of `role`. A call ends when no node has replied for `reply_timeout`, so a large or
  // loaded cluster gets more time and a stalled node costs one timeout.
  static absl::StatusOr<std::unique_ptr<AdminClient>> create(const ClusterConfig& config, Role role,
                                                             Duration reply_timeout = kDefaultReplyTimeout);
  static absl::StatusOr<std::unique_ptr<AdminClient>> create(const ClusterConfig& config,
                                                             NetworkIdentity identity,
                                                             Duration reply_timeout = kDefaultReplyTimeout);

  // Returns one reply per node, of the type that matches its role.
  std::vector<NodeReply> query_status(const std::vector<Node>& nodes);

  // Returns those of `nodes` at whose address any node of the cluster answers.
  std::vector<Node> select_answering_nodes(const std::vector<Node>& nodes);
  // Lets new rows use all groups of the configuration.
  absl::Status activate_groups(const Node& leader);

  // These require Role::kNode.
  std::vector<NodeReply> query_metadata(const std::vector<Node>& servers);
  absl::Status request_drain(const Node& leader, const DrainRequest& request);

  const ClusterConfig& get_config() const { return config_; }

 private:
  AdminClient(const ClusterConfig& config, Duration reply_timeout);

  template <typename Request>
  std::vector<NodeReply> exchange_messages(const std::vector<Node>& nodes, const Request& request);
  void repeat_refused_queries(const std::vector<Node>& nodes, std::vector<NodeReply>& replies);
  void finish_request(size_t index, NodeReply reply);
  void close_connection(ConnectionId connection);
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

  const ClusterConfig& config_;
  Duration reply_timeout_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Timer> timer_;
  absl::flat_hash_map<std::string, ConnectionId> connections_;  // By address.
  absl::flat_hash_map<ConnectionId, size_t> reply_indices_;     // Of the unanswered requests.
  std::vector<NodeReply> replies_;
  size_t pending_count_ = 0;
};

}  // namespace batchstore
