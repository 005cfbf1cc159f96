// Seeded overloads of CPUs and links. They may cost latency, but no throughput, member or leader.
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr uint64_t kRowCount = 4000;
constexpr Duration kLookupTimeout = 2s;

enum class Bottleneck : uint8_t { kServerCores, kSharedCore, kLeaderPackets, kClientLink };
constexpr int kBottleneckCount = 4;

class ResourceOverload : public Scenario, public ::testing::WithParamInterface<uint64_t> {
 protected:
  struct Outcome {
    double lookups_per_second = 0;
    size_t failure_count = 0;
    size_t busy_count = 0;  // Of the failures.
    Duration slowest{};
  };

  void SetUp() override {
    seed_ = GetParam();
    start_cluster({.code = random_.draw_boolean(0.5) ? "simplex7" : "simplex15",
                   .layout_server_count = 15,
                   .read_budget = random_.draw_boolean(0.7) ? 5000U : 0U},
                  {.cache_bytes = 0}, {.row_count = kRowCount, .dimension = 256});
    cluster_->world.links.get_options().datagram_capacity = random_.draw_boolean(0.8) ? 16'000 : 0;
    const size_t client_count = random_.draw_integer(2, 12);
    while (cluster_->clients.size() < client_count) cluster_->add_client({.cache_bytes = 0});
    lookup_size_ = random_.draw_integer(8, 48);
    add_processors(static_cast<Bottleneck>(GetParam() % kBottleneckCount));
    initial_view_ = cluster_->get_view(0);
    capacity_ = measure_capacity();
  }

  // Each bottleneck allows about 5,000 rows/s, a small part of the tokens.
  void add_processors(Bottleneck bottleneck) {
    const auto attach_nodes = [&](auto& nodes, const Processor::Costs& costs, bool is_shared) {
      for (const Node& node : nodes) {
        if (!is_shared || processors_.empty()) processors_.push_back(std::make_shared<Processor>(costs));
        cluster_->world.links.get_host(node.get_name()).processor = processors_.back();
      }
    };
    switch (bottleneck) {
      case Bottleneck::kServerCores:
        return attach_nodes(cluster_->servers, {.packet = 500us, .frame = 300us, .kibibyte = 1ms}, false);
      case Bottleneck::kSharedCore:
        return attach_nodes(cluster_->servers, {.packet = 40us, .frame = 20us, .kibibyte = 60us}, true);
      case Bottleneck::kLeaderPackets:
        return attach_nodes(cluster_->coordinators, {.packet = 100us, .kibibyte = 2ms}, false);
      case Bottleneck::kClientLink:
        return attach_nodes(cluster_->clients, {.kibibyte = 200us}, true);
    }
  }

  void start_lookup(size_t client, StatusCallback on_complete) {
    std::vector<int64_t> ids(lookup_size_);
    for (int64_t& id : ids) id = static_cast<int64_t>(random_.draw_integer(0, kRowCount - 1));
    cluster_->clients[client].start_read(*table_, std::move(ids), kLookupTimeout, std::move(on_complete));
  }

  // Returns the lookups per second of a closed loop with eight in progress.
  double measure_capacity() {
    size_t completed_count = 0;
    bool is_running = true;
    std::function<void(size_t)> repeat_lookup = [&](size_t client) {
      start_lookup(client, [&, client](const Status& status) {
        completed_count += status.ok() ? 1 : 0;
        if (is_running) repeat_lookup(client);
      });
    };
    for (size_t index = 0; index < 8; ++index) repeat_lookup(index % cluster_->clients.size());
    run_for(1s);
    completed_count = 0;
    run_for(1s);
    is_running = false;
    const auto capacity = static_cast<double>(completed_count);
    run_for(kLookupTimeout);
    return capacity;
  }

  // Offers `load` times the capacity, and describes the lookups that end meanwhile.
  Outcome offer_load(double load, Duration duration) {
    const EventQueue& events = cluster_->world.events;
    const auto interval = std::chrono::duration_cast<Duration>(1s / (load * capacity_));
    outcome_ = {};
    for (const Duration end_time = events.get_time() + duration; events.get_time() < end_time;) {
      start_lookup(random_.draw_integer(0, cluster_->clients.size() - 1),
                   [this, &events, start_time = events.get_time()](const Status& status) {
                     outcome_.lookups_per_second += status.ok() ? 1 : 0;
                     outcome_.failure_count += status.ok() ? 0 : 1;
                     outcome_.busy_count += status.code == ErrorCode::kBusy ? 1 : 0;
                     outcome_.slowest = std::max(outcome_.slowest, events.get_time() - start_time);
                   });
      run_for(random_.draw_duration({}, 2 * interval));
    }
    outcome_.lookups_per_second /= std::chrono::duration<double>(duration).count();
    spdlog::info("at a load of {:.2f}: {:.2f} completed, {} failed, and the slowest took {} ms", load,
                 outcome_.lookups_per_second / capacity_, outcome_.failure_count, outcome_.slowest / 1ms);
    return outcome_;
  }

  void expect_same_members() const {
    for (const Member& member : cluster_->get_view(0).members) {
      EXPECT_EQ(member.state, MemberState::kInSync);
      EXPECT_LE(member.joined_epoch, initial_view_.epoch);
    }
  }

  Random random_{GetParam()};
  std::vector<std::shared_ptr<Processor>> processors_;
  size_t lookup_size_ = 0;
  GroupView initial_view_;
  double capacity_ = 0;
  Outcome outcome_;
};

