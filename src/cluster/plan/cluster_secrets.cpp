#include "cluster/plan/cluster_secrets.h"

#include <thread>

#include "cluster/polling.h"
#include "cluster/status/cluster_status.h"
#include "config/cluster_layout.h"
#include "config/text_file.h"
#include "io/key_store.h"

namespace batchstore {
namespace {

using Credentials = std::vector<Credential>;

// Holds the new secret alone. A copy of the directory may keep this file after the rotation has ended.
std::filesystem::path get_added_secret_file(const ClusterConfig& config) {
  return config.node_secret_file.string() + ".added";
}

absl::Status write_credentials(const std::filesystem::path& path, const Credentials& credentials) {
  return write_text_file(path, format_credentials(credentials), kPrivateFileMode);
}

// Returns whether the node secret file has both the added secret and another one.
absl::StatusOr<bool> is_rotation_in_progress(const ClusterConfig& config) {
  BATCHSTORE_ASSIGN_OR_RETURN(const Credentials credentials, read_node_secret_file(config.node_secret_file));
  if (credentials.size() == 1) return false;
  const absl::StatusOr<Credentials> added = read_node_secret_file(get_added_secret_file(config));
  if (absl::IsNotFound(added.status())) return false;
  BATCHSTORE_RETURN_IF_ERROR(added.status());
  return std::ranges::count(credentials, added->front()) != 0;
}

absl::Status check_rotation_in_progress(const ClusterConfig& config) {
  BATCHSTORE_ASSIGN_OR_RETURN(const bool is_in_progress, is_rotation_in_progress(config));
  if (is_in_progress) return absl::OkStatus();
  return make_failed_precondition("no rotation is in progress; start one with `cluster secrets add`");
}

struct Rotation {
  static absl::StatusOr<Rotation> load(const ClusterConfig& config) {
    BATCHSTORE_ASSIGN_OR_RETURN(const Credentials added,
                                read_node_secret_file(get_added_secret_file(config)));
    BATCHSTORE_ASSIGN_OR_RETURN(Credentials credentials, read_node_secret_file(config.node_secret_file));
    const bool is_switched = credentials.front() == added.front();
    std::erase(credentials, added.front());
    return Rotation{added.front(), std::move(credentials), is_switched};
  }

  absl::Status save(const ClusterConfig& config) const {
    Credentials credentials = old_credentials;
    credentials.insert(is_switched ? credentials.begin() : credentials.end(), added_credential);
    return write_credentials(config.node_secret_file, credentials);
  }

  Credential added_credential;
  Credentials old_credentials;
  bool is_switched = false;
};

absl::StatusOr<ClusterStatus> query_status_with_secret(const ClusterConfig& config,
                                                       const Credential& credential) {
  BATCHSTORE_ASSIGN_OR_RETURN(const PoolLayouts layouts, make_pool_layouts(config));
  BATCHSTORE_ASSIGN_OR_RETURN(const auto client,
                              AdminClient::create(config, NetworkIdentity{config.cluster_id, {credential}}));
  return derive_cluster_status(config, layouts, client->query_status(list_nodes(config)));
}

// A copy that has missed a `retire` would reinstate the retired secret.
absl::Status check_secret_current(const ClusterConfig& config, const Credential& credential) {
  BATCHSTORE_ASSIGN_OR_RETURN(const ClusterStatus status, query_status_with_secret(config, credential));
  size_t accepted_count = 0;
  size_t denied_count = 0;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.role == NodeRole::kEtcd) continue;
    if (node.reply.ok()) ++accepted_count;
    if (absl::IsPermissionDenied(node.reply.status())) ++denied_count;
  }
  if (denied_count == 0 || accepted_count != 0) return absl::OkStatus();
  return make_failed_precondition(
      "{} holds a secret that all {} running nodes refuse; use the current directory, or copy that file from "
      "a host",
      config.node_secret_file.string(), denied_count);
}

