#include "cluster/status/admin_client.h"

#include <absl/strings/match.h>

#include "common/errors.h"
#include "etcd/etcd_store.h"
#include "io/tcp_network.h"

namespace batchstore {
namespace {

template <typename Message>
bool decode_reply(Bytes frame, NodeReply& reply) {
  return dispatch_message<Message>(frame, [&](Message& message) { reply = std::move(message); });
}

bool matches_role(const NodeReply& reply, NodeRole role) {
  if (role == NodeRole::kServer) return std::holds_alternative<ServerStatus>(*reply);
  if (role == NodeRole::kGateway) return std::holds_alternative<GatewayStatus>(*reply);
  if (role == NodeRole::kWitness) return std::holds_alternative<WitnessStatus>(*reply);
  return role == NodeRole::kEtcd || std::holds_alternative<CoordinatorStatus>(*reply);
}

}  // namespace

// The code is also that of this process's own lack of descriptors.
bool is_at_client_limit(const NodeReply& reply) {
  return absl::IsResourceExhausted(reply.status()) &&
         absl::StrContains(reply.status().message(), "client connections");
}

bool is_connection_refused(const NodeReply& reply) {
  return absl::StrContains(reply.status().message(), std::generic_category().message(ECONNREFUSED));
}

AdminClient::AdminClient(const ClusterConfig& config, Duration reply_timeout)
    : config_(config), reply_timeout_(reply_timeout) {}

absl::StatusOr<std::unique_ptr<AdminClient>> AdminClient::create(const ClusterConfig& config, Role role,
                                                                 Duration reply_timeout) {
  BATCHSTORE_ASSIGN_OR_RETURN(
      NetworkIdentity identity,
      role == Role::kNode ? NetworkIdentity::load_node(config.cluster_id, config.node_secret_file)
                          : NetworkIdentity::load_client(config.cluster_id, config.client_secret_file));
  return create(config, std::move(identity), reply_timeout);
}

absl::StatusOr<std::unique_ptr<AdminClient>> AdminClient::create(const ClusterConfig& config,
                                                                 NetworkIdentity identity,
                                                                 Duration reply_timeout) {
  raise_open_file_limit();
  BATCHSTORE_ASSIGN_OR_RETURN(const Encryption encryption, parse_encryption(config.encryption));
  std::unique_ptr<AdminClient> client(new AdminClient(config, reply_timeout));
  BATCHSTORE_ASSIGN_OR_RETURN(client->loop_, EventLoop::create());
  client->network_ = create_tcp_network(*client->loop_, std::move(identity), {.encryption = encryption});
  client->timer_ = client->loop_->create_timer([loop = client->loop_.get()] { loop->stop(); });
  return client;
}

std::vector<NodeReply> AdminClient::query_status(const std::vector<Node>& nodes) {
  std::vector<NodeReply> replies = exchange_messages(nodes, StatusRequest{});
  repeat_refused_queries(nodes, replies);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (replies[index].ok() && !matches_role(replies[index], nodes[index].role)) {
      replies[index] = absl::UnavailableError("a node of another role listens on its address");
    }
  }
  return replies;
}

std::vector<Node> AdminClient::select_answering_nodes(const std::vector<Node>& nodes) {
  const std::vector<NodeReply> replies = exchange_messages(nodes, StatusRequest{});
  std::vector<Node> answering_nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (replies[index].ok() || absl::IsPermissionDenied(replies[index].status()))
      answering_nodes.push_back(nodes[index]);
  }
  return answering_nodes;
}

// A node's limit on client connections does not apply to the holder of the node secret.
void AdminClient::repeat_refused_queries(const std::vector<Node>& nodes, std::vector<NodeReply>& replies) {
  std::vector<Node> full_nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (is_at_client_limit(replies[index])) full_nodes.push_back(nodes[index]);
  }
  if (full_nodes.empty()) return;
  const auto client = create(config_, Role::kNode, reply_timeout_);
  if (!client.ok()) return;
  std::vector<NodeReply> node_replies = (*client)->exchange_messages(full_nodes, StatusRequest{});
  auto node_reply = node_replies.begin();
  for (NodeReply& reply : replies) {
    if (is_at_client_limit(reply)) reply = std::move(*node_reply++);
  }
}

