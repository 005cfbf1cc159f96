// Trap: a snapshot shares symbols with a table that folds, repairs and restores keep replacing.
#include <gmock/gmock.h>

#include <numeric>

#include "simulation/cluster/final_checks.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

// One writer puts the numbers 1, 2, 3 and so on into pseudorandom rows, one at a time. So the state of the
// table at any instant is determined by the last number in it.
class Snapshots : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kRowCount = 60;
  using Rows = std::vector<uint64_t>;

  Snapshots() : cluster_(GetParam(), draw_options()) { std::iota(ids_.begin(), ids_.end(), 0); }

  static ClusterOptions draw_options() {
    const bool is_replicated = GetParam() % 5 == 4;
    return {.code = is_replicated ? "replica3" : "simplex7",
            .layout_server_count = is_replicated ? 5U : 14U,
            .read_budget = GetParam() % 2 == 0 ? 0U : 1000U,
            .timing = {.delta_retention = GetParam() % 3 == 0 ? 1000ms : 50ms}};
  }

  void SetUp() override {
    const auto table = cluster_.run_call<Result<TableSpec>>(
        [&](TableCallback on_complete) {
          writer_.start_creation("rows", {kRowCount, 2}, kCallTimeout, std::move(on_complete));
        },
        kRecoveryTimeout);
    ASSERT_TRUE(table.ok() && cluster_.wait_until_in_sync(kRecoveryTimeout));
    table_ = *table;
  }

  static Duration get_deadline(ClientNode& client) {
    return client.get_process()->get_runtime().get_time() + kCallTimeout;
  }
  static int64_t get_row_id(uint64_t number) { return static_cast<int64_t>(mix_bits(number) % kRowCount); }

  void start_put() {
    put_number_ = ++last_number_;
    put_id_ = get_row_id(put_number_);
    writer_.get_core().write_rows(table_, WriteKind::kPut, {&put_id_, 1},
                                  std::as_bytes(std::span(&put_number_, 1)), 0, {}, get_deadline(writer_),
                                  [this, start_time = events_.get_time()](const Status& status) {
                                    EXPECT_EQ(status.message, "");
                                    slowest_put_ = std::max(slowest_put_, events_.get_time() - start_time);
                                    acknowledged_number_ = last_number_;
                                    events_.schedule_after(10ms, [this] {
                                      if (is_writing_) start_put();
                                    });
                                  });
  }

  void start_writes() {
    is_writing_ = true;
    start_put();
    events_.run_for(random_.draw_duration(10ms, 600ms));
  }

  void stop_writes() {
    events_.run_for(random_.draw_duration(10ms, 600ms));
    is_writing_ = false;
    ASSERT_TRUE(events_.run_until([&] { return acknowledged_number_ == last_number_; }, kRecoveryTimeout));
    events_.run_for(11ms);
  }

  Rows get_rows_after(uint64_t last_number) const {
    Rows rows = base_rows_;
    for (uint64_t number = base_number_ + 1; number <= last_number; ++number)
      rows[get_row_id(number)] = number;
    return rows;
  }

  Rows read_rows(const TableSpec& table, ClientNode& client) {
    Rows rows(kRowCount);
    const auto start_read = [&](StatusCallback on_complete) {
      client.get_core().get_rows(table, ids_, std::as_writable_bytes(std::span(rows)), {},
                                 get_deadline(client), std::move(on_complete));
    };
    EXPECT_EQ(cluster_.run_call<Status>(start_read, kRecoveryTimeout).message, "");
    return rows;
  }

  Result<TableSpec> take_snapshot(const std::string& name) {
    const auto start_change = [&](TableCallback on_complete) {
      reader_.start_snapshot(table_, name, kCallTimeout, std::move(on_complete));
    };
    return cluster_.run_call<Result<TableSpec>>(start_change, kRecoveryTimeout);
  }

  void create_snapshot_during_writes() {
    start_writes();
    const uint64_t min_number = acknowledged_number_;
    const Duration start_time = events_.get_time();
    const Result<TableSpec> snapshot = take_snapshot(std::to_string(last_number_));
    creation_duration_ = events_.get_time() - start_time;
    const uint64_t max_number = last_number_;
    stop_writes();
    ASSERT_EQ(snapshot.get_status().message, "");
    const Rows rows = read_rows(*snapshot, writer_);
    const uint64_t number = std::max(std::ranges::max(rows), base_number_);
    EXPECT_THAT(number, testing::AllOf(testing::Ge(min_number), testing::Le(max_number)));
    EXPECT_EQ(rows, get_rows_after(number));
    snapshots_.emplace_back(*snapshot, rows);
  }

  void restore_newest_snapshot() {
    const auto start_restore = [&](StatusCallback on_complete) {
      reader_.start_restore(table_, snapshots_.back().first.name, kCallTimeout, std::move(on_complete));
    };
    ASSERT_EQ(cluster_.run_call<Status>(start_restore, kRecoveryTimeout).message, "");
    base_rows_ = snapshots_.back().second;
    base_number_ = last_number_;
  }

  void drop_newest_snapshot() {
    const auto start_drop = [&](auto on_complete) {
      reader_.start_command(DropTable{snapshots_.back().first}, kCallTimeout, std::move(on_complete));
    };
    EXPECT_EQ(cluster_.run_call<Result<Catalog>>(start_drop, kRecoveryTimeout).get_status().message, "");
    snapshots_.pop_back();
  }

  // A backup of `table` must get every row in which `rows` differ from `base_rows`.
  void check_row_list(const TableSpec& table, const Rows& rows, TableId base_table, const Rows& base_rows) {
    RowList list;
    const auto start_list = [&](StatusCallback on_complete) {
      reader_.get_core().list_written_rows(table, {.base_table = base_table, .end_row = kRowCount}, list,
                                           get_deadline(reader_), std::move(on_complete));
    };
    ASSERT_EQ(cluster_.run_call<Status>(start_list, kRecoveryTimeout).message, "");
    for (const int64_t id : ids_)
      EXPECT_TRUE(rows[id] == base_rows[id] || std::ranges::binary_search(list.rows, id)) << id;
  }

  void check_all_tables() {
    check_row_list(table_, get_rows_after(last_number_), 0, Rows(kRowCount));
    for (const auto& [snapshot, rows] : snapshots_) {
      check_row_list(snapshot, rows, 0, Rows(kRowCount));
      check_row_list(snapshots_.back().first, snapshots_.back().second, snapshot.id, rows);
    }
    for (ClientNode* client : {&reader_, &writer_}) {
      ASSERT_EQ(read_rows(table_, *client), get_rows_after(last_number_));
      for (const auto& [snapshot, rows] : snapshots_) ASSERT_EQ(read_rows(snapshot, *client), rows);
    }
  }

  // Each server is down in turn, so that the coded symbols are read too.
  void check_without_each_server() {
    for (ServerNode& server : cluster_.servers) {
      ASSERT_TRUE(cluster_.wait_until_quiescent(kRecoveryTimeout)) << *cluster_.monitor.get_violation();
      server.crash();
      ASSERT_NO_FATAL_FAILURE(check_all_tables());
      server.start();
    }
  }

  void schedule_random_fault() {
    events_.schedule_after(random_.draw_duration({}, 800ms), [this] {
      ServerNode& server = cluster_.servers[GetParam() % cluster_.servers.size()];
      const size_t choice = random_.draw_index(5);
      Node* node = choice == 0 ? cluster_.find_leader(0) : static_cast<Node*>(&server);
      if (node == nullptr) return;
      node->lose_power();
      if (choice == 1) server.get_disk().wipe();
      if (choice == 2 && old_disk_ != nullptr) server.get_disk().restore_snapshot(old_disk_);
      if (choice == 3) old_disk_ = server.get_disk().take_snapshot();
      events_.schedule_after(random_.draw_log_duration(10ms, 5s), [node] { node->start(); });
    });
  }

  uint64_t count_symbols() const {
    uint64_t symbol_count = 0;
    for (const ServerNode& server : cluster_.servers) symbol_count += server.get_status().symbol_count;
    return symbol_count;
  }

  SimulatedCluster cluster_;
  EventQueue& events_ = cluster_.world.events;
  Random& random_ = events_.get_random();
  ClientNode& writer_ = cluster_.add_client({.cache_bytes = 0});
  ClientNode& reader_ = cluster_.add_client({.cache_bytes = size_t{1} << 20U});
  std::vector<int64_t> ids_ = std::vector<int64_t>(kRowCount);
  TableSpec table_;
  std::vector<std::pair<TableSpec, Rows>> snapshots_;
  DiskSnapshot old_disk_;

  Rows base_rows_ = Rows(kRowCount);  // Before the puts after base_number_.
  uint64_t base_number_ = 0;
  uint64_t last_number_ = 0;
  uint64_t acknowledged_number_ = 0;
  uint64_t put_number_ = 0;
  int64_t put_id_ = 0;
  bool is_writing_ = false;
  Duration slowest_put_{};
  Duration creation_duration_{};
};

