// The fixture of the scenarios that snapshot and restore a table. Its rows have no recorded history.
#pragma once

#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {

class SnapshotScenario : public CatalogScenario {
 protected:
  ClientCore& get_core() { return cluster_->clients[1].get_core(); }
  Duration get_deadline(Duration timeout = kCallTimeout) {
    return cluster_->clients[1].get_process()->get_runtime().get_time() + timeout;
  }

  void create_source(const TableOptions& options) {
    const auto start_creation = [&](TableCallback on_complete) {
      cluster_->clients[0].start_creation("source", options, kCallTimeout, std::move(on_complete));
    };
    source_ = *cluster_->run_call<Result<TableSpec>>(start_creation, kCallTimeout);
    ids_ = make_id_range(0, options.row_count);
  }

  // Sets every element of the rows `ids` of source_ to `value`.
  PendingCall start_put(const std::vector<int64_t>& ids, float value) {
    auto call = std::make_shared<std::optional<Status>>();
    const auto inputs = std::make_shared<std::pair<std::vector<int64_t>, std::vector<float>>>(
        ids, std::vector<float>(ids.size() * source_.options.dimension, value));
    get_core().write_rows(source_, WriteKind::kPut, inputs->first, std::as_bytes(std::span(inputs->second)),
                          0, {}, get_deadline(), [call, inputs](const Status& status) { *call = status; });
    return call;
  }
  ErrorCode put_value(const std::vector<int64_t>& ids, float value) {
    return wait_for_call(start_put(ids, value));
  }

  // Returns the elements of the rows ids_.
  std::vector<float> read_values(const TableSpec& table) {
    std::vector<float> values(ids_.size() * table.options.dimension);
    const auto start_lookup = [&](StatusCallback on_complete) {
      get_core().get_rows(table, ids_, std::as_writable_bytes(std::span(values)), {}, get_deadline(),
                          std::move(on_complete));
    };
    EXPECT_EQ(cluster_->run_call<Status>(start_lookup, 2 * kCallTimeout).message, "");
    return values;
  }

  void start_snapshot(const std::string& name) {
    snapshot_.reset();
    cluster_->clients[0].start_snapshot(source_, name, kCallTimeout,
                                        [this](const Result<TableSpec>& snapshot) { snapshot_ = snapshot; });
  }
  TableSpec wait_for_snapshot() {
    wait_until([&] { return snapshot_.has_value(); });
    const Result<TableSpec> snapshot = snapshot_.value_or(Status{ErrorCode::kTimeout, "no result"});
    EXPECT_EQ(snapshot.get_status().message, "");
    return snapshot.ok() ? *snapshot : TableSpec{};
  }
  TableSpec create_snapshot(const std::string& name) {
    start_snapshot(name);
    return wait_for_snapshot();
  }

  void restore_snapshot(const std::string& name) {
    const auto start_restore = [&](StatusCallback on_complete) {
      cluster_->clients[0].start_restore(source_, name, kCallTimeout, std::move(on_complete));
    };
    EXPECT_EQ(cluster_->run_call<Status>(start_restore, 2 * kCallTimeout).message, "");
  }

  // Like Table::refresh_info.
  void refresh_source() { source_ = *cluster_->get_catalog().find_table(source_.id); }

  void drop_table(const TableSpec& table) {
    EXPECT_EQ(run_command(DropTable{table}).get_status().message, "");
  }

  TableSpec source_;
  std::vector<int64_t> ids_;
  std::optional<Result<TableSpec>> snapshot_;  // The result of the last start_snapshot.
};

}  // namespace batchstore::simulation
