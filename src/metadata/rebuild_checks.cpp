#include "metadata/rebuild_checks.h"

#include <fmt/format.h>

#include "common/errors.h"

namespace batchstore {
namespace {

bool have_same_history(const MetadataReply& left, const MetadataReply& right) {
  return !have_diverged(left.view.get_lineage(), right.view.get_lineage()) &&
         (is_descendant(left.catalog, right.catalog) || is_descendant(right.catalog, left.catalog));
}

std::vector<std::string> list_diverged_servers(const ClusterConfig& config, const MetadataReplies& replies,
                                               GroupId group, const MetadataReply& reference) {
  std::vector<std::string> names;
  for (ServerId server = 0; server < replies.size(); ++server) {
    if (replies[server] && config.servers[server].group == group &&
        !have_same_history(*replies[server], reference))
      names.push_back(config.servers[server].name);
  }
  return names;
}

}  // namespace

absl::Status check_single_history(const ClusterConfig& config, const MetadataReplies& replies) {
  absl::Status status;
  size_t min_count = SIZE_MAX;
  for (ServerId server = 0; server < replies.size(); ++server) {
    if (!replies[server]) continue;
    const NodeConfig& node = config.servers[server];
    const std::vector<std::string> names =
        list_diverged_servers(config, replies, node.group, *replies[server]);
    if (names.empty() || names.size() >= min_count) continue;
    min_count = names.size();
    status = make_failed_precondition(
        "the history of {} has diverged from that of other servers of group {}, such as {}; {}",
        fmt::join(names, " "), node.group, node.name, kDivergenceAdvice);
  }
  return status;
}

absl::Status check_catalog_on_members(const ClusterConfig& config, const MetadataReplies& replies,
                                      std::span<const GroupView> views, const Catalog& stored) {
  uint64_t generation = stored.generation;
  for (const GroupView& view : views) {
    // A member that has missed its eviction has a later catalog than another server had with a view as new.
    const auto has_catalog_of_view = [&](const MetadataReply& reply) {
      return std::ranges::none_of(view.members, [&](const Member& other) {
        return replies[other.server] && replies[other.server]->view.epoch >= reply.view.epoch &&
               replies[other.server]->catalog.generation < reply.catalog.generation;
      });
    };
    for (const Member& member : view.members) {
      if (member.state != MemberState::kOut && replies[member.server] &&
          has_catalog_of_view(*replies[member.server]))
        generation = std::max(generation, replies[member.server]->catalog.generation);
    }
  }
  std::vector<std::string> names;
  for (ServerId server = 0; server < replies.size(); ++server) {
    if (replies[server] && replies[server]->catalog.generation > generation)
      names.push_back(config.servers[server].name);
  }
  if (names.empty()) return absl::OkStatus();
  return make_failed_precondition(
      "these servers are out or spares, but have a later catalog than every member and etcd: {}; {}",
      fmt::join(names, " "), kDivergenceAdvice);
}

absl::Status check_groups_agree(const ClusterConfig& config, const MetadataReplies& replies,
                                const Catalog& stored, const Catalog& rebuilt) {
  if (stored.generation == 0 || stored.tables == rebuilt.tables) return absl::OkStatus();
  std::vector<const Catalog*> newest_catalogs(config.group_count);
  for (ServerId server = 0; server < replies.size(); ++server) {
    if (!replies[server] || replies[server]->view.epoch == 0) continue;
    const Catalog*& newest = newest_catalogs[config.servers[server].group];
    if (newest == nullptr || replies[server]->catalog.generation > newest->generation)
      newest = &replies[server]->catalog;
  }
  const auto agrees = [&](const Catalog* catalog) {
    return catalog != nullptr && catalog->tables == stored.tables;
  };
  const auto agreeing = std::ranges::find_if(newest_catalogs, agrees);
  if (agreeing == newest_catalogs.end()) return absl::OkStatus();
  std::vector<std::string> names;
  for (const NodeConfig& server : config.servers) {
    if (newest_catalogs[server.group] != nullptr && !agrees(newest_catalogs[server.group]))
      names.push_back(server.name);
  }
  return make_failed_precondition(
      "etcd and group {} have other tables than these servers: {}; put back their data from the same copy, "
      "or move it aside if they were added after that copy; to adopt their tables instead, move etcd's data "
      "directories aside",
      agreeing - newest_catalogs.begin(), fmt::join(names, " "));
}

absl::Status check_tables_kept(const ClusterConfig& config, const LayoutParameters& parameters,
                               const MetadataReplies& replies, const Catalog& stored,
                               const Catalog& rebuilt) {
  for (const TableSpec& table : stored.tables) {
    if (!is_published(table.state) || table.is_temporary() || has_table(rebuilt, table)) continue;
    bool has_descendant = false;
    std::vector<uint32_t> holder_counts(config.group_count);
    std::vector<std::string> names;
    for (ServerId server = 0; server < replies.size(); ++server) {
      if (!replies[server] || replies[server]->view.epoch == 0) continue;
      if (has_table(replies[server]->catalog, table)) {
        ++holder_counts[config.servers[server].group];
      } else {
        has_descendant |= is_descendant(replies[server]->catalog, stored);
        names.push_back(config.servers[server].name);
      }
    }
    if (has_descendant && std::ranges::max(holder_counts) <= parameters.position_count / 2) continue;
    return make_failed_precondition(
        "the rebuild would drop table \"{}\" (id {}), which etcd has, because these servers lack it: {}; "
        "start "
        "them with the data that belongs to etcd's, or move etcd's data directories aside to discard the "
        "table",
        table.name, table.id, fmt::join(names, " "));
  }
  return absl::OkStatus();
}

}  // namespace batchstore
