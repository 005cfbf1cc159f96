// Old disk copies that return after a takeover at which the latest stable index was on few disks.
#include "metadata/metadata_format.h"
#include "metadata/stable_index.h"
#include "protocol/leader_messages.h"
#include "simulation/scenarios/old_copy_fixture.h"

namespace batchstore::simulation {
namespace {

class StableIndexReachesOnlyHolders : public OldCopy {
 protected:
  // Ends with all holders down, no leader yet, and a copy from before the write on the primary's disk.
  void SetUp() override {
    start_with_layout({.code = "replica3", .layout_server_count = 7, .coordinators_per_group = 1});
    run_for(1s);
    const DiskSnapshot old_copy = get_primary().get_disk().take_snapshot();
    const CommitIndex write_index = make_stamp(cluster_->get_view(0).epoch, 1);
    cluster_->set_frame_hook([&](const FrameInfo& info) {
      const auto is_destination = [&](ServerId id) {
        return info.destination == cluster_->servers[id].get_name();
      };
      Heartbeat heartbeat;
      const bool is_held = decode_message(info.frame, heartbeat) &&
                           heartbeat.log.stable_index >= write_index &&
                           std::ranges::any_of(non_holders_, is_destination);
      return is_held ? FrameAction::kHold : FrameAction::kDeliver;
    });
    write_row(WriteKind::kPut, row_);
    run_for(5s);                                                      // Longer than delta_retention.
    std::ranges::for_each(cluster_->servers, &Node::begin_shutdown);  // Syncs any fold.
    run_for(3s);
    restart_coordinators();
    cluster_->set_frame_hook(nullptr);
    get_primary().get_disk().restore_snapshot(old_copy);
    for (const ServerId id : non_holders_) cluster_->servers[id].start();
  }
};

TEST_F(StableIndexReachesOnlyHolders, OldCopyReturnsAfterACurrentDiskAndAnotherTakeover) {
  run_for(5s);
  get_holder(1).start();
  run_for(5s);
  EXPECT_EQ(wait_for_call(start_read({row_})),
            ErrorCode::kUnavailable);  // One restarted holder is unverified.
  restart_coordinators();
  get_primary().start();
  run_for(5s);
  EXPECT_EQ(read_row(row_).put, 1);
}

TEST_F(StableIndexReachesOnlyHolders, OldCopyReturnsBeforeACurrentDisk) {
  run_for(5s);
  get_primary().start();
  run_for(5s);
  get_holder(1).start();
  run_for(5s);
  EXPECT_EQ(read_row(row_).put, 1);
}

TEST_F(StableIndexReachesOnlyHolders, CurrentDiskRepliesAfterTheOldCopyIsMarkedUnreachable) {
  run_for(cluster_->config.timing.lease_duration / 2);
  get_holder(1).start();  // Its promise delays its reply to the first Fence.
  wait_for_state(holders_.back(), MemberState::kUnreachable);
  ASSERT_EQ(cluster_->get_view(0).members[holders_[1]].state, MemberState::kInSync);
  run_for(5s);
  get_primary().start();
  run_for(5s);
  EXPECT_EQ(read_row(row_).put, 1);
}

TEST_F(OldCopy, IsRepairedByTheOnlyHolderThatSyncedTheStableIndex) {
  start_with_layout({.code = "replica3", .layout_server_count = 7, .timing = {.delta_retention = 20s}});
  get_holder(0).crash();
  run_for(20s);
  const DiskSnapshot old_copy = get_primary().get_disk().take_snapshot();
  write_row(WriteKind::kPut, row_);
  run_for(6s);  // The servers sync the commit after 5 s, and the stable index after 10 s.
  cluster_->world.metadata.is_available = false;  // A new epoch would make all members sync.
  get_holder(1).begin_shutdown();
  wait_until([&] { return get_holder(1).get_process() == nullptr; });
  cluster_->world.metadata.is_available = true;
  wait_for_state(holders_[1], MemberState::kUnreachable);
  get_primary().crash();
  get_primary().get_disk().restore_snapshot(old_copy);
  restart_cluster_after_power_loss();
  for (const size_t index : {0, 1}) get_holder(index).crash();
  run_for(5s);
  ASSERT_EQ(get_probe_count("membership.old_disk_demoted"), 0);
  get_holder(1).start();
  run_for(5s);
  EXPECT_EQ(read_row(row_).put, 1);
}

TEST_F(OldCopy, IsNotValidatedBySpares) {
  start_with_layout({.spares_per_group = 2, .timing = {.replacement_delay = 3s}});
  for (const size_t index : {0, 1}) get_holder(index).crash();
  wait_for_state(holders_[1], MemberState::kOut);
  intercept_frames(MessageType::kDigestRequest, FrameAction::kReset);  // Keeps these two catching up.
  for (const size_t index : {0, 1}) get_holder(index).start();
  run_for(1s);
  for (const ServerId id : non_holders_) cluster_->servers[id].crash();
  run_for(2s);
  const DiskSnapshot old_copy = get_primary().get_disk().take_snapshot();
  write_row(WriteKind::kPut, row_);
  run_for(5s);

  // Spares replace two of the four servers with the stable index, in epochs that are never resolved.
  cluster_->set_frame_hook(nullptr);
  for (const size_t index : {0, 1}) get_holder(index).crash();
  run_for(1s);
  for (const ServerId id : non_holders_) cluster_->servers[id].start();
  wait_for_state(holders_[1], MemberState::kOut);
  // A record outside the servers would expose the copy before any spare joins.
  std::ranges::for_each(cluster_->coordinators, &CoordinatorNode::erase_log_stamps);
  GroupView view = cluster_->get_view(0);
  for (Member& member : view.members) {
    member.required_stamp = 0;
    member.required_index = 0;
  }
  MetadataService& etcd = cluster_->world.metadata;
  etcd.entries[get_view_key(0)] = {encode_metadata(view), ++etcd.revision};
  etcd.entries.erase(get_stable_index_key(0));
  restart_coordinators();
  for (const size_t index : {2, 3}) get_holder(index).crash();
  get_primary().get_disk().restore_snapshot(old_copy);
  get_primary().start();
  run_for(10s);
  ASSERT_NE(cluster_->get_view(0).members[holders_[1]].server, holders_[1]);
  EXPECT_EQ(wait_for_call(start_read({row_}, 0, /*timeout=*/2s)), ErrorCode::kUnavailable);
  get_holder(2).start();
  run_for(5s);
  EXPECT_EQ(read_row(row_).put, 1);
}

// Only the row's last current holder can show that the copy lacks the write.
class OldCopyHasTheLatestStableIndex : public OldCopy {
 protected:
  // Ends with that holder down, and the copy and the evicted third holder running under a new leader.
  void SetUp() override {
    start_with_layout({.code = "replica3", .layout_server_count = 7});
    get_holder(0).crash();
    run_for(5s);
    const DiskSnapshot old_copy = get_primary().get_disk().take_snapshot();
    write_row(WriteKind::kPut, row_);
    get_holder(1).crash();
    get_primary().crash();
    get_primary().get_disk().restore_snapshot(old_copy);
    restart_coordinators();
    get_primary().start();
    get_holder(0).start();
    run_for(10s);
  }
};

TEST_F(OldCopyHasTheLatestStableIndex, ServesNothingUntilTheCurrentHolderReturns) {
  EXPECT_EQ(wait_for_call(start_read({row_})), ErrorCode::kUnavailable);
  get_holder(1).start();
  EXPECT_EQ(read_row(row_).put, 1);
}

TEST_F(OldCopyHasTheLatestStableIndex, ServesNothingIfTheCurrentHolderFailsBeforeItsRollForward) {
  intercept_frames(MessageType::kPrepare, FrameAction::kReset);
  get_holder(1).start();
  wait_for_interception();
  get_holder(1).crash();
  run_for(5s);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(start_read({row_})), ErrorCode::kUnavailable);
  get_holder(1).start();
  EXPECT_EQ(read_row(row_).put, 1);
}

TEST_F(OldCopy, LastHolderServesAfterARestartUnderTheSameLeader) {
  start_with_layout({.code = "replica3", .layout_server_count = 7});
  write_row(WriteKind::kPut, row_);
  for (const size_t index : {0, 1, 2}) get_holder(index).crash();
  run_for(5s);
  get_primary().start();
  EXPECT_EQ(read_row(row_).put, 1);
}

TEST_F(OldCopy, DoesNotBlockATakeoverAfterItsDemotion) {
  start_with_layout({.code = "replica3"});
  get_holder(0).crash();
  write_row(WriteKind::kPut, row_);
  run_for(1s);
  get_primary().crash();
  get_primary().get_disk().wipe();
  get_primary().start();
  wait_for_state(holders_.back(), MemberState::kCatchingUp);
  restart_coordinators();
  EXPECT_EQ(read_row(row_).put, 1);
}

}  // namespace
}  // namespace batchstore::simulation
