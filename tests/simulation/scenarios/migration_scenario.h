// The fixture of the migrations between a coded pool of two groups and a replicated pool.
#pragma once

#include <set>

#include "simulation/cluster/final_checks.h"
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {

inline constexpr GroupId kDestinationGroup = 2;

class Migration : public CatalogScenario {
 protected:
  void start_pools(const TableOptions& options = {.row_count = 1000, .dimension = 256},
                   uint32_t read_budget = 0) {
    start_cluster(
        {.layout_server_count = 14,
         .read_budget = read_budget,
         .later_pools = {{.code = "replica3", .layout_server_count = 5, .read_budget = read_budget}}},
        {}, options);
    table_->may_migrate = true;
    migrator_ = &cluster_->add_client({.cache_bytes = 0});
  }

  PendingCall start_migration(const std::string& pool = "pool1") {
    auto call = std::make_shared<std::optional<Status>>();
    migrator_->get_core().migrate_table(
        table_->spec, pool, [this](uint64_t, uint64_t) { return !is_cancelled_; },
        [call](const Status& status) { *call = status; });
    return call;
  }

  Status wait_for_migration(const PendingCall& call) {
    EXPECT_TRUE(cluster_->world.events.run_until([&] { return call->has_value(); }, 5 * kRecoveryTimeout));
    return call->value_or(Status{ErrorCode::kTimeout, "the migration has not ended"});
  }

  void put_rows(int64_t first_id, size_t count) {
    ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, make_id_range(first_id, count))), ErrorCode::kOk);
  }

  // Puts `row_count` random rows below `id_limit` in a closed loop, until is_writing_ is cleared.
  void start_writer(size_t row_count, int64_t id_limit, Duration think_time = 1ms) {
    const auto first_id =
        static_cast<int64_t>(cluster_->world.events.get_random().draw_index(id_limit - row_count));
    const Duration start_time = cluster_->world.events.get_time();
    ++open_write_count_;
    ClientNode& client = cluster_->clients[0];
    client.start_write(*table_, WriteKind::kPut, make_id_range(first_id, row_count), kCallTimeout,
                       [=, this, &client](const Status& status) {
                         EXPECT_EQ(status.message, "");
                         slowest_write_ =
                             std::max(slowest_write_, cluster_->world.events.get_time() - start_time);
                         client.get_process()->get_runtime().schedule_after(think_time, [=, this] {
                           --open_write_count_;
                           if (is_writing_) start_writer(row_count, id_limit, think_time);
                         });
                       });
  }

  void stop_writers() {
    is_writing_ = false;
    wait_until([&] { return open_write_count_ == 0; });
  }

  TableSpec get_entry() const {
    return *find_current_entry(cluster_->get_catalog().tables, table_->spec.get_origin_id());
  }
  bool has_entry(MigrationRole role, std::optional<TableState> state = {}) const {
    return std::ranges::any_of(cluster_->get_catalog().tables, [&](const TableSpec& table) {
      return table.migration_role == role && table.state == state.value_or(table.state);
    });
  }
  void wait_for_entry(MigrationRole role, std::optional<TableState> state = {}) {
    wait_until([&] { return has_entry(role, state); });
  }

  ClientNode* migrator_ = nullptr;
  bool is_cancelled_ = false;
  bool is_writing_ = true;
  size_t open_write_count_ = 0;
  Duration slowest_write_{};
  std::set<std::string> delayed_hosts_;
};

}  // namespace batchstore::simulation