TEST_P(ResourceOverload, KeepsItsThroughputAndRefusesTheExcess) {
  const double load = 1.25 + 2.75 * random_.draw_fraction();
  offer_load(load, 2s);
  const Outcome outcome = offer_load(load, 3s);
  EXPECT_GE(outcome.lookups_per_second, 0.9 * capacity_);
  EXPECT_GE(outcome.busy_count * 100, outcome.failure_count * 95);
  expect_same_members();
  EXPECT_EQ(cluster_->get_view(0).term, initial_view_.term);
}

TEST_P(ResourceOverload, RecoversFromASpikeAHogOrATakeover) {
  constexpr double kLoad = 0.7;
  offer_load(kLoad, 1s);
  const Duration usual_latency = offer_load(kLoad, 2s).slowest;
  const uint64_t trigger = GetParam() / kBottleneckCount % 3;
  if (trigger == 0) offer_load(4, 1s);
  for (int slice = 0; trigger == 1 && slice < 100; ++slice) {
    for (const auto& processor : processors_) processor->add_work(cluster_->world.events.get_time(), 8ms);
    offer_load(kLoad, 10ms);
  }
  if (trigger == 2) cluster_->find_leader(0)->crash();
  // The backlog is at most one timeout's arrivals, and the spare capacity drains it.
  offer_load(kLoad, std::chrono::duration_cast<Duration>(kLookupTimeout * kLoad / (1 - kLoad)) + 2s);
  const Outcome outcome = offer_load(kLoad, 2s);
  EXPECT_EQ(outcome.failure_count, 0);
  EXPECT_LE(outcome.slowest, std::max<Duration>(2 * usual_latency, 100ms));
  expect_same_members();
  if (trigger != 2) {
    EXPECT_EQ(cluster_->get_view(0).term, initial_view_.term);
  }
}

// A known issue. The seed selects Bottleneck::kSharedCore.
class OverloadOnAContendedCore : public ResourceOverload {
 protected:
  // Gives each time slice to another process with a probability of one half.
  void steal_time_slices() {
    constexpr Duration kTimeSlice = 60ms;
    if (!is_contended_) return;
    EventQueue& events = cluster_->world.events;
    if (slice_random_.draw_boolean(0.5)) processors_.front()->add_work(events.get_time(), kTimeSlice);
    events.schedule_after(kTimeSlice, [this] { steal_time_slices(); });
  }

  Random slice_random_{GetParam()};
  bool is_contended_ = true;
};
INSTANTIATE_TEST_SUITE_P(Seeds, OverloadOnAContendedCore, ::testing::Values(117));

TEST_P(OverloadOnAContendedCore, KeepsItsThroughput) {
  constexpr int kSampleCount = 4;
  steal_time_slices();
  capacity_ = 0;
  for (int count = 0; count < kSampleCount; ++count) capacity_ += measure_capacity() / kSampleCount;
  offer_load(2, 2s);
  const double share = offer_load(2, 6s).lookups_per_second / capacity_;
  is_contended_ = false;
  EXPECT_GT(share, 0.4);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(share, 0.9), "share");
}

// With three of seven servers down, some rows have no recovery set without the slow server.
class OneOverloadedServer : public ResourceOverload {
 protected:
  void SetUp() override {}

  // Returns the goodput at three times the capacity, as a share of that.
  double measure_goodput_share(uint32_t read_budget) {
    seed_ = GetParam();
    start_cluster({.read_budget = read_budget}, {.cache_bytes = 0},
                  {.row_count = kRowCount, .dimension = 256});
    const size_t client_count = random_.draw_integer(2, 12);
    while (cluster_->clients.size() < client_count) cluster_->add_client({.cache_bytes = 0});
    lookup_size_ = random_.draw_integer(8, 48);
    for (ServerId server = 1; server <= 3; ++server) cluster_->servers[server].crash();
    run_for(3s);
    cluster_->world.links.get_host(cluster_->servers[4].get_name()).processor =
        std::make_shared<Processor>(Processor::Costs{.packet = 100us, .frame = 60us, .kibibyte = 200us});
    capacity_ = measure_capacity();
    offer_load(3, 2s);
    return offer_load(3, 3s).lookups_per_second / capacity_;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, OneOverloadedServer, ::testing::Values(1, 7));

TEST_P(OneOverloadedServer, KeepsTheThroughputWithAReadBudget) {
  EXPECT_GE(measure_goodput_share(/*read_budget=*/5000), 0.9);
  EXPECT_GE(outcome_.busy_count * 100, outcome_.failure_count * 95);
}

// A known issue.
TEST_P(OneOverloadedServer, KeepsTheThroughputWithoutAReadBudget) {
  const double share = measure_goodput_share(/*read_budget=*/0);
  EXPECT_GT(share, 0.25);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(share, 0.9), "share");
}

// OVERLOAD_SEED_COUNT selects a longer run.
uint64_t get_seed_count() {
  const char* const count = std::getenv("OVERLOAD_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return count == nullptr ? 12 : std::stoull(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ResourceOverload, ::testing::Range<uint64_t>(0, get_seed_count()));
// In these, the leader's replies queue for over 150 ms on the clients' link.
INSTANTIATE_TEST_SUITE_P(SlowReplies, ResourceOverload, ::testing::Values(43, 67));

}  // namespace
}  // namespace batchstore::simulation
