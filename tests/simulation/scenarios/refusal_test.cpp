// A write is reported as refused if, and only if, none of its attempts can apply.

#include "placement/placement.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class Refusals : public SnapshotScenario {
 protected:
  void SetUp() override {
    start_cluster({});
    cluster_->world.links.get_options().datagram_capacity = 1444;
    create_source({.row_count = 1, .dimension = 1});
  }

  // Loses the call's first datagram, which the client cannot tell from a delay.
  ErrorCode run_delayed_compare_and_set(Version expected_version) {
    cluster_->set_frame_hook([this](const FrameInfo& info) {
      const bool is_held =
          get_message_type(info.frame) == MessageType::kWriteRequest && intercepted_count_++ == 0;
      return is_held ? FrameAction::kHold : FrameAction::kDeliver;
    });
    auto& client = cluster_->clients[1];
    const auto start_call = [&](StatusCallback on_complete) {
      client.get_core().write_rows(
          source_, WriteKind::kCompareAndSet, ids_, std::as_bytes(std::span(row_)), expected_version, {},
          client.get_process()->get_runtime().get_time() + kCallTimeout, std::move(on_complete));
    };
    return cluster_->run_call<Status>(start_call, 2 * kCallTimeout).code;
  }

  // Starts an Adagrad step, and drops its table or its state while the step's PREPAREs are held.
  ErrorCode run_step_during_drop(bool drops_state) {
    const TableSpec state =
        run_command(CreateOptimizerState{source_, OptimizerKind::kAdagrad})->tables.back();
    intercept_frames(MessageType::kPrepare, FrameAction::kHold);
    const auto call = std::make_shared<std::optional<Status>>();
    auto& client = cluster_->clients[1];
    client.get_core().update_rows(source_, {{.kind = OptimizerKind::kAdagrad, .learning_rate = 1}, state.id},
                                  ids_, std::as_bytes(std::span(row_)), {},
                                  client.get_process()->get_runtime().get_time() + kCallTimeout,
                                  [call](const Status& status) { *call = status; });
    wait_for_interception();
    drop_table(drops_state ? state : source_);
    cluster_->set_frame_hook(nullptr);
    return wait_for_call(call);
  }

  // Starts an add whose frames of `type` are lost until the disks are full.
  PendingCall start_add_before_disks_fill(MessageType type) {
    set_disk_capacities(uint64_t{8} << 20U);
    run_for(2s);
    drop_table(source_);
    create_source({.row_count = 2400, .dimension = 4096});
    intercept_frames(type, FrameAction::kReset, cluster_->clients[0].get_name());
    PendingCall call = start_write(WriteKind::kAdd, {kRow});
    wait_for_interception();
    EXPECT_EQ(put_value(ids_, 1), ErrorCode::kDiskFull);
    set_disk_capacities(uint64_t{7} << 20U);
    run_for(2s);
    EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {kRow}, 1)), ErrorCode::kDiskFull);
    cluster_->set_frame_hook(nullptr);
    return call;
  }

  void heal_partitions_after(Duration delay) {
    cluster_->world.events.schedule_after(delay, [this] { cluster_->world.links.heal_partitions(); });
  }

  void set_disk_capacities(uint64_t capacity_bytes) {
    for (ServerNode& server : cluster_->servers)
      server.get_disk().get_behavior().capacity_bytes = capacity_bytes;
  }

  std::vector<float> row_{7};
};

TEST_F(Refusals, AMismatchSettlesADelayedAttempt) {
  create_snapshot("empty");
  restore_snapshot("empty");
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  EXPECT_EQ(run_delayed_compare_and_set(0), ErrorCode::kVersionMismatch);
}

TEST_F(Refusals, AMismatchSettlesADelayedAttemptAfterTheClientHasLostItsLeader) {
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  cluster_->world.events.schedule_after(1ms, [this] {
    CoordinatorNode* const leader = cluster_->find_leader(0);
    for (CoordinatorNode& coordinator : cluster_->coordinators) {
      if (&coordinator != leader)
        cluster_->world.links.block_link(cluster_->clients[1].get_name(), coordinator.get_name());
    }
    leader->crash();
  });
  heal_partitions_after(3s);
  EXPECT_EQ(run_delayed_compare_and_set(0), ErrorCode::kVersionMismatch);
}

TEST_F(Refusals, AMismatchWithAFutureVersionSettlesNoDelayedAttempt) {
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  EXPECT_EQ(run_delayed_compare_and_set(make_stamp(cluster_->get_view(0).epoch + 1, 1)),
            ErrorCode::kOutcomeUnknown);
}

