// The part of Workload that changes the catalog.
#include <spdlog/spdlog.h>

#include "simulation/cluster/final_checks.h"
#include "simulation/simulate/random_options.h"
#include "simulation/simulate/workload.h"

namespace batchstore::simulation {
namespace {

constexpr size_t kMaxLiveTables = 4;

}  // namespace

bool Workload::add_initial_table(bool is_imported) {
  const auto status = cluster_.run_call<Status>(
      [&](auto on_complete) {
        start_new_table(cluster_.clients.front(), is_imported, kRecoveryTimeout, std::move(on_complete));
      },
      2 * kRecoveryTimeout);
  if (!status.ok()) cluster_.monitor.report_violation("a new table failed without faults: " + status.message);
  return status.ok() && (!state_ || state_->create_tables(cluster_.clients.front())) &&
         (!keys_ || keys_->create_tables(cluster_.clients.front()));
}

void Workload::start_new_table(ClientNode& client, bool is_imported, Duration timeout,
                               StatusCallback on_complete) {
  const std::string name = (is_imported ? "imported" : "created") + std::to_string(table_name_count_++);
  const PoolId pool = cluster_.draw_active_pool();
  const std::string pool_name = cluster_.config.get_pool(pool).pool_name;
  const TableOptions options =
      draw_table_options(random_, cluster_.layouts[pool]->get_parameters(), is_imported);
  spdlog::info("adding table {}", name);
  TableCallback on_table = [this,
                            on_complete = std::move(on_complete)](const Result<TableSpec>& spec) mutable {
    if (spec.ok()) add_target_once(*spec);
    if (!spec.ok()) spdlog::info("the table was not added: {}", spec.get_status().message);
    on_complete(spec.get_status());
  };
  is_imported ? start_import(client, name, options, pool_name, std::move(on_table))
              : client.start_creation(name, options, timeout, std::move(on_table), pool_name);
}

// `client` runs part 0, and random clients run the others. Any part's success acknowledges the table.
void Workload::start_import(ClientNode& client, const std::string& name, const TableOptions& options,
                            const std::string& pool_name, TableCallback on_complete) {
  const uint32_t part_count = random_.draw_element({1U, 1U, 2U, 3U, 5U});
  client.start_import(name, options, std::move(on_complete), {0, part_count}, pool_name);
  for (uint32_t index = 1; index < part_count; ++index) {
    const auto on_table = [this](const Result<TableSpec>& spec) {
      if (spec.ok()) add_target_once(*spec);
    };
    cluster_.clients[random_.draw_index(cluster_.clients.size())].start_import(
        name, options, on_table, {index, part_count}, pool_name);
  }
}

void Workload::add_target_once(const TableSpec& spec) {
  const auto is_same_table = [&](const RecordedTable& table) {
    return table.spec.get_origin_id() == spec.get_origin_id();
  };
  if (std::ranges::none_of(cluster_.tables, is_same_table)) add_target(spec);
}

// The added rows are used once etcd has them, which after a timeout is before every group has applied the
// resize.
void Workload::adopt_added_rows() {
  for (const TableSpec& stored : cluster_.get_catalog().tables) {
    for (Target& target : targets_) {
      TableSpec& spec = target.table->spec;
      if (spec.get_origin_id() != stored.get_origin_id() ||
          spec.options.row_count >= stored.options.row_count)
        continue;
      const auto draw_row = [&] {
        return static_cast<int64_t>(
            random_.draw_integer(spec.options.row_count, stored.options.row_count - 1));
      };
      target.hot_rows.push_back(draw_row());
      std::generate_n(std::back_inserter(target.cold_rows), 10, draw_row);
      spec = stored;
    }
  }
}

// A migration that is still running at the end of a phase is cancelled.
void Workload::start_migration(Worker& worker, const Target& target) {
  // Until then, every call on a table that has moved begins at its earlier entry.
  if (random_.draw_boolean(0.5)) {
    for (Target& other : targets_) adopt_migration(cluster_.get_catalog(), other.table->spec);
  }
  TableSpec spec = state_ && random_.draw_boolean(0.5) ? state_->get_table() : target.table->spec;
  if (keys_ && random_.draw_boolean(0.5)) spec = keys_->get_table();
  const std::string pool_name = cluster_.config.get_pool(cluster_.draw_active_pool()).pool_name;
  const Duration cancel_time =
      cluster_.world.events.get_time() +
      (random_.draw_boolean(0.15) ? random_.draw_duration({}, std::chrono::seconds(1)) : kRecoveryTimeout);
  spdlog::info("migrating table {} to pool {}", spec.id, pool_name);
  worker.call = worker.client->get_core().migrate_table(
      spec, pool_name,
      [this, cancel_time](uint64_t, uint64_t) {
        return is_running_ && cluster_.world.events.get_time() < cancel_time;
      },
      [this, &worker](const Status& status) {
        spdlog::info("the migration has ended: {}", status.ok() ? "the table is in place" : status.message);
        schedule_call(worker);
      });
}

void Workload::start_table_change(Worker& worker, Duration timeout) {
  adopt_added_rows();
  if (random_.draw_boolean(0.25)) {
    const TableSpec& spec = targets_[random_.draw_index(targets_.size())].table->spec;
    const uint64_t row_count = spec.options.row_count + random_.draw_element({1, 20, 1000, 1'000'000});
    return worker.client->start_command(ResizeTable{spec, row_count}, timeout,
                                        [this, &worker](const Result<Catalog>&) {
                                          adopt_added_rows();
                                          schedule_call(worker);
                                        });
  }
  if (targets_.size() - dropped_tables_.size() < kMaxLiveTables && random_.draw_boolean(0.7)) {
    return start_new_table(*worker.client, random_.draw_boolean(0.7), timeout,
                           [this, &worker](const Status&) { schedule_call(worker); });
  }
  // The first table is never dropped.
  const size_t index = random_.draw_index(targets_.size());
  RecordedTable& table = *targets_[index].table;
  if (index == 0 || is_dropped(table)) return schedule_call(worker);
  spdlog::info("dropping table {}", table.spec.id);
  table.may_be_dropped = true;
  worker.client->start_command(
      DropTable{table.spec}, timeout,
      [this, &worker, id = table.spec.get_origin_id()](const Result<Catalog>& catalog) {
        if (catalog.ok()) dropped_tables_.push_back(id);
        schedule_call(worker);
      });
}

void Workload::reconcile_catalog() {
  const std::vector<TableSpec> stored = cluster_.get_catalog().tables;
  if (has_migrations_) adopt_added_rows();
  for (const RecordedTable& table : cluster_.tables) {
    const bool is_stored = find_current_entry(stored, table.spec.get_origin_id()) != nullptr;
    if (is_stored ? is_dropped(table) : !table.may_be_dropped) {
      cluster_.monitor.report_violation(
          fmt::format("the catalog lost the creation or the drop of table {}", table.spec.id));
    }
  }
  // A creation or import that reported a failure may have succeeded. If its table is visible, it must be
  // whole.
  for (const TableSpec& spec : stored) {
    if (NameWorkload::owns_table(spec) || KeyedWorkload::owns_table(spec) ||
        (state_ && state_->owns_table(spec)))
      continue;
    if (is_published(spec.state) && !spec.is_snapshot() && !spec.has_moved()) add_target_once(spec);
  }
}

}  // namespace batchstore::simulation
