// Random faults strike while units of many rows are in flight. The pauses between the faults let puts become
// blind again, which the phases of a simulation seed rarely do.
#include <numeric>

#include "simulation/cluster/final_checks.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class UnitFaults : public Scenario, public ::testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint32_t kRowCount = 600;
  static constexpr uint32_t kDimension = 64;
  static constexpr int kEpisodeCount = 6;

  struct SavedSnapshot {
    RecordedTable reads;
    Duration end_time{};  // Of its creation.
  };

  void SetUp() override {
    seed_ = GetParam();
    ClusterOptions options{.code = random_.draw_element({"replica3", "replica3", "replica5", "simplex7"})};
    if (options.code != "simplex7") {
      options.layout_server_count =
          get_layout(options)->get_parameters().position_count + random_.draw_element({0, 1, 3});
    }
    options.read_budget = random_.draw_element({0, 20'000});
    options.timing.heartbeat_interval = 20ms;
    options.timing.lag_timeout = 40ms;
    options.timing.lease_duration = 160ms;
    options.timing.eviction_timeout = random_.draw_element({100ms, 800ms});
    options.timing.delta_retention = random_.draw_element({5ms, 50ms, 300ms});
    options.limits.skipped_holder_percent = 100;
    options.limits.deduplication_capacity = random_.draw_element({16, 256, 65536});
    options.limits.unstable_commits = random_.draw_element({512, 65536});
    options.limits.retained_delta_bytes = random_.draw_element({512U << 10U, 32U << 20U});
    options.limits.checkpoint_log_bytes = random_.draw_element({256U << 10U, 16U << 20U});
    options.limits.min_staging_bytes = random_.draw_element({0U, 256U << 10U});
    TableOptions table_options{.row_count = kRowCount, .dimension = kDimension};
    // An add is then refused for only some rows of a class.
    if (GetParam() % 4 == 3) table_options.unwritten_rows = UnwrittenRows::kError;
    start_cluster(options, {.cache_bytes = 1U << 20U}, table_options);
  }

  std::vector<int64_t> draw_distinct_ids(size_t count) {
    std::vector<int64_t> ids(kRowCount);
    std::iota(ids.begin(), ids.end(), 0);
    random_.shuffle_elements(ids);
    ids.resize(count);
    return ids;
  }

  void schedule_call(size_t client_index) {
    if (is_stopping_) {
      --worker_count_;
      return;
    }
    ClientNode& client = cluster_->clients[client_index];
    client.get_process()->get_runtime().schedule_after(
        random_.draw_log_duration(2ms, 200ms), [this, &client, client_index] {
          const auto on_complete = [this, client_index](const Status&) { schedule_call(client_index); };
          const Duration timeout = random_.draw_element<Duration>({30ms, 5s, 5s, 5s});
          std::vector<int64_t> ids = draw_distinct_ids(random_.draw_element({1, 8, 60, 150}));
          if (random_.draw_boolean(0.3)) {
            client.start_read(*table_, std::move(ids), timeout, on_complete);
            return;
          }
          const WriteKind kind = ids.size() == 1 && random_.draw_boolean(0.5)
                                     ? WriteKind::kCompareAndSet
                                     : random_.draw_element({WriteKind::kPut, WriteKind::kAdd});
          if (kind == WriteKind::kAdd) ids.push_back(ids.front());
          client.start_write(*table_, kind, std::move(ids), timeout, on_complete);
        });
  }

  void start_workers() {
    is_stopping_ = false;
    for (; worker_count_ < 4; ++worker_count_) schedule_call(worker_count_ % 2);
  }

  void stop_workers() {
    is_stopping_ = true;
    wait_until([&] { return worker_count_ == 0; });
  }

  // Stops the units at one step of the protocol.
  void hold_random_frames(const Node& node) {
    intercept_frames(
        random_.draw_element({MessageType::kPrepare, MessageType::kPrepareReply, MessageType::kCommitRequest,
                              MessageType::kCommitReply, MessageType::kHeartbeat, MessageType::kWriteReply}),
        FrameAction::kHold, random_.draw_boolean(0.7) ? node.get_name() : "");
    if (cluster_->world.events.run_until([&] { return intercepted_count_ != 0; }, 200ms))
      run_for(random_.draw_log_duration(100us, 100ms));
  }

  // Only server 0 loses data, so the losses stay within f.
  void inject_fault(ServerNode& server, const DiskSnapshot& old_disk) {
    ServerNode& victim = cluster_->servers[0];
    CoordinatorNode* leader = cluster_->find_leader(0);
    switch (random_.draw_index(9)) {
      case 0:
        return server.lose_power();
      case 1:
        return server.pause();
      case 2:
        return cluster_->world.links.isolate_host(server.get_name());
      case 3:
        return restart_cluster_after_power_loss();
      case 4:
        victim.crash();
        return random_.draw_boolean(0.5) ? victim.get_disk().wipe()
                                         : victim.get_disk().restore_snapshot(old_disk);
      case 5:
        for (int count = 0; count < 20; ++count) victim.get_disk().flip_random_bit("symbols-");
        return;
      default:
        if (leader != nullptr) random_.draw_boolean(0.7) ? leader->crash() : leader->pause();
    }
  }

  void end_faults() {
    cluster_->set_frame_hook(nullptr);
    cluster_->world.links.heal_partitions();
    const auto restart_node = [](Node& node) {
      node.resume();
      node.start();
    };
    std::ranges::for_each(cluster_->servers, restart_node);
    std::ranges::for_each(cluster_->coordinators, restart_node);
  }

  // Each row of the snapshot joins the table's history, as a read during the creation.
  void create_snapshot() {
    const Duration start_time = cluster_->world.events.get_time();
    const auto start_snapshot = [&](TableCallback on_complete) {
      cluster_->clients[0].start_snapshot(table_->spec, get_snapshot_name(snapshots_.size()), kCallTimeout,
                                          std::move(on_complete));
    };
    const auto spec = cluster_->run_call<Result<TableSpec>>(start_snapshot, 2 * kCallTimeout);
    ASSERT_EQ(spec.get_status().message, "");
    SavedSnapshot& snapshot =
        snapshots_.emplace_back(SavedSnapshot{{*spec}, cluster_->world.events.get_time()});
    snapshot.reads.spec.name = table_->spec.name;  // Selects the rows' codecs.
    const auto start_lookup = [&](StatusCallback on_complete) {
      cluster_->clients[1].start_read(snapshot.reads, draw_distinct_ids(kRowCount), kCallTimeout,
                                      std::move(on_complete));
    };
    ASSERT_EQ(cluster_->run_call<Status>(start_lookup, 2 * kCallTimeout).message, "");
    for (const auto& [id, row] : snapshot.reads.rows) {
      history::RowOperation& read = table_->get_row(id).operations.emplace_back(row.operations.front());
      read.start = start_time;
      read.end = snapshot.end_time;
    }
  }

  // Also removes the operations that the restore has undone from the history.
  void restore_last_snapshot() {
    stop_workers();
    ASSERT_TRUE(check_histories(*cluster_)) << *cluster_->monitor.get_violation();
    const auto start_restore = [&](StatusCallback on_complete) {
      cluster_->clients[0].start_restore(table_->spec, get_snapshot_name(snapshots_.size() - 1), kCallTimeout,
                                         std::move(on_complete));
    };
    ASSERT_EQ(cluster_->run_call<Status>(start_restore, 2 * kCallTimeout).message, "");
    SavedSnapshot& snapshot = snapshots_.back();
    for (auto& [id, row] : table_->rows) {
      row.newest_version = snapshot.reads.get_row(id).operations.front().version;
      row.newest_read_version = 0;
      std::erase_if(
          row.operations, [&, version = row.newest_version](const history::RowOperation& operation) {
            return operation.version > version || operation.outcome == history::Outcome::kVersionMismatch ||
                   (operation.outcome == history::Outcome::kUnknown && operation.start > snapshot.end_time);
          });
    }
    start_workers();
  }

  static std::string get_snapshot_name(size_t index) { return "snapshot" + std::to_string(index); }

  Random random_{GetParam()};
  bool is_stopping_ = false;
  size_t worker_count_ = 0;
  std::deque<SavedSnapshot> snapshots_;
};

TEST_P(UnitFaults, KeepEveryRowLinearizableAndEverySnapshotUnchanged) {
  start_workers();
  for (int episode = 0; episode < kEpisodeCount; ++episode) {
    const DiskSnapshot old_disk = cluster_->servers[0].get_disk().take_snapshot();
    run_for(random_.draw_duration(500ms, 1500ms));
    if (random_.draw_boolean(0.25)) create_snapshot();
    for (uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
      ServerNode& server = cluster_->servers[random_.draw_index(cluster_->servers.size())];
      hold_random_frames(server);
      inject_fault(server, old_disk);
      run_for(random_.draw_log_duration(1ms, 1s));
      if (random_.draw_boolean(0.5)) end_faults();
    }
    end_faults();
    if (!snapshots_.empty() && random_.draw_boolean(0.3)) {  // Servers may still be catching up.
      run_for(random_.draw_log_duration(1ms, 500ms));
      restore_last_snapshot();
    }
    ASSERT_TRUE(cluster_->wait_until_in_sync(kRecoveryTimeout)) << *cluster_->monitor.get_violation();
  }
  stop_workers();
  ASSERT_TRUE(cluster_->wait_until_quiescent(kRecoveryTimeout)) << *cluster_->monitor.get_violation();
  for (SavedSnapshot& snapshot : snapshots_) {
    ASSERT_TRUE(check_snapshot_symbols(*cluster_, cluster_->clients[1], snapshot.reads))
        << *cluster_->monitor.get_violation();
    for (const auto& [id, row] : snapshot.reads.rows)
      ASSERT_EQ(row.operations.back().version, row.operations.front().version) << "row " << id;
  }
  if (cluster_->layout->get_parameters().is_replicated) {
    EXPECT_GT(get_probe_count("primary.blind_put"), 0);
  }
}

// UNIT_FAULT_SEED_COUNT selects a longer run.
uint64_t get_unit_fault_seed_count() {
  const char* const count = std::getenv("UNIT_FAULT_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return count == nullptr ? 8 : std::stoull(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnitFaults, ::testing::Range<uint64_t>(0, get_unit_fault_seed_count()));

}  // namespace
}  // namespace batchstore::simulation
