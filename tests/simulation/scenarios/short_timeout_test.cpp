// Closed loops whose timeout is too short to serve one lookup of every client.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr uint32_t kReadBudget = 200;
constexpr uint64_t kRowCount = 30'000;  // The final check reads every used symbol within the read budget.

struct Load {
  uint32_t server_count = 0;
  size_t client_count = 0;
  size_t id_count = 0;
  Duration timeout{};
};

class ShortTimeouts : public Scenario, public testing::WithParamInterface<Load> {
 protected:
  // Returns the completed rows per token.
  double measure_goodput(const Load& load) {
    start_cluster({.layout_server_count = load.server_count, .read_budget = kReadBudget}, {.cache_bytes = 0},
                  {.row_count = kRowCount, .dimension = 16});
    while (cluster_->clients.size() < load.client_count) cluster_->add_client({.cache_bytes = 0});
    Random random(1);
    size_t lookup_count = 0;
    bool is_running = true;
    std::function<void(size_t)> repeat_lookup = [&](size_t client) {
      std::vector<int64_t> ids(load.id_count);
      for (int64_t& id : ids) id = static_cast<int64_t>(random.draw_index(kRowCount));
      cluster_->clients[client].start_read(*table_, std::move(ids), load.timeout,
                                           [&, client](const Status& status) {
                                             lookup_count += is_running && status.ok() ? 1 : 0;
                                             if (is_running) repeat_lookup(client);
                                           });
    };
    for (size_t client = 0; client < load.client_count; ++client) repeat_lookup(client);
    run_for(10s);
    is_running = false;
    run_for(load.timeout);
    const double token_count = 10.0 * load.server_count * kReadBudget;
    return static_cast<double>(lookup_count * load.id_count) / token_count;
  }
};
INSTANTIATE_TEST_SUITE_P(Loads, ShortTimeouts,
                         testing::Values(Load{7, 100, 600, 2s}, Load{7, 100, 600, 1s},
                                         Load{7, 20, 200, 500ms}, Load{28, 40, 1200, 2s},
                                         Load{28, 100, 200, 1s}, Load{7, 100, 60, 500ms}));

TEST_P(ShortTimeouts, KeepTheGoodputUnderOverload) { EXPECT_GT(measure_goodput(GetParam()), 0.52); }

// The parameter is the number of clients that look up 16 ids.
class MixedLookupSizes : public Scenario, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(SmallClientCount, MixedLookupSizes, testing::Values(1, 8));

TEST_P(MixedLookupSizes, KeepTheGoodputUnderOverload) {
  constexpr size_t kLargeClientCount = 30;
  constexpr Duration kTimeout = 10s;
  start_cluster({.read_budget = 500}, {.cache_bytes = 0}, {.row_count = kRowCount, .dimension = 16});
  const size_t client_count = kLargeClientCount + GetParam();
  while (cluster_->clients.size() < client_count) cluster_->add_client({.cache_bytes = 0});
  Random random(1);
  size_t row_count = 0;
  bool is_running = true;
  std::function<void(size_t)> repeat_lookup = [&](size_t client) {
    const size_t id_count = client < kLargeClientCount ? 2000 : 16;
    std::vector<int64_t> ids(id_count);
    for (int64_t& id : ids) id = static_cast<int64_t>(random.draw_index(kRowCount));
    cluster_->clients[client].start_read(*table_, std::move(ids), kTimeout,
                                         [&, client, id_count](const Status& status) {
                                           row_count += status.ok() ? id_count : 0;
                                           if (is_running) repeat_lookup(client);
                                         });
  };
  for (size_t client = 0; client < client_count; ++client) {
    repeat_lookup(client);
    run_for(150ms);
  }
  run_for(kTimeout);
  row_count = 0;
  run_for(20s);
  EXPECT_GT(static_cast<double>(row_count) / (20.0 * 7 * 500), 0.55);
  is_running = false;
  run_for(kTimeout);
}

