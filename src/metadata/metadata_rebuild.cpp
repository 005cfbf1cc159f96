#include "metadata/metadata_rebuild.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <ranges>

#include "common/errors.h"
#include "config/cluster_layout.h"

namespace batchstore {
namespace {

// Added to each epoch, the generation and the next table id. They then exceed those of changes that never
// completed, which only a silent server or a paused coordinator has seen.
constexpr uint32_t kCounterMargin = 1024;

// A group's newest view, with the catalog of its FENCE.
struct LoggedState {
  GroupView view;
  Catalog catalog;
  std::vector<Epoch> server_epochs;
};

// Keeps the newest entry of each table, unless some catalog has dropped it or gave its id to another table.
// Neither happens to an acknowledged table that still exists, since every group of its pool has logged it.
Catalog merge_catalogs(std::span<const LoggedState> groups) {
  absl::btree_map<TableId, TableSpec> tables;
  Catalog merged;
  for (const LoggedState& group : groups) {
    const Catalog& catalog = group.catalog;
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
    if (catalog.generation > merged.generation) merged.group_uses = catalog.group_uses;
    merged.generation = std::max(merged.generation, catalog.generation);
    merged.group_count = std::max(merged.group_count, catalog.group_count);
    merged.next_table_id = std::max(merged.next_table_id, catalog.next_table_id);
  }
  for (auto& [id, table] : tables) merged.tables.push_back(std::move(table));
  return merged;
}

absl::Status check_distinct_tables(const ClusterConfig& config, const std::vector<TableSpec>& tables) {
  const auto describe_table = [&](const TableSpec& table) {
    const auto parent = std::ranges::find_if(tables, [&](const TableSpec& other) {
      return other.id == table.parent_id && other.pool == table.pool;
    });
    return fmt::format("{}table \"{}\" of pool '{}'", parent == tables.end() ? "" : "an optimizer state of ",
                       (parent == tables.end() ? table : *parent).name,
                       config.get_pool(table.pool).pool_name);
  };
  for (size_t index = 0; index < tables.size(); ++index) {
    const TableSpec& left = tables[index];
    for (const TableSpec& right : std::span(tables).subspan(index + 1)) {
      const bool has_same_name = !right.name.empty() && left.name == right.name && is_published(left.state) &&
                                 is_published(right.state);
      if (left.id != right.id && !has_same_name) continue;
      return make_failed_precondition(
          "etcd went back while a pool was down, so {} and {} have the same {}; start the coordinators, "
          "export "
          "and drop the one whose pool serves, and repeat the command",
          describe_table(left), describe_table(right), has_same_name ? "name" : "id");
    }
  }
  return absl::OkStatus();
}

// A change is acknowledged once its own pools have it. So after etcd has gone back, the pools may have
// acknowledged changes of different histories, and each decides on its own tables.
absl::StatusOr<Catalog> merge_pool_catalogs(const ClusterConfig& config,
                                            std::span<const LoggedState> groups) {
  Catalog merged = merge_catalogs(groups);
  const Catalog& newest = std::ranges::max_element(groups, {}, [](const LoggedState& group) {
                            return group.catalog.generation;
                          })->catalog;
  const auto is_ancestor = [&](GroupId group) {
    return is_descendant(newest, groups[group].catalog, config.get_pool_id(group));
  };
  if (config.count_pools() == 1 || std::ranges::all_of(list_remaining_groups(config), is_ancestor))
    return merged;
  merged.tables.clear();
  for (PoolId pool = 0; pool < config.count_pools(); ++pool) {
    std::vector<LoggedState> pool_groups;
    for (const GroupId group : config.list_groups(pool)) pool_groups.push_back(groups[group]);
    for (TableSpec& table : merge_catalogs(pool_groups).tables) {
      if (table.pool == pool) merged.tables.push_back(std::move(table));
    }
  }
  std::ranges::stable_sort(merged.tables, {}, &TableSpec::id);
  BATCHSTORE_RETURN_IF_ERROR(check_distinct_tables(config, merged.tables));
  return merged;
}

absl::StatusOr<LoggedState> find_logged_state(const ClusterConfig& config, GroupId group,
                                              const MetadataReplies& replies) {
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < replies.size(); ++server) {
    if (replies[server] && config.servers[server].group == group) servers.push_back(server);
  }
  if (servers.empty()) return LoggedState{};
  // Of equal views, one with a later catalog belongs to a server that has been evicted since.
  const ServerId newest = std::ranges::max(servers, {}, [&](ServerId server) {
    const MetadataReply& reply = *replies[server];
    return std::tuple(reply.view.history_id, reply.view.epoch, ~reply.catalog.generation);
  });
  LoggedState state{replies[newest]->view, replies[newest]->catalog};
  std::array<std::vector<std::string>, 2> sides;  // By whether they have diverged from that view.
  for (const ServerId server : servers) {
    const MetadataReply& reply = *replies[server];
    if (reply.view.epoch == 0) continue;
    sides.at(have_diverged(reply.view.get_lineage(), state.view.get_lineage()) ? 1 : 0)
        .push_back(config.servers[server].name);
    state.server_epochs.push_back(reply.view.epoch);
    for (Member& member : state.view.members)
      member.required_index = get_required_index(member, reply.stable_index);
  }
  if (sides[1].empty()) return state;
  if (sides[0].size() > sides[1].size()) std::swap(sides[0], sides[1]);
  return make_failed_precondition(
      "the history of {} has diverged from that of other servers of group {}, such as {}; {}",
      fmt::join(sides[0], " "), group, sides[1].front(), kDivergenceAdvice);
}

// Returns whether the disk behind `reply` lacks an epoch or a commit in which `member` has taken part.
bool is_old_disk(const MetadataReply& reply, const Member& member) {
  return is_old_store(member, reply.complete_index, reply.log_stamp) || reply.view.epoch == 0 ||
         reply.view.epoch < get_stamp_epoch(member.required_index);
}

// Such a member may have applied a later catalog, so it must catch up when it returns.
absl::Status evict_silent_members(const ClusterConfig& config, const LayoutParameters& parameters,
                                  const MetadataReplies& replies, std::span<Member> members) {
  std::vector<std::string> silent_names;
  std::vector<std::string> current_names;
  bool has_old_copy = false;
  for (Member& member : members) {
    if (member.server >= replies.size()) {
      return make_failed_precondition("its view names server {}, but the cluster file lists only {} servers",
                                      member.server, replies.size());
    }
    const std::optional<MetadataReply>& reply = replies[member.server];
    const bool is_current = reply && !is_old_disk(*reply, member);
    if (is_current) current_names.push_back(config.servers[member.server].name);
    if (member.state == MemberState::kOut || is_current) continue;
    has_old_copy |= reply && reply->view.epoch != 0;
    member.state = MemberState::kOut;
    silent_names.push_back(config.servers[member.server].name);
  }
  const size_t missing_count =
      members.size() - std::ranges::count(members, MemberState::kInSync, &Member::state);
  if (silent_names.empty() || missing_count <= parameters.fault_limit) return absl::OkStatus();
  std::string advice = has_old_copy ? "; to go back to their older data, run `cluster adopt-copy`" : "";
  if (has_old_copy && !current_names.empty()) {
    advice += fmt::format(" after putting back the same copy on, or moving aside the data directories of: {}",
                          fmt::join(current_names, " "));
  }
  return make_failed_precondition(
      "{} of its positions would be out of sync, more than f = {}; start these servers with their data: {}{}",
      missing_count, parameters.fault_limit, fmt::join(silent_names, " "), advice);
}

absl::StatusOr<std::vector<LoggedState>> find_logged_states(const ClusterConfig& config,
                                                            const PoolLayouts& layouts,
                                                            const MetadataReplies& replies) {
  std::vector<LoggedState> groups;
  uint32_t group_count = 0;
  for (GroupId group = 0; group < config.group_count; ++group) {
    BATCHSTORE_ASSIGN_OR_RETURN(groups.emplace_back(), find_logged_state(config, group, replies));
    group_count = std::max(group_count, groups.back().catalog.group_count);
  }
  for (GroupId group = 0; group < config.group_count; ++group) {
    GroupView& view = groups[group].view;
    if (config.is_group_removed(group)) continue;
    if (view.epoch == 0 &&
        group >= get_active_group_count(config, layouts.front()->get_parameters(), group_count))
      continue;
    BATCHSTORE_RETURN_IF_ERROR(add_error_context(
        fmt::format("cannot rebuild the view of group {}", group),
        view.epoch == 0 ? make_failed_precondition("none of its servers is running with its data")
                        : evict_silent_members(config, layouts[config.get_pool_id(group)]->get_parameters(),
                                               replies, view.members)));
  }
  for (const TableSpec& table : merge_catalogs(groups).tables) {
    for (const GroupId group : table.list_groups()) {
      if (!config.is_group_removed(group)) continue;
      return make_failed_precondition(
          "table \"{}\" has rows in group {}, which has been removed since; put back the cluster.toml of the "
          "servers' data too",
          table.name, group);
    }
  }
  return groups;
}

// A server that is empty in the copy logs the view of any leader, and would pass for the newest.
absl::Status check_empty_servers(const ClusterConfig& config, const MetadataReplies& replies) {
  std::vector<Epoch> data_epochs(config.group_count);
  for (ServerId server = 0; server < replies.size(); ++server) {
    Epoch& epoch = data_epochs[config.servers[server].group];
    if (replies[server] && replies[server]->complete_index != 0)
      epoch = std::max(epoch, replies[server]->view.epoch);
  }
  std::vector<std::string> names;
  for (ServerId server = 0; server < replies.size(); ++server) {
    if (replies[server] && replies[server]->view.epoch > data_epochs[config.servers[server].group])
      names.push_back(config.servers[server].name);
  }
  if (names.empty()) return absl::OkStatus();
  return make_failed_precondition(
      "these servers have no data, but a later view than all that have: {}; stop them, and put back their "
      "copies or empty their data directories",
      fmt::join(names, " "));
}

// A holder that the last writes skipped is not old, so a leader that has kept running announces them to it.
// It would wait forever for their bytes, which went with the other holders' stores.
absl::Status check_discarded_commits(const ClusterConfig& config, const MetadataReplies& replies) {
  std::vector<std::string> names;
  for (ServerId server = 0; server < replies.size(); ++server) {
    const std::optional<MetadataReply>& reply = replies[server];
    if (!reply || reply->applied_index <= reply->complete_index) continue;
    const auto has_refused_leader = [&](const Member& member) {
      if (member.server >= replies.size() || !replies[member.server]) return false;
      const MetadataReply& other = *replies[member.server];
      return other.complete_index != 0 && other.log_stamp < member.required_stamp &&
             other.view.epoch < get_stamp_epoch(reply->applied_index);
    };
    if (std::ranges::any_of(reply->view.members, has_refused_leader))
      names.push_back(config.servers[server].name);
  }
  if (names.empty()) return absl::OkStatus();
  return make_failed_precondition(
      "a leader has announced later writes to these servers since the copy was put back: {}; stop them, and "
      "put back their copies or empty their data directories",
      fmt::join(names, " "));
}

// Every catalog lists the tables of all pools, but only a pool's own groups have their rows.
absl::Status check_merged_tables(const ClusterConfig& config, std::span<const LoggedState> groups) {
  const Catalog merged = merge_catalogs(groups);
  for (GroupId group = 0; group < groups.size(); ++group) {
    const Catalog& catalog = groups[group].catalog;
    const auto in_pool =
        std::views::filter([&](const TableSpec& table) { return table.pool == config.get_pool_id(group); });
    const auto has_other_tables = [&](const Catalog& other) {
      return !std::ranges::equal(catalog.tables | in_pool, other.tables | in_pool);
    };
    if (groups[group].view.epoch == 0 || !has_other_tables(merged)) continue;
    for (GroupId other = 0; other < groups.size(); ++other) {
      if (groups[other].view.epoch == 0 || !has_other_tables(groups[other].catalog)) continue;
      const auto [first, second] = std::minmax(group, other);
      return make_failed_precondition(
          "groups {} and {} have different tables (catalog generations {} and {}); put back the same copy on "
          "all servers of all pools, and empty the data directories of those that were added after it; if "
          "the copy was taken during a change of the tables, pass --merge-catalogs",
          first, second, groups[first].catalog.generation, groups[second].catalog.generation);
    }
  }
  return absl::OkStatus();
}

// The counters of the result also exceed those of `floor`.
ClusterMetadata make_metadata(const ClusterConfig& config, Catalog merged, std::vector<LoggedState> groups,
                              const ClusterMetadata& floor) {
  ClusterMetadata metadata{.catalog = std::move(merged)};
  Catalog& catalog = metadata.catalog;
  catalog.generation = std::max(catalog.generation, floor.catalog.generation) + kCounterMargin;
  catalog.rebuild_generation = catalog.generation;
  // A leader that cannot reach etcd may still serve any name.
  for (PoolId pool = 0; config.count_pools() > 1 && pool < config.count_pools(); ++pool) {
    catalog.pool_releases.push_back({kAnyNameHash, catalog.generation, pool});
    catalog.pool_generations.push_back(catalog.generation);
  }
  catalog.next_table_id = std::max(catalog.next_table_id, floor.catalog.next_table_id) + kCounterMargin;
  for (GroupId group = 0; group < groups.size(); ++group) {
    GroupView& view = metadata.views.emplace_back(std::move(groups[group].view));
    if (view.epoch == 0) continue;
    // A disk that returns with a later view of the old history must not be overwritten.
    append_branch(view.branches,
                  {view.epoch + 1, mix_bits(view.leader_id + view.epoch + view.history_id) | 1U},
                  groups[group].server_epochs);
    if (group < floor.views.size()) view.epoch = std::max(view.epoch, floor.views[group].epoch);
    view.term = view.epoch += kCounterMargin;
    view.leader_id = 0;
    // A leader may have added the witnesses in a view that no server has logged.
    view.witness_count = config.witnesses.size();
  }
  return metadata;
}

}  // namespace

