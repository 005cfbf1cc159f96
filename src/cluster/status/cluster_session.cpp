#include "cluster/status/cluster_session.h"

#include "cluster/polling.h"
#include "config/cluster_layout.h"
#include "config/config_file.h"
#include "config/text_file.h"

namespace batchstore {

absl::StatusOr<std::unique_ptr<ClusterSession>> ClusterSession::open_without_client(
    const std::filesystem::path& cluster_file) {
  std::unique_ptr<ClusterSession> session(new ClusterSession());
  session->directory_ = get_parent_directory(cluster_file);
  BATCHSTORE_ASSIGN_OR_RETURN(session->config_, load_cluster_config(cluster_file));
  BATCHSTORE_ASSIGN_OR_RETURN(session->layouts_, make_pool_layouts(session->config_));
  session->supervisor_ = std::make_unique<NodeSupervisor>(session->directory_, session->config_);
  return session;
}

absl::StatusOr<std::unique_ptr<ClusterSession>> ClusterSession::open(
    const std::filesystem::path& cluster_file, Role role, Duration reply_timeout) {
  BATCHSTORE_ASSIGN_OR_RETURN(auto session, open_without_client(cluster_file));
  BATCHSTORE_ASSIGN_OR_RETURN(session->client_, AdminClient::create(session->config_, role, reply_timeout));
  return session;
}

absl::StatusOr<std::unique_ptr<ClusterSession>> ClusterSession::open_for_nodes(
    const std::filesystem::path& cluster_file, absl::FunctionRef<bool(const Node&)> is_selected) {
  BATCHSTORE_ASSIGN_OR_RETURN(auto session, open_without_client(cluster_file));
  const auto needs_secret = [&](const Node& node) {
    return node.role != NodeRole::kEtcd && is_selected(node);
  };
  if (std::ranges::any_of(list_nodes(session->config_), needs_secret))
    return open(cluster_file, Role::kAdministrator);
  const NetworkIdentity unused_identity{session->config_.cluster_id, {{Role::kReader, generate_secret()}}};
  BATCHSTORE_ASSIGN_OR_RETURN(session->client_, AdminClient::create(session->config_, unused_identity));
  return session;
}

ClusterStatus ClusterSession::query_status() {
  ClusterStatus status = derive_cluster_status(config_, layouts_, client_->query_status(list_nodes(config_)));
  const bool has_etcd_key = access(config_.etcd.key_file.c_str(), R_OK) == 0;
  for (NodeStatus& node : status.nodes) {
    node.pid = supervisor_->find_pid(node.node);
    if (node.node.role == NodeRole::kEtcd && !has_etcd_key) node.state = NodeState::kUnknown;
  }
  return status;
}

absl::Status ClusterSession::wait_for_status(Duration timeout,
                                             absl::FunctionRef<absl::Status(const ClusterStatus&)> check) {
  return wait_until(timeout, [&] { return check(query_status()); });
}

absl::Status ClusterSession::start_nodes(const std::vector<Node>& nodes, Duration timeout) {
  BATCHSTORE_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory_));
  const std::vector<StartFailure> failures = supervisor_->start_nodes(*client_, nodes, timeout);
  return failures.empty() ? absl::OkStatus() : failures.front().cause;
}

absl::Status ClusterSession::stop_nodes(const std::vector<Node>& nodes) {
  BATCHSTORE_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory_));
  return supervisor_->stop_nodes(nodes);
}

}  // namespace batchstore