absl::Status AdminClient::activate_groups(const Node& leader) {
  const CatalogRequest request{.command = AddGroups{config_.group_count},
                               .change_id = loop_->generate_random()};
  const NodeReply reply = exchange_messages({leader}, request).front();
  const auto* catalog_reply = reply.ok() ? std::get_if<CatalogReply>(&*reply) : nullptr;
  if (catalog_reply != nullptr && catalog_reply->code == ReplyCode::kOk) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("{} cannot activate the new groups: {}", leader.get_name(),
                  catalog_reply != nullptr ? catalog_reply->cause : std::string(reply.status().message())));
}

std::vector<NodeReply> AdminClient::query_metadata(const std::vector<Node>& servers) {
  return exchange_messages(servers, MetadataRequest{});
}

absl::Status AdminClient::request_drain(const Node& leader, const DrainRequest& request) {
  const NodeReply reply = exchange_messages({leader}, request).front();
  if (!reply.ok())
    return absl::UnavailableError(add_error_context(leader.get_name(), reply.status()).message());
  const auto* drain_reply = std::get_if<DrainReply>(&*reply);
  if (drain_reply == nullptr || drain_reply->code == ReplyCode::kInvalidArgument) {
    return make_invalid_argument("{} rejected the request for server index {}; its cluster.toml may differ",
                                 leader.get_name(), request.server);
  }
  if (drain_reply->code == ReplyCode::kOk) return absl::OkStatus();
  return absl::UnavailableError(leader.get_name() + " has not stored the change in etcd");
}

template <typename Request>
std::vector<NodeReply> AdminClient::exchange_messages(const std::vector<Node>& nodes,
                                                      const Request& request) {
  replies_.assign(nodes.size(), absl::DeadlineExceededError(fmt::format(
                                    "no reply within {} ms", reply_timeout_ / std::chrono::milliseconds(1))));
  pending_count_ = nodes.size();
  std::vector<std::unique_ptr<MetadataStore>> etcd_stores;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string& address = nodes[index].config->address;
    if (nodes[index].config->is_removed) {
      finish_request(index, absl::NotFoundError("it has been removed"));
      continue;
    }
    if (nodes[index].role != NodeRole::kEtcd) {
      ConnectionId& connection = connections_[address];
      if (connection == 0) connection = network_->connect(address, *this);
      reply_indices_[connection] = index;
      send_message(*network_, connection, request);
      continue;
    }
    EtcdConfig member = config_.etcd;
    member.endpoints = {"https://" + address};
    auto store = create_etcd_store(*loop_, member, get_etcd_key_prefix(config_));
    if (!store.ok()) {
      finish_request(index, store.status());
      continue;
    }
    etcd_stores.push_back(*std::move(store));
    etcd_stores.back()->read_key("health", [this, index](const absl::StatusOr<MetadataEntry>& entry) {
      finish_request(index, entry.ok() ? NodeReply(std::monostate{}) : entry.status());
    });
  }
  timer_->set_deadline(loop_->get_time() + (pending_count_ == 0 ? Duration{} : reply_timeout_));
  loop_->run();
  // A late reply must not be taken for the reply to the next request.
  for (const auto& [connection, index] : std::exchange(reply_indices_, {})) close_connection(connection);
  return std::move(replies_);
}

void AdminClient::finish_request(size_t index, NodeReply reply) {
  replies_[index] = std::move(reply);
  timer_->set_deadline(loop_->get_time() + (--pending_count_ == 0 ? Duration{} : reply_timeout_));
}

void AdminClient::close_connection(ConnectionId connection) {
  network_->close(connection);
  absl::erase_if(connections_, [&](const auto& entry) { return entry.second == connection; });
}

void AdminClient::on_frame(ConnectionId connection, Role /*peer_role*/, Bytes frame) {
  const auto entry = reply_indices_.extract(connection);
  if (!entry) return;
  NodeReply reply = absl::UnavailableError("the reply is malformed; the node may run another release");
  decode_reply<ServerStatus>(frame, reply) || decode_reply<CoordinatorStatus>(frame, reply) ||
      decode_reply<DrainReply>(frame, reply) || decode_reply<MetadataReply>(frame, reply) ||
      decode_reply<CatalogReply>(frame, reply) || decode_reply<GatewayStatus>(frame, reply) ||
      decode_reply<WitnessStatus>(frame, reply);
  finish_request(entry.mapped(), std::move(reply));
}

void AdminClient::on_disconnect(ConnectionId connection, const absl::Status& cause) {
  close_connection(connection);
  const auto entry = reply_indices_.extract(connection);
  if (entry) finish_request(entry.mapped(), cause.ok() ? absl::UnavailableError("connection closed") : cause);
}

}  // namespace batchstore
