// More writes than the servers' CPUs can take. That may cost latency, but no throughput and no member.
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr uint64_t kWrittenRowCount = 20'000;
constexpr Duration kWriteTimeout = 4s;

// The parameter is the number of rows per call.
class WriteOverload : public Scenario, public ::testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    start_cluster({.code = "simplex15"}, {.cache_bytes = 0},
                  {.row_count = kWrittenRowCount, .dimension = 256});
    cluster_->world.links.get_options().datagram_capacity = 16'000;
    while (cluster_->clients.size() < 6) cluster_->add_client({.cache_bytes = 0});
    const auto shared_core =
        std::make_shared<Processor>(Processor::Costs{.packet = 40us, .frame = 20us, .kibibyte = 60us});
    for (const Node& server : cluster_->servers)
      cluster_->world.links.get_host(server.get_name()).processor = shared_core;
  }

  void start_call(Callback on_end) {
    std::vector<int64_t> ids(GetParam());
    for (int64_t& id : ids) id = static_cast<int64_t>(next_row_++ * 7919 % kWrittenRowCount);
    cluster_->clients[random_.draw_index(cluster_->clients.size())].start_write(
        *table_, WriteKind::kPut, std::move(ids), kWriteTimeout,
        [this, on_end = std::move(on_end)](const Status& status) mutable {
          completed_count_ += status.ok() ? 1 : 0;
          on_end();
        });
  }

  // Returns the calls per second of a closed loop with eight in progress.
  double measure_capacity() {
    bool is_running = true;
    std::function<void()> repeat_call = [&] {
      if (is_running) start_call(repeat_call);
    };
    for (int count = 0; count < 8; ++count) repeat_call();
    run_for(1s);
    completed_count_ = 0;
    run_for(2s);
    is_running = false;
    const double capacity = static_cast<double>(completed_count_) / 2;
    run_for(kWriteTimeout);
    return capacity;
  }

  // Returns the calls per second that succeed meanwhile.
  double offer_calls(double calls_per_second, Duration duration) {
    const auto interval = std::chrono::duration_cast<Duration>(1s / calls_per_second);
    completed_count_ = 0;
    for (int64_t count = duration / interval; count > 0; --count, run_for(interval)) start_call([] {});
    return static_cast<double>(completed_count_) / std::chrono::duration<double>(duration).count();
  }

  Random random_{1};
  uint64_t next_row_ = 0;
  size_t completed_count_ = 0;
};

TEST_P(WriteOverload, KeepsTheThroughputAndEveryMember) {
  const double capacity = measure_capacity();
  offer_calls(3 * capacity, 2 * kWriteTimeout);
  const double throughput = offer_calls(3 * capacity, kWriteTimeout);
  spdlog::info("{:.0f} of {:.0f} calls per second", throughput, capacity);
  EXPECT_GT(throughput, 0.9 * capacity);
  EXPECT_EQ(get_eviction_count(), 0);
  run_for(kWriteTimeout);
}

INSTANTIATE_TEST_SUITE_P(RowsPerCall, WriteOverload, ::testing::Values(1, 16));

using SaturatingWrites = WriteOverload;

// Expected to fail: nothing limits large calls to the CPU time that lookups leave.
TEST_P(SaturatingWrites, DelayNoLookupBeyondItsBound) {
  constexpr Duration kBound = 100ms;
  const auto measure_lookup = [&] {
    const Duration start_time = cluster_->world.events.get_time();
    read_row(kRow, 1);
    return cluster_->world.events.get_time() - start_time;
  };
  ASSERT_LT(measure_lookup(), kBound);
  start_call([] {});
  run_for(100ms);
  const Duration latency = measure_lookup();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency, kBound), "kBound");
  run_for(kWriteTimeout);
}

// The lookups would take a hundredth of the CPU time, so no smaller window shortens the servers' queue.
TEST_P(SaturatingWrites, LeaveLookupsTheirThroughput) {
  constexpr int64_t kLookupCount = 400;
  bool is_writing = true;
  std::function<void()> repeat_call = [&] {
    if (is_writing) start_call(repeat_call);
  };
  for (int count = 0; count < 2; ++count, run_for(500ms)) repeat_call();
  std::vector<PendingCall> lookups;
  for (int64_t index = 0; index < kLookupCount; ++index, run_for(25ms)) {
    std::vector<int64_t> ids(8);
    std::iota(ids.begin(), ids.end(), index * std::ssize(ids));
    lookups.push_back(start_read(ids, /*client=*/1));
  }
  const auto is_complete = [](const PendingCall& call) { return call->has_value(); };
  EXPECT_GT(std::ranges::count_if(lookups, is_complete), kLookupCount * 2 / 3);
  is_writing = false;
  for (const PendingCall& lookup : lookups) EXPECT_EQ(wait_for_call(lookup), ErrorCode::kOk);
  run_for(kWriteTimeout);
}

INSTANTIATE_TEST_SUITE_P(RowsPerCall, SaturatingWrites, ::testing::Values(1000));

}  // namespace
}  // namespace batchstore::simulation