// A known issue: large lookups get only a quarter of the tokens, although one lookup of every client takes 3
// s.
using ManySmallLookups = Scenario;
TEST_F(ManySmallLookups, LetLargeOnesFinish) {
  constexpr size_t kLargeClientCount = 4;
  constexpr size_t kClientCount = 24;
  constexpr Duration kTimeout = 10s;
  start_cluster({.read_budget = 500}, {.cache_bytes = 0}, {.row_count = kRowCount, .dimension = 16});
  while (cluster_->clients.size() < kClientCount) cluster_->add_client({.cache_bytes = 0});
  Random random(1);
  size_t success_count = 0;
  size_t failure_count = 0;
  bool is_running = true;
  std::function<void(size_t)> repeat_lookup = [&](size_t client) {
    std::vector<int64_t> ids(client < kLargeClientCount ? 2500 : 32);
    for (int64_t& id : ids) id = static_cast<int64_t>(random.draw_index(kRowCount));
    cluster_->clients[client].start_read(*table_, std::move(ids), kTimeout,
                                         [&, client](const Status& status) {
                                           ++(status.ok() ? success_count : failure_count);
                                           if (is_running) repeat_lookup(client);
                                         });
  };
  for (size_t client = 0; client < kClientCount; ++client) repeat_lookup(client);
  run_for(3 * kTimeout);
  is_running = false;
  run_for(kTimeout);
  EXPECT_GT(success_count, 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

// The parameter is the number of ids of every fifth competitor. The others look up 32, which need one plan.
class MostlyCachedLookup : public Scenario, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(CompetitorIds, MostlyCachedLookup, testing::Values(32, 200));

// Its plan count includes the cached rows, so the leader expects it to time out.
TEST_P(MostlyCachedLookup, IsNotStarvedBySmallerLookups) {
  constexpr size_t kCachedCount = 10'000;
  constexpr size_t kMissCount = 200;
  start_cluster({.read_budget = 500}, {.cache_bytes = 16 << 20}, {.row_count = kRowCount, .dimension = 16});
  std::vector<int64_t> cached_ids(kCachedCount);
  std::iota(cached_ids.begin(), cached_ids.end(), 0);
  for (int count = 0; count < 2; ++count) ASSERT_EQ(wait_for_call(start_read(cached_ids)), ErrorCode::kOk);
  Random random(1);
  bool is_running = true;
  size_t running_count = 30;
  std::function<void(size_t)> run_competitor = [&](size_t client) {
    std::vector<int64_t> ids(client % 5 == 0 ? GetParam() : 32);
    for (int64_t& id : ids) id = static_cast<int64_t>(random.draw_index(kRowCount));
    cluster_->clients[client].start_read(*table_, std::move(ids), kCallTimeout, [&, client](const Status&) {
      is_running ? run_competitor(client) : static_cast<void>(--running_count);
    });
  };
  for (size_t count = 0; count < running_count; ++count) {
    cluster_->add_client({.cache_bytes = 0});
    run_competitor(cluster_->clients.size() - 1);
  }
  run_for(1s);
  int64_t next_missing_id = kCachedCount;
  for (size_t attempt = 0; attempt < 4; ++attempt) {
    // A miss in each plan shrinks the window, so the next lookup sends no cached plan before its misses.
    std::vector<int64_t> ids = cached_ids;
    for (size_t index = 0; index < ids.size(); index += 50) ids[index] = next_missing_id++;
    ASSERT_EQ(wait_for_call(start_read(ids, 0, 40s)), ErrorCode::kOk);
    ids.resize(kMissCount);
    for (int64_t& id : ids) id = next_missing_id++;
    ids.insert(ids.end(), cached_ids.begin(), cached_ids.end());
    EXPECT_EQ(wait_for_call(start_read(std::move(ids), 0, 5s)), ErrorCode::kOk) << attempt;
  }
  is_running = false;
  wait_until([&] { return running_count == 0; });
}

using VeryShortTimeouts = ShortTimeouts;
TEST_F(VeryShortTimeouts, CostAtMostATenthOfTheGoodput) {
  EXPECT_GT(measure_goodput({7, 100, 600, 1s}), 0.9);
}

}  // namespace
}  // namespace batchstore::simulation