absl::Status check_secret_accepted(const ClusterStatus& status, const std::vector<std::string>& down_hosts) {
  for (const NodeStatus& node : status.nodes) {
    const NodeConfig& config = *node.node.config;
    if (node.reply.ok() || node.node.role == NodeRole::kEtcd || config.is_removed) continue;
    if (absl::IsPermissionDenied(node.reply.status())) {
      return absl::UnavailableError(
          fmt::format("{} does not accept the added secret; copy the node secret file to its host, as "
                      "`cluster deploy` does",
                      config.name));
    }
    const bool is_serving =
        node.position && status.groups[config.group].leader_status.readable.contains(*node.position);
    if (!is_serving &&
        (is_connection_refused(node.reply) || std::ranges::count(down_hosts, get_host(config)) != 0))
      continue;
    return absl::UnavailableError(fmt::format(
        "{} may run without the added secret, since it does not reply ({}); {}", config.name,
        std::string(node.reply.status().message()),
        is_serving ? "its leader reaches it" : "if its host is down, pass --down-host " + get_host(config)));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status create_cluster_secrets(const ClusterConfig& config) {
  BATCHSTORE_RETURN_IF_ERROR(write_credentials(config.node_secret_file, {{Role::kNode, generate_secret()}}));
  return issue_client_secrets(config);
}

absl::Status issue_client_secrets(const ClusterConfig& config) {
  BATCHSTORE_ASSIGN_OR_RETURN(const Credentials credentials, read_node_secret_file(config.node_secret_file));
  for (const Role role : {Role::kAdministrator, Role::kWriter, Role::kReader}) {
    std::filesystem::path path = config.client_secret_file;
    if (role != Role::kAdministrator) path.replace_filename(fmt::format("{}.secret", get_role_name(role)));
    BATCHSTORE_RETURN_IF_ERROR(
        write_credentials(path, {derive_client_credential(credentials.front().secret, role)}));
  }
  return absl::OkStatus();
}

absl::Status add_node_secret(const ClusterConfig& config) {
  BATCHSTORE_ASSIGN_OR_RETURN(const bool is_in_progress, is_rotation_in_progress(config));
  if (!is_in_progress) {
    BATCHSTORE_RETURN_IF_ERROR(
        write_credentials(get_added_secret_file(config), {{Role::kNode, generate_secret()}}));
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const Rotation rotation, Rotation::load(config));
  for (const Credential& credential : rotation.old_credentials)
    BATCHSTORE_RETURN_IF_ERROR(check_secret_current(config, credential));
  return rotation.save(config);
}

absl::Status switch_to_added_secret(const ClusterConfig& config, const std::vector<std::string>& down_hosts,
                                    Duration timeout) {
  BATCHSTORE_RETURN_IF_ERROR(check_rotation_in_progress(config));
  BATCHSTORE_ASSIGN_OR_RETURN(Rotation rotation, Rotation::load(config));
  BATCHSTORE_RETURN_IF_ERROR(wait_until(timeout, [&] {
    const absl::StatusOr<ClusterStatus> status = query_status_with_secret(config, rotation.added_credential);
    return status.ok() ? check_secret_accepted(*status, down_hosts) : status.status();
  }));
  rotation.is_switched = true;
  BATCHSTORE_RETURN_IF_ERROR(rotation.save(config));
  BATCHSTORE_RETURN_IF_ERROR(issue_client_secrets(config));
  // The processes that read these very files must notice this step before the next.
  std::this_thread::sleep_for(2 * kSecretReloadInterval);
  return absl::OkStatus();
}

absl::Status retire_old_secret(const ClusterConfig& config) {
  BATCHSTORE_ASSIGN_OR_RETURN(const Credentials credentials, read_node_secret_file(config.node_secret_file));
  if (credentials.size() == 1) {
    fmt::print(stderr, "no old secret is left to retire; `cluster secrets add` starts a new rotation\n");
    return absl::OkStatus();
  }
  BATCHSTORE_RETURN_IF_ERROR(check_rotation_in_progress(config));
  BATCHSTORE_ASSIGN_OR_RETURN(Rotation rotation, Rotation::load(config));
  if (!rotation.is_switched) {
    return make_failed_precondition("the old secret is still in use; run `cluster secrets switch` first");
  }
  BATCHSTORE_RETURN_IF_ERROR(issue_client_secrets(config));  // The switch may have been interrupted.
  rotation.old_credentials.clear();
  BATCHSTORE_RETURN_IF_ERROR(rotation.save(config));
  const std::filesystem::path added_file = get_added_secret_file(config);
  if (unlink(added_file.c_str()) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot remove " + added_file.string());
}

}  // namespace batchstore
