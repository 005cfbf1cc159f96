#include "simulation/world/world.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

namespace batchstore::simulation {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

struct Recorder : NetworkHandler {
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override {
    last_connection = connection;
    last_role = peer_role;
    values.push_back(static_cast<int>(frame[0]));
  }
  void on_disconnect(ConnectionId /*connection*/, const absl::Status& /*cause*/) override {
    ++disconnect_count;
  }

  std::vector<int> values;
  ConnectionId last_connection = 0;
  Role last_role = Role::kNode;
  int disconnect_count = 0;
};

class WorldTest : public ::testing::Test {
 protected:
  WorldTest() {
    EXPECT_TRUE(server_.get_network().listen("server:1", server_handler_).ok());
    connection_ = client_.get_network().connect("server:1", client_handler_);
    world_.events.run_for(10ms);
  }

  void send_value(int value) { *client_.get_network().append_frame(connection_, 1) = std::byte(value); }

  World world_{1};
  Process server_{world_, "server", Role::kNode};
  Process client_{world_, "client", Role::kAdministrator};
  Recorder server_handler_;
  Recorder client_handler_;
  ConnectionId connection_ = 0;
};

TEST_F(WorldTest, DeliversFramesInOrderAndThenTheClose) {
  world_.links.get_options().spike_probability = 0.2;
  std::vector<int> expected(100);
  std::iota(expected.begin(), expected.end(), 0);
  for (const int value : expected) send_value(value);
  client_.get_network().close(connection_);
  world_.events.run_for(1s);
  EXPECT_EQ(server_handler_.values, expected);
  EXPECT_EQ(server_handler_.last_role, Role::kAdministrator);
  EXPECT_EQ(server_handler_.disconnect_count, 1);
  EXPECT_EQ(client_handler_.disconnect_count, 0);
}

TEST_F(WorldTest, CrashResetsConnectionsAndRefusesNewOnes) {
  server_.crash();
  client_.get_network().connect("server:1", client_handler_);
  world_.events.run_for(10ms);
  EXPECT_EQ(client_handler_.disconnect_count, 2);
}

TEST_F(WorldTest, CrashDuringPauseResetsConnections) {
  server_.get_runtime().pause();
  send_value(1);
  world_.events.run_for(10ms);
  server_.crash();
  world_.events.run_for(10ms);
  EXPECT_EQ(client_handler_.disconnect_count, 1);
}

TEST_F(WorldTest, PowerLossIsSilentUntilTheHostRestarts) {
  server_.lose_power();
  send_value(1);
  world_.events.run_for(1s);
  EXPECT_EQ(client_handler_.disconnect_count, 0);
  const Process restarted(world_, "server", Role::kNode);
  world_.events.run_for(10ms);
  EXPECT_EQ(client_handler_.disconnect_count, 1);
}

TEST_F(WorldTest, OneWayPartitionHoldsFramesOfOneDirection) {
  send_value(1);
  world_.events.run_for(10ms);
  world_.links.block_link("client", "server");
  send_value(2);
  *server_.get_network().append_frame(server_handler_.last_connection, 1) = std::byte{3};
  world_.events.run_for(1s);
  EXPECT_THAT(server_handler_.values, ElementsAre(1));
  EXPECT_THAT(client_handler_.values, ElementsAre(3));
  world_.links.heal_partitions();
  world_.events.run_for(10ms);
  EXPECT_THAT(server_handler_.values, ElementsAre(1, 2));
}

TEST_F(WorldTest, LongPartitionTimesOutTheConnection) {
  world_.links.isolate_host("server");
  send_value(1);
  world_.events.run_for(world_.links.get_options().stall_timeout + 1s);
  EXPECT_EQ(client_handler_.disconnect_count, 1);
}

TEST_F(WorldTest, HookHoldsAndResets) {
  FrameAction action = FrameAction::kHold;
  world_.links.set_frame_hook(
      [&](const FrameInfo& info) { return info.frame[0] == std::byte{2} ? action : FrameAction::kDeliver; });
  for (const int value : {1, 2, 3}) send_value(value);
  world_.events.run_for(1s);
  EXPECT_EQ(client_handler_.disconnect_count, 0);
  action = FrameAction::kReset;
  world_.links.retry_held_frames();
  world_.events.run_for(1s);
  EXPECT_THAT(server_handler_.values, ElementsAre(1));
  EXPECT_EQ(client_handler_.disconnect_count + server_handler_.disconnect_count, 2);
}

TEST_F(WorldTest, PauseDefersFramesAndTimers) {
  const auto timer = server_.get_runtime().create_timer([&] { server_handler_.values.push_back(7); });
  timer->set_deadline(server_.get_runtime().get_time() + 100ms);
  server_.get_runtime().pause();
  send_value(1);
  world_.events.run_for(1s);
  EXPECT_THAT(server_handler_.values, IsEmpty());
  server_.get_runtime().resume();
  world_.events.run_for(1ms);
  EXPECT_THAT(server_handler_.values, ElementsAre(1, 7));
}

TEST_F(WorldTest, TimerFollowsADriftingClockAndMayDestroyItself) {
  Process process(world_, "fast", Role::kNode, {.drift_ppm = 250'000});
  std::unique_ptr<Timer> timer = process.get_runtime().create_timer([&] { timer.reset(); });
  timer->set_deadline(process.get_runtime().get_time() + 1s);
  timer->set_deadline(process.get_runtime().get_time() + 10s);
  world_.events.run_for(7999ms);
  EXPECT_NE(timer, nullptr);
  world_.events.run_for(2ms);
  EXPECT_EQ(timer, nullptr);
}

TEST_F(WorldTest, CompareAndSwapChecksTheRevision) {
  std::vector<absl::StatusCode> codes;
  for (int attempt = 0; attempt < 2; ++attempt) {
    server_.get_metadata().compare_and_swap("key", 0, Buffer(1), [&](const absl::StatusOr<int64_t>& result) {
      codes.push_back(result.status().code());
    });
    world_.events.run_for(1s);
  }
  EXPECT_THAT(codes, ElementsAre(absl::StatusCode::kOk, absl::StatusCode::kAborted));
}

TEST_F(WorldTest, FailedCompareAndSwapIsAppliedBeforeOrAfterTheErrorOrNever) {
  world_.metadata.error_probability = 1;
  std::set<int> outcomes;
  for (int attempt = 0; attempt < 50; ++attempt) {
    const std::string key = std::to_string(attempt);
    int outcome = 0;
    server_.get_metadata().compare_and_swap(key, 0, Buffer(1), [&](const absl::StatusOr<int64_t>& result) {
      EXPECT_TRUE(absl::IsUnavailable(result.status()));
      outcome = world_.metadata.entries.contains(key) ? 1 : 0;
    });
    world_.events.run_for(3s);
    outcomes.insert(outcome + (world_.metadata.entries.contains(key) ? 1 : 0));
  }
  EXPECT_THAT(outcomes, ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace batchstore::simulation
