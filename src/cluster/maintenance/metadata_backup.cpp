#include "cluster/maintenance/metadata_backup.h"

#include "cluster/maintenance/blocking_store.h"
#include "cluster/polling.h"
#include "common/bytes.h"
#include "config/config_file.h"
#include "config/text_file.h"
#include "metadata/metadata_rebuild.h"
#include "metadata/stable_index.h"

namespace batchstore {
namespace {

constexpr size_t kMaxBackupBytes = size_t{64} << 20U;

struct Backup {
  std::string cluster_id;
  std::vector<Buffer> views;  // By group.
  Buffer catalog;             // A complete CatalogHead. Version 1 left it empty if no table was ever created.
  BATCHSTORE_FIELDS(cluster_id, views, catalog)
};

absl::Status create_key(BlockingStore& store, const std::string& key, const Buffer& value) {
  BATCHSTORE_ASSIGN_OR_RETURN(const MetadataEntry stored, store.read_key(key));
  if (stored.value == value) return absl::OkStatus();
  if (stored.revision != 0)
    return make_failed_precondition("etcd already has another value for the key {}", key);
  return store.compare_and_swap(key, 0, value);
}

// Returns the encoded view with the stored stable index in its required indexes, or nothing if it is missing.
absl::StatusOr<Buffer> read_complete_view(BlockingStore& store, GroupId group) {
  BATCHSTORE_ASSIGN_OR_RETURN(auto view, decode_metadata<GroupView>(store.read_key(get_view_key(group))));
  if (view.revision == 0) return Buffer{};
  BATCHSTORE_RETURN_IF_ERROR(apply_stable_index(store.read_key(get_stable_index_key(group)), view.value));
  return encode_metadata(view.value);
}

absl::StatusOr<Backup> read_backup(const ClusterConfig& config, const std::filesystem::path& path) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string content, read_text_file(path, kMaxBackupBytes));
  const Bytes text = std::as_bytes(std::span(content));
  const Buffer bytes(text.begin(), text.end());
  Backup backup;
  uint64_t hash = 0;
  if (!wire::decode(bytes, backup, hash) || hash != hash_bytes(wire::encode(backup))) {
    return make_invalid_argument("{} is damaged or is not a metadata backup", path.string());
  }
  if (backup.cluster_id != config.cluster_id || backup.views.size() != config.group_count) {
    return make_invalid_argument("{} is a backup of cluster {}, not of {}", path.string(), backup.cluster_id,
                                 config.cluster_id);
  }
  return backup;
}

absl::Status check_nodes(const ClusterStatus& status, const Backup& backup) {
  for (const NodeStatus& node : status.nodes) {
    // It remembers a revision of the old etcd, which the new one could reach with another value.
    if (node.get_coordinator_status() != nullptr) {
      return make_failed_precondition("{} is running; stop all coordinators first", node.node.get_name());
    }
    const ServerStatus* server = node.get_server_status();
    if (server == nullptr) continue;
    const MetadataEntry entry{backup.views[node.node.config->group], /*revision=*/1};
    BATCHSTORE_ASSIGN_OR_RETURN(const auto view, decode_metadata<GroupView>(entry));
    if (server->epoch > view.value.epoch) {
      return make_failed_precondition("the backup is outdated: it has epoch {}, but {} has seen epoch {}; {}",
                                      view.value.epoch, node.node.get_name(), server->epoch, kRebuildAdvice);
    }
  }
  return absl::OkStatus();
}

bool is_local_node(ClusterSession& session, const Node& node) {
  return is_local_cluster(session.get_config()) || session.get_supervisor().has_started(node);
}

// A node that fails to start counts as silent.
void start_local_nodes(ClusterSession& session, std::vector<Node> nodes, Duration timeout) {
  std::erase_if(nodes,
                [&](const Node& node) { return node.config->is_removed || !is_local_node(session, node); });
  if (nodes.empty()) return;
  if (const absl::Status status = session.start_nodes(nodes, timeout); !status.ok()) {
    fmt::print(stderr, "warning: {}\n", std::string(status.message()));
  }
}

