// A client's uplink needs longer for a write's frame than the silence timeouts allow.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class SlowUplink : public Scenario {
 protected:
  static constexpr Duration kTimePerByte = 64us;  // Of each connection.
  static constexpr Duration kPollInterval = 10ms;

  // Puts about 130 KB per server, which each connection carries in about 8 s.
  ErrorCode put_rows() {
    start_cluster({}, {.cache_bytes = 0}, {.row_count = 1000, .dimension = 1024});
    cluster_->set_frame_hook([this](const FrameInfo& info) {
      if (info.source != "client0" || info.frame.size() < 4096) return FrameAction::kDeliver;
      const Duration now = cluster_->world.events.get_time();
      const Duration start_time = start_times_.try_emplace(hash_bytes(info.frame), now).first->second;
      return now - start_time < kTimePerByte * std::ssize(info.frame) ? FrameAction::kHold
                                                                      : FrameAction::kDeliver;
    });
    std::vector<int64_t> ids(32 * cluster_->servers.size());
    std::iota(ids.begin(), ids.end(), 0);
    const PendingCall write = start_write(WriteKind::kPut, ids, 0, 30s);
    while (!write->has_value()) {
      run_for(kPollInterval);
      cluster_->world.links.retry_held_frames();
    }
    return wait_for_call(write);
  }

  std::map<uint64_t, Duration> start_times_;  // By the hash of a frame.
};

TEST_F(SlowUplink, APutCompletes) { EXPECT_EQ(put_rows(), ErrorCode::kOk); }

// The seed decides the order in which the silent connections fail, and so which server answers first.
class SlowUplinkSeeds : public SlowUplink, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowUplinkSeeds, testing::Range<uint64_t>(2, 13));

TEST_P(SlowUplinkSeeds, APutCompletes) {
  seed_ = GetParam();
  EXPECT_EQ(put_rows(), ErrorCode::kOk);
}

// Expected to fail. See docs/known-issues.md.
TEST_F(SlowUplink, NoRowIsSentTwice) {
  EXPECT_EQ(put_rows(), ErrorCode::kOk);
  const uint64_t retry_count = cluster_->clients[0].get_core().get_statistics().write_retries;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(retry_count, 0), "retry_count");
}

}  // namespace
}  // namespace batchstore::simulation
