#include "metadata/metadata_rebuild.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include "common/errors.h"
#include "config/cluster_layout.h"

namespace batchstore {
namespace {

// Added to each epoch, the generation and the next table id. They then exceed those of changes that never
// completed, which only a silent server or a paused coordinator has seen.
constexpr uint32_t kCounterMargin = 1024;

using Replies = std::vector<std::optional<MetadataReply>>;

// Keeps the newest entry of each table, unless some catalog has dropped it or gave its id to another table.
// Neither happens to an acknowledged table that still exists, since every group has logged it.
Catalog merge_catalogs(const Replies& replies) {
  absl::btree_map<TableId, TableSpec> tables;
  Catalog merged;
  for (const std::optional<MetadataReply>& reply : replies) {
    if (!reply) continue;
    const Catalog& catalog = reply->catalog;
    absl::btree_map<TableId, TableSpec> kept(tables.lower_bound(catalog.next_table_id), tables.end());
    for (const TableSpec& table : catalog.tables) {
      const auto known = tables.find(table.id);
      if (table.id >= merged.next_table_id) {
        kept[table.id] = table;
      } else if (known != tables.end() && is_same_table(known->second, table)) {
        kept[table.id] = catalog.generation > merged.generation ? table : known->second;
      }
    }
    tables = std::move(kept);
    merged.generation = std::max(merged.generation, catalog.generation);
    merged.group_count = std::max(merged.group_count, catalog.group_count);
    merged.next_table_id = std::max(merged.next_table_id, catalog.next_table_id);
  }
  for (auto& [id, table] : tables) merged.tables.push_back(std::move(table));
  merged.rebuild_generation = merged.generation += kCounterMargin;
  merged.next_table_id += kCounterMargin;
  return merged;
}

GroupView find_newest_view(const ClusterConfig& config, GroupId group, const Replies& replies) {
  GroupView view;
  for (ServerId server = 0; server < replies.size(); ++server) {
    const std::optional<MetadataReply>& reply = replies[server];
    if (reply && config.servers[server].group == group && reply->view.epoch > view.epoch) view = reply->view;
  }
  return view;
}

// Such a member may have applied a later catalog, so it must catch up when it returns.
absl::Status evict_silent_members(const ClusterConfig& config, const LayoutParameters& parameters,
                                  const Replies& replies, GroupView& view) {
  std::vector<std::string> silent_names;
  for (Member& member : view.members) {
    if (member.server >= replies.size()) {
      return make_failed_precondition("its view names server {}, but the cluster file lists only {} servers",
                                      member.server, replies.size());
    }
    const std::optional<MetadataReply>& reply = replies[member.server];
    if (member.state == MemberState::kOut || (reply && reply->view.epoch != 0)) continue;
    member.state = MemberState::kOut;
    silent_names.push_back(config.servers[member.server].name);
  }
  const size_t missing_count = view.members.size() - view.get_positions(MemberState::kInSync).size();
  if (silent_names.empty() || missing_count <= parameters.fault_limit) return absl::OkStatus();
  return make_failed_precondition(
      "{} of its positions would be out of sync, more than f = {}; start these servers with their data: {}",
      missing_count, parameters.fault_limit, fmt::join(silent_names, " "));
}

}  // namespace

absl::StatusOr<ClusterMetadata> compute_metadata(const ClusterConfig& config,
                                                 const LayoutParameters& parameters, const Replies& replies) {
  ClusterMetadata metadata{.catalog = merge_catalogs(replies)};
  for (GroupId group = 0; group < config.group_count; ++group) {
    GroupView& view = metadata.views.emplace_back(find_newest_view(config, group, replies));
    if (view.epoch == 0 && group >= get_active_group_count(config, parameters, metadata.catalog.group_count))
      continue;
    const absl::Status status = view.epoch == 0
                                    ? make_failed_precondition("none of its servers is running with its data")
                                    : evict_silent_members(config, parameters, replies, view);
    if (!status.ok())
      return add_error_context(fmt::format("cannot rebuild the view of group {}", group), status);
    view.term = view.epoch += kCounterMargin;
    view.leader_id = 0;
  }
  return metadata;
}

}  // namespace batchstore
