#include "simulation/simulate/group_removal.h"

#include <spdlog/spdlog.h>

#include "simulation/cluster/final_checks.h"

namespace batchstore::simulation {

using namespace std::chrono_literals;

// The first group leads its pool's operations, so its removal has the most effects.
GroupRemoval::GroupRemoval(SimulatedCluster& cluster)
    : cluster_(cluster),
      group_(random_.draw_boolean(0.5) ? 0 : random_.draw_index(cluster.config.group_count)) {}

std::vector<TableSpec> GroupRemoval::list_stored_tables() const {
  std::vector<TableSpec> tables = cluster_.get_catalog().tables;
  std::erase_if(tables, [&](const TableSpec& table) {
    return !std::ranges::binary_search(table.list_groups(), group_);
  });
  return tables;
}

std::string GroupRemoval::draw_destination_pool() {
  const ClusterConfig& config = cluster_.config;
  const GroupId group = (group_ + random_.draw_integer(1, config.group_count - 1)) % config.group_count;
  const std::string name = config.get_pool(config.get_pool_id(group)).pool_name;
  return name.empty() ? kDefaultPoolName : name;
}

void GroupRemoval::start_step(ClientNode& client, Duration timeout, std::function<bool()> should_continue,
                              StatusCallback on_complete) {
  const auto set_group_use = [&](GroupUse use) {
    spdlog::info("setting the use of group {} to {}", group_, static_cast<int>(use));
    client.start_command(SetGroupUse{group_, use, cluster_.config.get_pool_id(group_)}, timeout,
                         [on_complete = std::move(on_complete)](const Result<Catalog>& catalog) mutable {
                           on_complete(catalog.get_status());
                         });
  };
  const GroupUse use = get_group_use();
  if (use == GroupUse::kRetired) {
    if (!list_stored_tables().empty()) cluster_.monitor.report_violation("a retired group stores a table");
    return on_complete({});
  }
  if (use == GroupUse::kOpen) return set_group_use(GroupUse::kClosed);
  if (may_reopen_ && random_.draw_boolean(0.05)) return set_group_use(GroupUse::kOpen);
  std::vector<TableSpec> tables = list_stored_tables();
  std::erase_if(tables, [](const TableSpec& table) {
    return table.parent_id != 0 || !is_published(table.state) || table.is_temporary();
  });
  // The leader must refuse a retirement while the group stores any entry.
  if (tables.empty() || random_.draw_boolean(0.1)) return set_group_use(GroupUse::kRetired);
  const TableSpec table = random_.draw_element(tables);
  spdlog::info("migrating table {} out of group {}", table.id, group_);
  client.get_core().migrate_table(
      table, draw_destination_pool(),
      [should_continue = std::move(should_continue)](uint64_t, uint64_t) { return should_continue(); },
      std::move(on_complete));
}

bool GroupRemoval::run_steps_until(ClientNode& client, absl::FunctionRef<bool()> is_finished) {
  may_reopen_ = false;
  return cluster_.wait_until_clear(
      [&]() -> std::optional<std::string> {
        cluster_.world.events.run_for(random_.draw_duration(0ms, 500ms));
        if (is_finished()) return std::nullopt;
        const auto status = cluster_.run_call<Status>(
            [&](auto on_complete) {
              start_step(
                  client, kRecoveryTimeout, [] { return true; }, std::move(on_complete));
            },
            2 * kRecoveryTimeout);
        return fmt::format("the removal of group {} is unfinished: {}", group_, status.message);
      },
      kRecoveryTimeout + kOperationLeaseDuration);
}

bool GroupRemoval::empty_group(ClientNode& client) {
  return run_steps_until(client,
                         [&] { return get_group_use() != GroupUse::kOpen && list_stored_tables().empty(); });
}

// As in a repeated command, an unacknowledged retirement is submitted again.
bool GroupRemoval::retire_group(ClientNode& client) {
  if (!run_steps_until(client, [&] { return get_group_use() == GroupUse::kRetired; })) return false;
  const SetGroupUse command{group_, GroupUse::kRetired, cluster_.config.get_pool_id(group_)};
  const auto catalog = cluster_.run_call<Result<Catalog>>(
      [&](auto on_complete) { client.start_command(command, kRecoveryTimeout, std::move(on_complete)); },
      2 * kRecoveryTimeout);
  if (!catalog.ok())
    cluster_.monitor.report_violation("a retirement failed without faults: " + catalog.get_status().message);
  return catalog.ok();
}

void GroupRemoval::remove_nodes() {
  const ClusterConfig config = cluster_.make_config_without_group(group_);
  for (size_t index = config.coordinators.size(); index-- > 0;) {
    if (config.coordinators[index].is_removed) continue;
    spdlog::info("restart {} without group {}", cluster_.coordinators[index].get_name(), group_);
    cluster_.coordinators[index].restart_with_config(config);
    cluster_.world.events.run_for(random_.draw_log_duration(5ms, 500ms));
    if (!cluster_.wait_until_in_sync(kRecoveryTimeout)) return;
  }
  spdlog::info("stop the nodes of group {}", group_);
  cluster_.stop_group(group_);
}

}  // namespace batchstore::simulation
