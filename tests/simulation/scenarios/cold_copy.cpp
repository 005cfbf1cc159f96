#include "simulation/scenarios/cold_copy.h"

#include "common/errors.h"
#include "metadata/metadata_format.h"
#include "metadata/metadata_rebuild.h"

namespace batchstore::simulation {

using namespace std::chrono_literals;

std::vector<DiskSnapshot> copy_disks(SimulatedCluster& cluster) {
  std::vector<DiskSnapshot> disks;
  for (ServerNode& server : cluster.servers) disks.push_back(server.get_disk().take_snapshot());
  return disks;
}

std::optional<MetadataReply> query_metadata(SimulatedCluster& cluster, ServerId server) {
  std::optional<MetadataReply> result;
  cluster.message_client.on_reply = [&](Bytes frame) {
    if (MetadataReply reply; decode_message(frame, reply)) result = reply;
  };
  // The first request may use a connection to an earlier process.
  for (int attempt = 0; attempt < 2; ++attempt) {
    cluster.message_client.send(cluster.config.servers[server].address, MetadataRequest{});
    if (cluster.world.events.run_until([&] { return result.has_value(); }, 100ms)) break;
  }
  cluster.message_client.on_reply = nullptr;
  return result;
}

namespace {

absl::Status replace_metadata(SimulatedCluster& cluster, bool is_adoption) {
  std::ranges::for_each(cluster.coordinators, &Node::crash);
  cluster.world.events.run_for(1s);
  MetadataReplies replies;
  for (ServerId server = 0; server < cluster.servers.size(); ++server)
    replies.push_back(query_metadata(cluster, server));
  ClusterMetadata stored{.catalog = cluster.get_catalog()};
  for (GroupId group = 0; group < cluster.config.group_count; ++group)
    stored.views.push_back(cluster.get_view(group));
  const Adoption adoption{.min_history_id = static_cast<uint64_t>(cluster.world.events.get_time() / 1us)};
  BATCHSTORE_ASSIGN_OR_RETURN(
      const ClusterMetadata metadata,
      is_adoption ? compute_adopted_metadata(cluster.config, cluster.layouts, replies, stored, adoption)
                  : compute_metadata(cluster.config, cluster.layouts, replies, stored));
  MetadataService& etcd = cluster.world.metadata;
  etcd.entries[kCatalogKey] = {encode_metadata(CatalogHead{metadata.catalog}), ++etcd.revision};
  for (GroupId group = 0; group < metadata.views.size(); ++group)
    etcd.entries[get_view_key(group)] = {encode_metadata(metadata.views[group]), ++etcd.revision};
  std::ranges::for_each(cluster.coordinators, &Node::start);
  return absl::OkStatus();
}

}  // namespace

absl::Status adopt_copy(SimulatedCluster& cluster) { return replace_metadata(cluster, /*is_adoption=*/true); }

absl::Status rebuild_metadata(SimulatedCluster& cluster) {
  return replace_metadata(cluster, /*is_adoption=*/false);
}

}  // namespace batchstore::simulation