absl::StatusOr<MetadataReplies> collect_replies(ClusterSession& session) {
  for (const GroupStatus& group : session.query_status().groups) {
    if (group.leader)
      return make_failed_precondition("{} is leading; stop it and its standbys first",
                                      group.leader->get_name());
  }
  MetadataReplies replies;
  for (NodeReply& reply :
       session.get_client().query_metadata(list_nodes(session.get_config(), NodeRole::kServer))) {
    MetadataReply* metadata = reply.ok() ? std::get_if<MetadataReply>(&*reply) : nullptr;
    replies.push_back(metadata == nullptr ? std::nullopt : std::optional(std::move(*metadata)));
  }
  return replies;
}

absl::Status open_running_store(BlockingStore& store, const ClusterConfig& config, Duration timeout) {
  BATCHSTORE_RETURN_IF_ERROR(store.open(config, ReadConsistency::kLinearizable));
  return wait_until(timeout, [&] { return store.read_key(kCatalogKey).status(); });
}

absl::StatusOr<Catalog> replace_metadata(ClusterSession& session, const std::optional<Adoption>& adoption,
                                         Duration timeout) {
  BlockingStore store;
  BATCHSTORE_RETURN_IF_ERROR(open_running_store(store, session.get_config(), timeout));
  // The revisions are read before the servers are asked, so a coordinator that starts to lead meanwhile fails
  // a swap.
  std::vector<std::string> keys = {kCatalogKey};
  for (GroupId group = 0; group < session.get_config().group_count; ++group)
    keys.push_back(get_view_key(group));
  std::vector<MetadataEntry> entries;
  for (const std::string& key : keys) {
    BATCHSTORE_ASSIGN_OR_RETURN(entries.emplace_back(), store.read_key(key));
  }
  // A malformed value counts as missing, since the rebuild is its repair.
  const absl::StatusOr<StoredCatalog> catalog = store.read_partial_catalog();
  if (!catalog.ok() && !absl::IsDataLoss(catalog.status())) return catalog.status();
  ClusterMetadata stored{.catalog = catalog.value_or(StoredCatalog{}).value.catalog};
  for (GroupId group = 0; group < session.get_config().group_count; ++group) {
    GroupView& view = stored.views.emplace_back(
        decode_metadata<GroupView>(entries[group + 1]).value_or(StoredValue<GroupView>{}).value);
    BATCHSTORE_RETURN_IF_ERROR(apply_stable_index(store.read_key(get_stable_index_key(group)), view));
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const MetadataReplies replies, collect_replies(session));
  const ClusterConfig& config = session.get_config();
  BATCHSTORE_ASSIGN_OR_RETURN(
      const ClusterMetadata metadata,
      adoption ? compute_adopted_metadata(config, session.get_layouts(), replies, stored, *adoption)
               : compute_metadata(config, session.get_layouts(), replies, stored));
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index != 0 && !adoption && metadata.views[index - 1].members.empty()) continue;
    const Buffer value = index == 0 ? encode_metadata(CatalogHead{metadata.catalog})
                                    : encode_metadata(metadata.views[index - 1]);
    BATCHSTORE_RETURN_IF_ERROR(
        add_error_context("cannot write the key " + keys[index] + "; repeat the command",
                          store.compare_and_swap(keys[index], entries[index].revision, value)));
  }
  return metadata.catalog;
}

}  // namespace

absl::Status back_up_metadata(const ClusterConfig& config, const std::filesystem::path& path,
                              ReadConsistency consistency) {
  BlockingStore store;
  BATCHSTORE_RETURN_IF_ERROR(store.open(config, consistency));
  Backup backup{config.cluster_id};
  for (GroupId group = 0; group < config.group_count; ++group) {
    BATCHSTORE_ASSIGN_OR_RETURN(backup.views.emplace_back(), read_complete_view(store, group));
    if (backup.views.back().empty() && !config.is_group_removed(group))
      return make_failed_precondition("etcd has no view of group {}", group);
  }
  // Read last, the catalog is at least as new as the one that each view was fenced with.
  BATCHSTORE_ASSIGN_OR_RETURN(const Catalog catalog, store.read_catalog());
  backup.catalog = encode_metadata(CatalogHead{catalog});
  const Buffer content = wire::encode(backup, hash_bytes(wire::encode(backup)));
  return write_text_file(path, {reinterpret_cast<const char*>(content.data()), content.size()});
}

