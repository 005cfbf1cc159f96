// Closed loops whose timeout is too short to serve one lookup of every client.
#include <gtest/gtest-spi.h>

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

// A known issue: lookups start too late to finish, and their tokens are lost.
using VeryShortTimeouts = ShortTimeouts;
TEST_F(VeryShortTimeouts, CostAtMostATenthOfTheGoodput) {
  const double goodput = measure_goodput({7, 100, 600, 1s});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput, 0.9), "goodput");
}

}  // namespace
}  // namespace batchstore::simulation