absl::StatusOr<ClusterMetadata> compute_metadata(const ClusterConfig& config, const PoolLayouts& layouts,
                                                 const MetadataReplies& replies,
                                                 const ClusterMetadata& stored) {
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<LoggedState> groups, find_logged_states(config, layouts, replies));
  for (GroupId group = 0; group < stored.views.size(); ++group) {
    const GroupView& view = groups[group].view;
    GroupView stored_view = stored.views[group];
    if (view.epoch == 0 || stored_view.history_id < view.history_id) continue;
    if (stored_view.history_id > view.history_id) {
      return make_failed_precondition("the servers of group {} have an earlier history than etcd; {}", group,
                                      kAdoptionAdvice);
    }
    // Its requirements show whether the disks are old copies.
    if (stored_view.epoch >= view.epoch && !have_diverged(stored_view.get_lineage(), view.get_lineage())) {
      BATCHSTORE_RETURN_IF_ERROR(
          add_error_context(fmt::format("cannot rebuild the view of group {}", group),
                            evict_silent_members(config, layouts[config.get_pool_id(group)]->get_parameters(),
                                                 replies, stored_view.members)));
    }
  }
  BATCHSTORE_ASSIGN_OR_RETURN(Catalog catalog, merge_pool_catalogs(config, groups));
  return make_metadata(config, std::move(catalog), std::move(groups), {});
}