class RefusalsInTwoGroups : public Refusals {
 protected:
  void SetUp() override {
    start_cluster({.layout_server_count = 14});
    cluster_->world.links.get_options().datagram_capacity = 1444;
    create_source({.row_count = 1000, .dimension = 1});
  }

  int64_t find_row_in_group(const TableSpec& table, GroupId group) const {
    const Placement placement(table, cluster_->layout->get_parameters());
    int64_t id = 0;
    while (placement.locate_row(id).group != group) ++id;
    return id;
  }

  void isolate_second_group_from_etcd() {
    for (const size_t index : {2, 3})
      cluster_->world.links.block_link(cluster_->coordinators[index].get_name(), kMetadataHost);
  }
  void create_table_without_second_group() {
    ids_ = {find_row_in_group(source_, 1)};
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    isolate_second_group_from_etcd();
    cluster_->clients[0].start_creation("other", {.row_count = 1, .dimension = 1}, kCallTimeout,
                                        [](const Result<TableSpec>&) {});
    run_for(1500ms);
  }
  PendingCall start_restore_without_second_group() {
    ids_ = {find_row_in_group(source_, 1)};
    create_snapshot("empty");
    EXPECT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    isolate_second_group_from_etcd();
    const auto restore = std::make_shared<std::optional<Status>>();
    // The restore call outlasts a compare-and-set that retries until its timeout.
    cluster_->clients[0].start_restore(source_, "empty", 2 * kCallTimeout,
                                       [restore](const Status& status) { *restore = status; });
    run_for(1500ms);
    refresh_source();
    return restore;
  }
};

TEST_F(RefusalsInTwoGroups, AGroupThatLacksARestoreReportsNoMismatchToItsIncarnation) {
  const PendingCall restore = start_restore_without_second_group();
  EXPECT_EQ(run_delayed_compare_and_set(0), ErrorCode::kOutcomeUnknown);
  cluster_->world.links.heal_partitions();
  ASSERT_EQ(wait_for_call(restore), ErrorCode::kOk);
  EXPECT_EQ(run_delayed_compare_and_set(0), ErrorCode::kOk);  // As the delayed attempt would.
}

TEST_F(RefusalsInTwoGroups, ARetryAppliesOnceItsGroupHasTheRestore) {
  const PendingCall restore = start_restore_without_second_group();
  heal_partitions_after(3s);
  EXPECT_EQ(run_delayed_compare_and_set(0), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(restore), ErrorCode::kOk);
  EXPECT_EQ(read_values(source_), row_);
}

TEST_F(RefusalsInTwoGroups, AMismatchSettlesADelayedAttemptWhileItsGroupLacksAnotherTable) {
  create_table_without_second_group();
  EXPECT_EQ(run_delayed_compare_and_set(0), ErrorCode::kVersionMismatch);
}

TEST_F(Refusals, ATakeoverLeavesARefusedWriteInNoDoubt) {
  table_ = &cluster_->add_table(
      run_command(
          CreateTable{"strict", {.row_count = 10, .dimension = 256, .unwritten_rows = UnwrittenRows::kError}})
          ->tables.back());
  intercept_frames(MessageType::kCommitRequest, FrameAction::kHold);
  const PendingCall call = start_write(WriteKind::kAdd, {kRow, kRow});
  wait_for_interception();
  cluster_->find_leader(0)->crash();
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(call), ErrorCode::kUnwrittenRow);
}

TEST_F(Refusals, AStepCompletesIfItsStateIsDroppedDuringItsReplication) {
  EXPECT_EQ(run_step_during_drop(true), ErrorCode::kOk);
  EXPECT_EQ(read_values(source_), std::vector<float>{-1});
}

TEST_F(Refusals, AStepFailsIfItsTableIsDroppedDuringItsReplication) {
  EXPECT_EQ(run_step_during_drop(false), ErrorCode::kNotFound);
}

TEST_F(Refusals, FullDisksDoNotHideACommittedAttempt) {
  EXPECT_EQ(wait_for_call(start_add_before_disks_fill(MessageType::kWriteReply)), ErrorCode::kOk);
}

TEST_F(Refusals, AWriteInDoubtWaitsForDiskSpace) {
  const PendingCall call = start_add_before_disks_fill(MessageType::kWriteRequest);
  run_for(3s);
  drop_table(source_);
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
}

}  // namespace
}  // namespace batchstore::simulation
