// Trap: a holder that keeps restarting answers the leader in time, but never logs a delta.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

// The parameters are the code, and the milliseconds from each crash to the next start.
class CrashLoop : public Scenario, public testing::WithParamInterface<std::tuple<std::string, int>> {
 protected:
  void SetUp() override {
    start_cluster({.code = std::get<0>(GetParam()), .limits = {.retained_delta_bytes = 256 << 10}});
  }
  void TearDown() override {
    is_looping_ = false;
    run_for(1s);
    Scenario::TearDown();
  }

  void restart_server() {
    if (!is_looping_ || std::exchange(is_restarting_, true)) return;
    EventQueue& events = cluster_->world.events;
    events.schedule_after({}, [this] { cluster_->servers[0].crash(); });
    events.schedule_after(std::get<1>(GetParam()) * 1ms, [this] {
      cluster_->servers[0].start();
      is_restarting_ = false;
    });
  }

  // Each process ends before the blocking timeout.
  void restart_periodically() {
    constexpr Duration kUptime = 200ms;
    if (!is_looping_) return;
    restart_server();
    cluster_->world.events.schedule_after(std::get<1>(GetParam()) * 1ms + kUptime,
                                          [this] { restart_periodically(); });
  }

  bool blocks_delta(const FrameInfo& info) const {
    const auto type = get_message_type(info.frame);
    return is_looping_ && info.destination == "server0" &&
           (type == MessageType::kPrepare || type == MessageType::kDeltaReply);
  }

  void expect_write_progress() { EXPECT_LT(measure_slowest_write(20ms, 15s), 2 * Timing{}.eviction_timeout); }

  bool is_looping_ = true;
  bool is_restarting_ = false;
};
INSTANTIATE_TEST_SUITE_P(, CrashLoop,
                         testing::Combine(testing::Values("replica3", "simplex7", "simplex15"),
                                          testing::Values(5, 100)));

TEST_P(CrashLoop, OnEachDeltaStopsNoWrites) {
  cluster_->set_frame_hook([this](const FrameInfo& info) {
    if (!blocks_delta(info)) return FrameAction::kDeliver;
    restart_server();
    return FrameAction::kReset;
  });
  expect_write_progress();
}

TEST_P(CrashLoop, WithStalledSyncsStopsNoWrites) {
  cluster_->set_frame_hook([this](const FrameInfo& info) {
    if (is_looping_ && info.destination == "server0" &&
        get_message_type(info.frame) == MessageType::kHeartbeat)
      cluster_->servers[0].get_disk().stall_jobs(1s);
    return FrameAction::kDeliver;
  });
  restart_periodically();
  expect_write_progress();
}

// If commits skip the holder, only its fetches show the fault. Otherwise only the primaries' reports do.
TEST_P(CrashLoop, WithLostDeltasStopsNoWrites) {
  cluster_->set_frame_hook([this](const FrameInfo& info) {
    return blocks_delta(info) ? FrameAction::kReset : FrameAction::kDeliver;
  });
  restart_periodically();
  expect_write_progress();
}

}  // namespace
}  // namespace batchstore::simulation