absl::StatusOr<ClusterMetadata> compute_adopted_metadata(const ClusterConfig& config,
                                                         const PoolLayouts& layouts, MetadataReplies replies,
                                                         const ClusterMetadata& stored,
                                                         const Adoption& adoption) {
  BATCHSTORE_RETURN_IF_ERROR(check_empty_servers(config, replies));
  BATCHSTORE_RETURN_IF_ERROR(check_discarded_commits(config, replies));
  uint64_t history_id = adoption.min_history_id;
  for (const GroupView& view : stored.views) history_id = std::max(history_id, view.history_id + 1);
  for (std::optional<MetadataReply>& reply : replies) {
    if (!reply) continue;
    history_id = std::max(history_id, reply->view.history_id + 1);
    // A server that is not old has logged these from a leader that the others have refused.
    for (Member& member : reply->view.members) member.required_stamp = 0;
  }
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<LoggedState> groups, find_logged_states(config, layouts, replies));
  if (!adoption.merges_catalogs) BATCHSTORE_RETURN_IF_ERROR(check_merged_tables(config, groups));
  for (LoggedState& state : groups) state.view.history_id = history_id;
  ClusterMetadata floor = stored;
  floor.catalog.generation = std::max(floor.catalog.generation, history_id);
  Catalog catalog = merge_catalogs(groups);
  ClusterMetadata metadata = make_metadata(config, std::move(catalog), std::move(groups), floor);
  // As after a restore, no write through a handle of an earlier history applies.
  for (TableSpec& table : metadata.catalog.tables) {
    if (table.is_snapshot() || !is_published(table.state) || table.restore_source_id != 0) continue;
    table.generation = table.incarnation = metadata.catalog.generation;
  }
  return metadata;
}

}  // namespace batchstore
