#include "client/catalog/table_registry.h"

#include <fmt/core.h>

#include <map>

#include "client/catalog/catalog_call.h"

namespace batchstore::client {
namespace {

// A group must lack a leader in two consecutive checks, so a takeover causes no list.
constexpr Duration kOutageCheckInterval = std::chrono::milliseconds(500);

Status make_missing_table_error() {
  return {ErrorCode::kNotFound,
          "the table does not exist: it was dropped, or the cluster was restored from an earlier copy"};
}

}  // namespace

TableRegistry::TableRegistry(ClientContext& context, const GroupClients& groups)
    : context_(context),
      groups_(groups),
      outage_timer_(context.runtime.create_timer([this] { check_outages(); })) {
  context.topology.set_request_handler([this] { refresh_views(); });
}

void TableRegistry::refresh_views() {
  for (const auto& group : groups_) group->get_leader().refresh_view();
}

std::shared_ptr<const TableContext> TableRegistry::get_table(const TableSpec& spec) {
  if (spec.pool >= context_.layouts.size()) {
    std::erase_if(unplaced_tables_, [](const auto& table) { return table.use_count() == 1; });
    return unplaced_tables_.emplace_back(std::make_shared<TableContext>(spec, context_.layouts.front()));
  }
  if (tables_.size() > kMaxTableCount) tables_.clear();
  const std::pair key(spec.id, spec.creation_id);
  if (has_seen_restart_ && !tables_.contains(key)) mark_missing_tables({spec.creation_id});
  std::shared_ptr<const TableContext>& table = tables_[key];
  // A primary reads with other UnwrittenRows than the table's, so that it sees version 0.
  if (!table || table->spec.generation != spec.generation || table->spec.options != spec.options ||
      table->spec.extents != spec.extents) {
    table = std::make_shared<TableContext>(spec, context_.layouts[spec.pool]);
  }
  return table;
}

void TableRegistry::refresh_table(const TableContext& table) {
  // It returns if the cluster restarts with a later copy.
  if (missing_creation_ids_.erase(table.spec.creation_id) != 0) mark_missing_tables({table.spec.creation_id});
  if (!check_groups(table).ok()) refresh_views();
  schedule_outage_check();
}

void TableRegistry::schedule_outage_check() {
  // A server reads the entry that its own group has.
  if (groups_.size() > 1 && !outage_timer_->is_set() && context_.links.network.get_role() != Role::kNode)
    outage_timer_->set_deadline(context_.runtime.get_time() + kOutageCheckInterval);
}

void TableRegistry::check_outages() {
  bool needs_list = false;
  for (GroupId group = 0; group < groups_.size(); ++group) {
    if (groups_[group]->get_leader().check_leader().ok()) {
      outages_.erase(group);
      continue;
    }
    const auto [outage, is_new] = outages_.try_emplace(group, Outage::kSuspected);
    if (is_new || outage->second == Outage::kListed || is_listing_outage_) continue;
    outage->second = Outage::kLasting;
    needs_list = true;
  }
  if (context_.calls.has_calls()) schedule_outage_check();
  if (!needs_list) return;
  is_listing_outage_ = true;
  context_.calls.start_call(
      std::make_unique<CatalogCall>(
          context_, groups_, ListTables{},
          [this](const Result<CatalogReply>& reply) { handle_outage_catalog(reply); }),
      context_.runtime.get_time() + std::max(context_.options.timeout, 2 * kOutageCheckInterval));
}

void TableRegistry::handle_outage_catalog(const Result<CatalogReply>& reply) {
  is_listing_outage_ = false;
  if (!reply.ok()) return;
  for (auto& [group, outage] : outages_) {
    if (outage == Outage::kLasting) outage = Outage::kListed;
  }
  migrated_tables_ = reply->catalog.tables;
  std::erase_if(migrated_tables_, [](const TableSpec& table) { return table.origin_id == 0; });
  // The order of a hash map would make simulations irreproducible.
  for (const auto& [key, table] : std::map(tables_.begin(), tables_.end())) {
    if (const Status status = check_not_moved(*table); !status.ok())
      context_.calls.refuse_table_calls(key.second, status);
  }
}

Status TableRegistry::check_not_moved(const TableContext& table) {
  if (outages_.empty()) return {};
  const TableSpec* entry = find_current_entry(migrated_tables_, table.spec.get_origin_id());
  if (entry == nullptr || entry->id <= table.spec.id) return {};
  for (const auto& [group, outage] : outages_) {
    if (outage != Outage::kListed || !std::ranges::binary_search(table.groups, group)) continue;
    // The group may return with a cold copy from before the migration.
    groups_[group]->get_leader().refresh_view();
    schedule_outage_check();
    return {ErrorCode::kNotFound, fmt::format("table '{}' has left group {}", table.spec.name, group)};
  }
  return {};
}

Status TableRegistry::check_groups_exist(const TableContext& table) const {
  for (const GroupId group : context_.config.removed_groups) {
    if (!std::ranges::binary_search(table.groups, group)) continue;
    return {ErrorCode::kNotFound,
            fmt::format("table '{}' no longer exists in group {}, which has been removed", table.spec.name,
                        group)};
  }
  return {};
}

Status TableRegistry::check_groups(const TableContext& table) const {
  if (table.group_count <= groups_.size()) return {};
  return {ErrorCode::kUnavailable,
          fmt::format("table '{}' is stored in {} groups, but the coordinators have announced only {}",
                      table.spec.name, table.group_count, groups_.size())};
}

void TableRegistry::on_topology_change() {
  std::erase_if(unplaced_tables_, [&](const std::shared_ptr<TableContext>& table) {
    if (table->spec.pool >= context_.layouts.size()) return false;
    *table = TableContext(table->spec, context_.layouts[table->spec.pool]);
    return true;
  });
  const size_t removed_count = context_.config.removed_groups.size();
  if (std::exchange(removed_group_count_, removed_count) == removed_count) return;
  std::map<uint64_t, Status> errors;  // The order of a hash map would make simulations irreproducible.
  for (const auto& [key, table] : tables_) {
    if (Status status = check_groups_exist(*table); !status.ok())
      errors.emplace(key.second, std::move(status));
  }
  for (const auto& [creation_id, error] : errors) context_.calls.abort_table_calls(creation_id, error);
}

bool TableRegistry::on_view_change(GroupId group) {
  const LeaderLink& leader = groups_[group]->get_leader();
  const uint64_t generation = leader.get_catalog_generation();
  checked_leader_ids_.resize(groups_.size());
  const uint64_t previous_leader_id = std::exchange(checked_leader_ids_[group], leader.get_view().leader_id);
  if (previous_leader_id == leader.get_view().leader_id) return false;
  const std::vector<Branch>& branches = leader.get_view().branches;
  const uint64_t branch_id = branches.empty() ? 0 : branches.back().id;
  branch_ids_.resize(groups_.size());
  const bool has_restarted = std::exchange(branch_ids_[group], branch_id).value_or(branch_id) != branch_id;
  has_seen_restart_ |= has_restarted;
  std::vector<uint64_t> creation_ids;
  for (const auto& [key, table] : tables_) {
    if (has_restarted || table->spec.generation > generation) creation_ids.push_back(table->spec.creation_id);
  }
  std::ranges::sort(creation_ids);  // The order of a hash map would make simulations irreproducible.
  if (!creation_ids.empty()) mark_missing_tables(std::move(creation_ids));
  return has_restarted;
}

void TableRegistry::mark_missing_tables(std::vector<uint64_t> creation_ids) {
  auto on_catalog = [this, creation_ids = std::move(creation_ids)](const Result<CatalogReply>& reply) {
    for (const uint64_t creation_id : creation_ids) {
      const auto is_table = [&](const TableSpec& table) { return has_identity(table, creation_id); };
      if (!reply.ok() || std::ranges::any_of(reply->catalog.tables, is_table)) continue;
      // The groups refuse a table whose id they have passed, and a rename can bring its named identity back.
      const auto is_awaited = [&](const auto& entry) {
        const TableSpec& table = entry.second->spec;
        return table.creation_id == creation_id && table.id >= reply->catalog.next_table_id;
      };
      if (std::none_of(tables_.begin(), tables_.end(), is_awaited)) continue;
      missing_creation_ids_.insert(creation_id);
      if (!reply->is_cached) context_.calls.abort_table_calls(creation_id, make_missing_table_error());
    }
  };
  context_.calls.start_call(
      std::make_unique<CatalogCall>(context_, groups_, ListTables{}, std::move(on_catalog)),
      context_.runtime.get_time() + context_.options.timeout);
}

}  // namespace batchstore::client
