#include "cluster/plan/cluster_secrets.h"

#include <thread>

#include "cluster/polling.h"
#include "cluster/status/admin_client.h"
#include "config/text_file.h"
#include "io/key_store.h"

namespace batchstore {
namespace {

using Credentials = std::vector<Credential>;

// Exists during a rotation, and holds the new secret alone.
std::filesystem::path get_added_secret_file(const ClusterConfig& config) {
  return config.node_secret_file.string() + ".added";
}

absl::Status write_credentials(const std::filesystem::path& path, const Credentials& credentials) {
  return write_text_file(path, format_credentials(credentials), kPrivateFileMode);
}

struct Rotation {
  static absl::StatusOr<Rotation> load(const ClusterConfig& config) {
    const absl::StatusOr<Credentials> added = read_node_secret_file(get_added_secret_file(config));
    if (absl::IsNotFound(added.status())) {
      return make_failed_precondition("no rotation is in progress; start one with `cluster secrets add`");
    }
    BATCHSTORE_RETURN_IF_ERROR(added.status());
    BATCHSTORE_ASSIGN_OR_RETURN(Credentials credentials, read_node_secret_file(config.node_secret_file));
    const bool is_switched = credentials.front() == added->front();
    std::erase(credentials, added->front());
    return Rotation{added->front(), std::move(credentials), is_switched};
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

absl::Status wait_until_accepted(ClusterConfig config, Duration timeout) {
  config.node_secret_file = get_added_secret_file(config);
  BATCHSTORE_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config, Role::kNode));
  std::vector<Node> nodes = list_nodes(config);
  std::erase_if(nodes, [](const Node& node) { return node.role == NodeRole::kEtcd; });
  return wait_until(timeout, [&] {
    const std::vector<NodeReply> replies = client->query_status(nodes);
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (!absl::IsPermissionDenied(replies[index].status())) continue;
      return absl::UnavailableError(
          fmt::format("{} does not accept the added secret; copy the node secret file to its host, as "
                      "`cluster deploy` does",
                      nodes[index].get_name()));
    }
    return absl::OkStatus();
  });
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
  BATCHSTORE_RETURN_IF_ERROR(read_node_secret_file(config.node_secret_file).status());
  const std::filesystem::path added_file = get_added_secret_file(config);
  if (absl::IsNotFound(read_node_secret_file(added_file).status())) {
    BATCHSTORE_RETURN_IF_ERROR(write_credentials(added_file, {{Role::kNode, generate_secret()}}));
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const Rotation rotation, Rotation::load(config));
  return rotation.save(config);
}

absl::Status switch_to_added_secret(const ClusterConfig& config, Duration timeout) {
  BATCHSTORE_ASSIGN_OR_RETURN(Rotation rotation, Rotation::load(config));
  BATCHSTORE_RETURN_IF_ERROR(wait_until_accepted(config, timeout));
  rotation.is_switched = true;
  BATCHSTORE_RETURN_IF_ERROR(rotation.save(config));
  BATCHSTORE_RETURN_IF_ERROR(issue_client_secrets(config));
  // The processes that read these very files must notice this step before the next.
  std::this_thread::sleep_for(2 * kSecretReloadInterval);
  return absl::OkStatus();
}

absl::Status retire_old_secret(const ClusterConfig& config) {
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