absl::Status restore_metadata(ClusterSession& session, const std::filesystem::path& path, Duration timeout) {
  BATCHSTORE_ASSIGN_OR_RETURN(const Backup backup, read_backup(session.get_config(), path));
  BATCHSTORE_RETURN_IF_ERROR(check_nodes(session.query_status(), backup));
  BlockingStore store;
  BATCHSTORE_RETURN_IF_ERROR(open_running_store(store, session.get_config(), timeout));
  BATCHSTORE_RETURN_IF_ERROR(create_key(store, kCatalogKey, backup.catalog));
  for (GroupId group = 0; group < backup.views.size(); ++group) {
    BATCHSTORE_ASSIGN_OR_RETURN(const Buffer stored_view, read_complete_view(store, group));
    if (stored_view == backup.views[group] || session.get_config().is_group_removed(group)) continue;
    BATCHSTORE_RETURN_IF_ERROR(create_key(store, get_view_key(group), backup.views[group]));
  }
  return absl::OkStatus();
}

absl::StatusOr<Catalog> rebuild_metadata(ClusterSession& session, Duration timeout) {
  start_local_nodes(session, split_off_coordinators(list_deployed_nodes(session.get_config()))[1], timeout);
  return replace_metadata(session, std::nullopt, timeout);
}

absl::StatusOr<Catalog> adopt_copy(ClusterSession& session, RemoteHosts& hosts, bool merges_catalogs,
                                   Duration timeout) {
  const auto select_nodes = [&](std::vector<Node> nodes, bool is_local) {
    std::erase_if(nodes, [&](const Node& node) { return is_local_node(session, node) != is_local; });
    return nodes;
  };
  const auto [coordinators, other_nodes] = split_off_coordinators(list_deployed_nodes(session.get_config()));
  BATCHSTORE_RETURN_IF_ERROR(session.stop_nodes(select_nodes(coordinators, /*is_local=*/true)));
  BATCHSTORE_RETURN_IF_ERROR(hosts.control_units("stop", select_nodes(coordinators, /*is_local=*/false)));
  start_local_nodes(session, other_nodes, timeout);
  const std::vector<Node> remote_nodes = select_nodes(other_nodes, /*is_local=*/false);
  BATCHSTORE_RETURN_IF_ERROR(hosts.control_units("enable --quiet --now", remote_nodes));
  // A server that stays silent is evicted, or named in the error.
  session
      .wait_for_status(timeout,
                       [&](const ClusterStatus& status) {
                         const auto is_running = [&](const Node& node) {
                           return node.role != NodeRole::kServer || status.get_node(node).is_running();
                         };
                         return std::ranges::all_of(hosts.select_reachable_nodes(remote_nodes), is_running)
                                    ? absl::OkStatus()
                                    : absl::UnavailableError("a server is starting");
                       })
      .IgnoreError();

  // A coordinator may have the only record of the last history id, and refuses a lower one.
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  const Adoption adoption{static_cast<uint64_t>(time / std::chrono::microseconds(1)), merges_catalogs};
  absl::StatusOr<Catalog> catalog = replace_metadata(session, adoption, timeout);
  if (!catalog.ok()) return add_error_context("the coordinators stay stopped", catalog.status());
  start_local_nodes(session, coordinators, timeout);
  BATCHSTORE_RETURN_IF_ERROR(
      hosts.control_units("enable --quiet --now", select_nodes(coordinators, /*is_local=*/false)));
  BATCHSTORE_RETURN_IF_ERROR(add_error_context("the copy is adopted, but the cluster does not serve yet",
                                               session.wait_for_status(timeout, check_cluster_serving)));
  return catalog;
}

}  // namespace batchstore