TEST_P(Snapshots, KeepOneInstantThroughFaultsRestoresAndDrops) {
  for (int step = 0; step < 12; ++step) {
    SCOPED_TRACE(step);
    schedule_random_fault();
    if (snapshots_.empty() || random_.draw_boolean(0.5)) {
      ASSERT_NO_FATAL_FAILURE(create_snapshot_during_writes());
    } else {
      start_writes();
      stop_writes();
      ASSERT_NO_FATAL_FAILURE(check_all_tables());
      schedule_random_fault();
      ASSERT_NO_FATAL_FAILURE(restore_newest_snapshot());
      if (random_.draw_boolean(0.5)) drop_newest_snapshot();
    }
    ASSERT_NO_FATAL_FAILURE(check_all_tables());
  }
  events_.run_for(6s);
  check_without_each_server();
  EXPECT_EQ(cluster_.monitor.get_violation().value_or(""), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Snapshots, testing::Range<uint64_t>(0, 30));

class HealthySnapshots : public Snapshots {};

TEST_P(HealthySnapshots, PauseWritesBrieflyAndStoreOnlyChangedSymbols) {
  ASSERT_NO_FATAL_FAILURE(create_snapshot_during_writes());
  slowest_put_ = {};  // The first puts wait for the start-up.
  drop_newest_snapshot();
  ASSERT_NO_FATAL_FAILURE(create_snapshot_during_writes());
  EXPECT_LT(slowest_put_, 250ms);
  EXPECT_LT(creation_duration_, 1s);
  drop_newest_snapshot();

  ASSERT_TRUE(cluster_.wait_until_quiescent(kRecoveryTimeout));
  const uint64_t symbol_count = count_symbols();
  snapshots_.emplace_back(*take_snapshot("idle"), Rows());
  start_put();
  events_.run_for(5s);
  const uint64_t changed_count = count_symbols();
  drop_newest_snapshot();
  events_.run_for(100ms);
  EXPECT_EQ(changed_count - count_symbols(), cluster_.layout->get_parameters().distance);
  EXPECT_GE(count_symbols(), symbol_count);
}

TEST_P(HealthySnapshots, AnOldDiskFoldsNoDeltaThatTheFirstOfTwoRestoresRolledBack) {
  const auto create_snapshot = [&] { snapshots_.emplace_back(*take_snapshot("empty"), Rows(kRowCount)); };
  ServerNode& server = cluster_.servers[0];
  create_snapshot();
  start_writes();
  old_disk_ = server.get_disk().take_snapshot();
  stop_writes();
  ASSERT_NO_FATAL_FAILURE(restore_newest_snapshot());
  drop_newest_snapshot();
  create_snapshot();
  ASSERT_NO_FATAL_FAILURE(restore_newest_snapshot());
  server.crash();
  server.get_disk().restore_snapshot(old_disk_);
  server.start();
  events_.run_for(3s);
  check_without_each_server();
}

TEST_P(HealthySnapshots, AreCompletedIfTheirCreatorCrashes) {
  reader_.start_snapshot(table_, "orphan", kCallTimeout, [](const Result<TableSpec>&) {});
  ASSERT_TRUE(events_.run_until([&] { return cluster_.get_catalog().tables.size() == 2; }, kCallTimeout));
  reader_.crash();
  start_writes();
  stop_writes();
  EXPECT_LT(slowest_put_, 1500ms);
  events_.run_for(2s);
  ASSERT_EQ(cluster_.get_catalog().tables.size(), 2);
  EXPECT_TRUE(is_published(cluster_.get_catalog().tables.back().state));
}

INSTANTIATE_TEST_SUITE_P(Seeds, HealthySnapshots, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace batchstore::simulation
