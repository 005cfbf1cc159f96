#include "cluster/metadata_backup.h"

#include "common/bytes.h"
#include "config/config_file.h"
#include "config/text_file.h"
#include "metadata/metadata_format.h"

namespace batchstore {
namespace {

constexpr size_t kMaxBackupBytes = size_t{64} << 20U;

struct Backup {
  std::string cluster_id;
  std::vector<Buffer> views;  // By group.
  Buffer catalog;             // Empty if no table was ever created.
  BATCHSTORE_FIELDS(cluster_id, views, catalog)
};

class BlockingStore {
 public:
  absl::Status open(const ClusterConfig& config, ReadConsistency consistency) {
    BATCHSTORE_ASSIGN_OR_RETURN(loop_, EventLoop::create());
    BATCHSTORE_ASSIGN_OR_RETURN(
        store_, create_etcd_store(*loop_, config.etcd, get_etcd_key_prefix(config), consistency));
    return absl::OkStatus();
  }

  // Returns an empty value for a missing key.
  absl::StatusOr<Buffer> read_value(const std::string& key) {
    absl::StatusOr<MetadataEntry> entry;
    store_->read_key(key, [&](absl::StatusOr<MetadataEntry> result) {
      entry = std::move(result);
      loop_->stop();
    });
    loop_->run();
    if (!entry.ok()) return entry.status();
    return std::move(entry->value);
  }

  absl::Status create_key(const std::string& key, const Buffer& value) {
    BATCHSTORE_ASSIGN_OR_RETURN(const Buffer stored, read_value(key));
    if (stored == value) return absl::OkStatus();
    if (!stored.empty())
      return make_failed_precondition("etcd already has another value for the key {}", key);
    absl::Status status;
    store_->compare_and_swap(key, 0, value, [&](const absl::StatusOr<int64_t>& revision) {
      status = revision.status();
      loop_->stop();
    });
    loop_->run();
    return status;
  }

 private:
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<MetadataStore> store_;
};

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
      return make_failed_precondition("the backup is outdated: it has epoch {}, but {} has seen epoch {}",
                                      view.value.epoch, node.node.get_name(), server->epoch);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status back_up_metadata(const ClusterConfig& config, const std::filesystem::path& path,
                              ReadConsistency consistency) {
  BlockingStore store;
  BATCHSTORE_RETURN_IF_ERROR(store.open(config, consistency));
  Backup backup{config.cluster_id};
  for (GroupId group = 0; group < config.group_count; ++group) {
    BATCHSTORE_ASSIGN_OR_RETURN(backup.views.emplace_back(), store.read_value(get_view_key(group)));
    if (backup.views.back().empty()) return make_failed_precondition("etcd has no view of group {}", group);
  }
  // Read last, the catalog is at least as new as the one that each view was fenced with.
  BATCHSTORE_ASSIGN_OR_RETURN(backup.catalog, store.read_value(kCatalogKey));
  const Buffer content = wire::encode(backup, hash_bytes(wire::encode(backup)));
  return write_text_file(path, {reinterpret_cast<const char*>(content.data()), content.size()});
}

absl::Status restore_metadata(ClusterSession& session, const std::filesystem::path& path) {
  BATCHSTORE_ASSIGN_OR_RETURN(const Backup backup, read_backup(session.get_config(), path));
  BATCHSTORE_RETURN_IF_ERROR(check_nodes(session.query_status(), backup));
  BlockingStore store;
  BATCHSTORE_RETURN_IF_ERROR(store.open(session.get_config(), ReadConsistency::kLinearizable));
  // A leader that found its view but no catalog would have the servers delete every table.
  BATCHSTORE_RETURN_IF_ERROR(store.create_key(kCatalogKey, backup.catalog));
  for (GroupId group = 0; group < backup.views.size(); ++group) {
    BATCHSTORE_RETURN_IF_ERROR(store.create_key(get_view_key(group), backup.views[group]));
  }
  return absl::OkStatus();
}

}  // namespace batchstore
