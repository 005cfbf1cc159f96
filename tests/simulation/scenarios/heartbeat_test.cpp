// Heartbeats as datagrams, which can be lost or repeated, and can overtake the stream.
#include "protocol/leader_messages.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class DatagramHeartbeats : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.code = "simplex15"});
    cluster_->world.links.get_options().datagram_capacity = 1444;
    run_for(200ms);
  }

  // Passes each heartbeat to `choose_action`. A datagram that is held is lost.
  void inspect_heartbeats(std::function<FrameAction(const Heartbeat&)> choose_action) {
    cluster_->set_frame_hook([choose_action = std::move(choose_action)](const FrameInfo& info) {
      Heartbeat heartbeat;
      return decode_message(info.frame, heartbeat) ? choose_action(heartbeat) : FrameAction::kDeliver;
    });
  }
};

TEST_F(DatagramHeartbeats, NeedNoStreamInAnIdleGroup) {
  size_t datagram_count = 0;
  inspect_heartbeats([&](const Heartbeat& heartbeat) {
    EXPECT_TRUE(heartbeat.is_datagram);
    ++datagram_count;
    return FrameAction::kDeliver;
  });
  run_for(1s);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(datagram_count, 20 * cluster_->servers.size());
}

TEST_F(DatagramHeartbeats, LoseNoCommitAndChangeNoViewIfThoseWithCommitsAreLost) {
  const Epoch epoch = cluster_->get_view(0).epoch;
  size_t lost_count = 0;
  inspect_heartbeats([&](const Heartbeat& heartbeat) {
    if (!heartbeat.is_datagram || heartbeat.log.commits.empty()) return FrameAction::kDeliver;
    ++lost_count;
    return FrameAction::kHold;
  });
  measure_slowest_write(30ms, 2s);
  EXPECT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  cluster_->set_frame_hook(nullptr);
  EXPECT_GT(lost_count, 0);
  EXPECT_EQ(cluster_->get_view(0).epoch, epoch);
}

TEST_F(DatagramHeartbeats, DoNotHideAStalledStreamThatAWriteWaitsFor) {
  const ServerId primary = get_plain_server(kRow);
  intercept_frames(MessageType::kCommitRequest, FrameAction::kHold, cluster_->servers[primary].get_name());
  const PendingCall write = start_write(WriteKind::kPut, {kRow});
  run_for(500ms);
  EXPECT_TRUE(write->has_value());
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
}

}  // namespace
}  // namespace batchstore::simulation
