// The servers' own coded reads compete with lookups that exhaust a low read budget.
#include <random>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr int64_t kRowCount = 500;

class DegradedOverload : public Scenario {
 protected:
  void start_clients(uint32_t read_budget, size_t reader_count) {
    start_cluster({.read_budget = read_budget}, {.cache_bytes = 0},
                  {.row_count = kRowCount, .dimension = 256});
    while (cluster_->clients.size() < reader_count) cluster_->add_client({.cache_bytes = 0});
    lookups_.resize(reader_count);
  }

  // Each client looks up 16 rows in a closed loop.
  void run_lookups(Duration duration, absl::FunctionRef<bool()> is_done) {
    for (Duration time{}; time < duration && !is_done(); time += 10ms) {
      for (size_t client = 0; client < lookups_.size(); ++client) {
        if (lookups_[client] && !*lookups_[client]) continue;
        std::vector<int64_t> ids(16);
        for (int64_t& id : ids) id = static_cast<int64_t>(random_() % kRowCount);
        lookups_[client] = start_read(std::move(ids), client, 60s);
      }
      run_for(10ms);
    }
  }

  void TearDown() override {
    for (const PendingCall& lookup : lookups_) wait_for_call(lookup);
    Scenario::TearDown();
  }

  std::mt19937_64 random_{1};
  std::vector<PendingCall> lookups_;
};

TEST_F(DegradedOverload, RowsOfACrashedPrimaryAcceptWrites) {
  start_clients(/*read_budget=*/40, /*reader_count=*/60);
  cluster_->servers[get_plain_server(kRow)].crash();
  run_lookups(5s, [] { return false; });
  const PendingCall write = start_write(WriteKind::kPut, {kRow});
  run_lookups(kCallTimeout, [&] { return write->has_value(); });
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
}

TEST_F(DegradedOverload, ARestartedServerCatchesUp) {
  start_clients(/*read_budget=*/15, /*reader_count=*/20);
  const ServerId server = get_plain_server(kRow);
  cluster_->servers[server].crash();
  write_row(WriteKind::kPut, kRow);
  run_lookups(5s, [] { return false; });
  cluster_->servers[server].start();
  const auto has_repaired_symbol = [&] { return get_probe_count("server.symbol_repaired") != 0; };
  run_lookups(30s, has_repaired_symbol);
  EXPECT_TRUE(has_repaired_symbol());
}

}  // namespace
}  // namespace batchstore::simulation
