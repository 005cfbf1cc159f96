// An old copy that passes the disk check, while the row's only current holder has an acknowledged write as a
// pending delta.
#include "simulation/scenarios/old_copy_fixture.h"

namespace batchstore::simulation {
namespace {

class Verification : public OldCopy {
 protected:
  // Leaves the primary and holder 1 in sync.
  void SetUp() override {
    start_with_layout({.code = "replica3", .layout_server_count = 7});
    get_holder(0).crash();
    run_for(5s);
  }

  // Ends with a new leader, all holders down, and `disk` on the primary.
  void restart_without_holders(const DiskSnapshot& disk) {
    std::ranges::for_each(cluster_->servers, &Node::lose_power);
    restart_coordinators();
    cluster_->world.metadata.is_available = true;
    get_primary().get_disk().restore_snapshot(disk);
    for (const ServerId id : non_holders_) cluster_->servers[id].start();
  }

  void write_row_and_restore_old_copy() {
    const DiskSnapshot old_copy = get_primary().get_disk().take_snapshot();
    write_row(WriteKind::kPut, row_);
    restart_without_holders(old_copy);
  }

  void check_row_waits_for_holder(uint64_t expected_put) {
    get_primary().start();
    run_for(10s);
    EXPECT_EQ(wait_for_call(start_read({row_})), ErrorCode::kUnavailable);
    get_holder(1).start();
    run_for(5s);
    EXPECT_EQ(read_row(row_).put, expected_put);
  }
};

TEST_F(Verification, CurrentHolderAndOldCopyReportInDifferentEpochs) {
  write_row_and_restore_old_copy();
  get_holder(1).start();
  run_for(10s);
  get_holder(1).crash();
  run_for(5s);
  get_holder(0).start();
  check_row_waits_for_holder(1);
}

TEST_F(Verification, OldCopyDoesNotJustifyAPromotion) {
  get_holder(0).start();
  wait_until([&] { return get_probe_count("catch_up.finished") != 0; });
  cluster_->world.metadata.is_available = false;
  run_for(1s);
  ASSERT_EQ(cluster_->get_view(0).members[holders_[0]].state, MemberState::kCatchingUp);
  write_row_and_restore_old_copy();
  get_holder(0).start();
  check_row_waits_for_holder(1);
}

TEST_F(Verification, SupersededDeltaOfAnOldCopyDoesNotReplaceTheWrite) {
  const DiskSnapshot without_delta = get_primary().get_disk().take_snapshot();
  intercept_frames(MessageType::kPrepare, FrameAction::kReset);
  cluster_->clients[1].start_write(*table_, WriteKind::kPut, {row_}, 50ms, [](const Status&) {});
  wait_for_interception();
  run_for(60ms);
  get_primary().crash();
  cluster_->set_frame_hook(nullptr);
  const DiskSnapshot with_delta = get_primary().get_disk().take_snapshot();
  get_primary().get_disk().restore_snapshot(without_delta);
  get_primary().start();
  write_row(WriteKind::kPut, row_);
  restart_without_holders(with_delta);
  check_row_waits_for_holder(2);
}

TEST_F(Verification, EndsWhenALostHolderStartsWithAnEmptyDisk) {
  write_row(WriteKind::kPut, row_);
  restart_without_holders(get_primary().get_disk().take_snapshot());
  get_holder(1).get_disk().wipe();
  check_row_waits_for_holder(1);
}

}  // namespace
}  // namespace batchstore::simulation
