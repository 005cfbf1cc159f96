// Lookups that span four groups, at more than their capacity.
#include <random>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr uint32_t kServerCount = 28;
constexpr uint32_t kReadBudget = 500;
constexpr size_t kTokensPerSecond = size_t{kServerCount} * kReadBudget;
constexpr size_t kClientCount = 16;
constexpr uint64_t kRowCount = 20'000;

class Overload : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.layout_server_count = kServerCount, .read_budget = kReadBudget}, {.cache_bytes = 0},
                  {.row_count = kRowCount, .dimension = 256});
    while (cluster_->clients.size() < kClientCount) cluster_->add_client({.cache_bytes = 0});
  }

  void start_lookup(size_t row_count, size_t client, Duration timeout) {
    std::vector<int64_t> ids(row_count);
    for (int64_t& id : ids) id = static_cast<int64_t>(random_() % kRowCount);
    calls_.push_back(start_read(std::move(ids), client, timeout));
  }

  size_t count_completed_lookups() const {
    return std::ranges::count_if(calls_, [](const PendingCall& call) { return *call && (*call)->ok(); });
  }

  // Offers three times the token rate, and returns the completed rows per token once timeouts have begun.
  double measure_goodput(size_t row_count, size_t client_count, Duration timeout = 1s) {
    const size_t lookups_per_second = 3 * kTokensPerSecond / row_count;
    const auto offer_load = [&](size_t seconds) {
      for (size_t index = 0; index < seconds * lookups_per_second; ++index) {
        start_lookup(row_count, random_() % client_count, timeout);
        run_for(Duration(1s) / lookups_per_second);
      }
      return count_completed_lookups();
    };
    const size_t initial_count = offer_load(2);
    const size_t completed_count = offer_load(1) - initial_count;
    run_for(1s);
    return static_cast<double>(completed_count * row_count) / kTokensPerSecond;
  }

  std::mt19937_64 random_{1};
  std::vector<PendingCall> calls_;
};

TEST_F(Overload, SmallLookupsCompleteNearCapacity) { EXPECT_GT(measure_goodput(32, kClientCount), 0.85); }

TEST_F(Overload, LookupsWithShortTimeoutsCompleteNearCapacity) {
  EXPECT_GT(measure_goodput(32, kClientCount, /*timeout=*/120ms), 0.85);
}

TEST_F(Overload, OneClientCompletesLookupsNearCapacity) { EXPECT_GT(measure_goodput(32, 1), 0.85); }

TEST_F(Overload, LargeLookupsCompleteNearCapacity) { EXPECT_GT(measure_goodput(512, 4), 0.85); }

}  // namespace
}  // namespace batchstore::simulation
