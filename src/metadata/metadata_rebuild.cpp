#include "metadata/metadata_rebuild.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include "common/errors.h"
#include "config/cluster_layout.h"
#include "metadata/rebuild_checks.h"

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

std::vector<Epoch> list_server_epochs(const ClusterConfig& config, GroupId group, const Replies& replies) {
  std::vector<Epoch> epochs;
  for (ServerId server = 0; server < replies.size(); ++server) {
    const std::optional<MetadataReply>& reply = replies[server];
    if (reply && config.servers[server].group == group) epochs.push_back(reply->view.epoch);
  }
  return epochs;
}

// Returns whether the disk behind `reply` lacks an epoch or a commit in which `member` of `view` has taken
// part.
bool is_old_disk(const MetadataReply& reply, const GroupView& view, const Member& member) {
  if (is_old_copy(member, reply.complete_index)) return true;
  const GroupView& logged = reply.view;
  const Epoch branch_epoch =
      member.is_active() && !view.branches.empty() ? view.branches.back().first_epoch : 0;
  return logged.epoch == 0 || logged.epoch < std::max(branch_epoch, get_stamp_epoch(member.required_index));
}

// Such a member may have applied a later catalog, so it must catch up when it returns.
absl::Status evict_silent_members(const ClusterConfig& config, const LayoutParameters& parameters,
                                  const Replies& replies, GroupView& view) {
  std::vector<std::string> silent_names;
  std::vector<std::string> current_names;
  bool has_old_copy = false;
  for (Member& member : view.members) {
    if (member.server >= replies.size()) {
      return make_failed_precondition("its view names server {}, but the cluster file lists only {} servers",
                                      member.server, replies.size());
    }
    const std::optional<MetadataReply>& reply = replies[member.server];
    const bool is_current = reply && !is_old_disk(*reply, view, member);
    if (is_current) current_names.push_back(config.servers[member.server].name);
    if (member.state == MemberState::kOut || is_current) continue;
    has_old_copy |= reply && reply->view.epoch != 0;
    member.state = MemberState::kOut;
    silent_names.push_back(config.servers[member.server].name);
  }
  const size_t missing_count = view.members.size() - view.get_positions(MemberState::kInSync).size();
  if (silent_names.empty() || missing_count <= parameters.fault_limit) return absl::OkStatus();
  return make_failed_precondition(
      "{} of its positions would be out of sync, more than f = {}; start these servers with their data: {}{}",
      missing_count, parameters.fault_limit, fmt::join(silent_names, " "),
      has_old_copy
          ? fmt::format("; to go back to their older data instead, use a copy that has not started since, "
                        "and move aside the data directories of: etcd {}",
                        fmt::join(current_names, " "))
          : "");
}

}  // namespace

absl::StatusOr<ClusterMetadata> compute_metadata(const ClusterConfig& config,
                                                 const LayoutParameters& parameters, const Replies& replies,
                                                 const ClusterMetadata& stored) {
  BATCHSTORE_RETURN_IF_ERROR(check_single_history(config, replies));
  ClusterMetadata metadata{.catalog = merge_catalogs(replies)};
  for (GroupId group = 0; group < config.group_count; ++group) {
    GroupView& view = metadata.views.emplace_back(find_newest_view(config, group, replies));
    if (view.epoch == 0 && group >= get_active_group_count(config, parameters, metadata.catalog.group_count))
      continue;
    absl::Status status = view.epoch == 0
                              ? make_failed_precondition("none of its servers is running with its data")
                              : evict_silent_members(config, parameters, replies, view);
    if (group < stored.views.size() && stored.views[group].epoch >= view.epoch &&
        !have_diverged(stored.views[group].get_lineage(), view.get_lineage())) {
      // Its required indexes show whether the disks are old copies. No server may have seen its last branch.
      GroupView stored_view{.members = stored.views[group].members};
      status.Update(evict_silent_members(config, parameters, replies, stored_view));
    }
    if (!status.ok())
      return add_error_context(fmt::format("cannot rebuild the view of group {}", group), status);
    // A disk that returns with a later view of the old history must not be overwritten.
    append_branch(view.branches, {view.epoch + 1, mix_bits(view.leader_id + view.epoch) | 1U},
                  list_server_epochs(config, group, replies));
    view.term = view.epoch += kCounterMargin;
    view.leader_id = 0;
  }
  BATCHSTORE_RETURN_IF_ERROR(check_catalog_on_members(config, replies, metadata.views, stored.catalog));
  BATCHSTORE_RETURN_IF_ERROR(check_groups_agree(config, replies, stored.catalog, metadata.catalog));
  BATCHSTORE_RETURN_IF_ERROR(
      check_tables_kept(config, parameters, replies, stored.catalog, metadata.catalog));
  return metadata;
}

}  // namespace batchstore
