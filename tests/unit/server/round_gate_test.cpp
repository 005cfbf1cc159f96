#include "server/read/round_gate.h"

#include <gtest/gtest.h>

#include "simulation/world/world.h"
#include "support/simulated_disk.h"

namespace batchstore {
namespace {

using Admission = RoundGate::Admission;
constexpr Duration kRound = std::chrono::milliseconds(1);
constexpr Round kStart = 1000;

class RoundGateTest : public testing::Test {
 protected:
  void start_gate(uint32_t burst) {
    config_.limits.token_burst = burst;
    gate_ = std::make_unique<RoundGate>(environment_, status_);
    run_rounds(20);  // Fills the bucket.
    start_time_ = process_.get_runtime().get_time();
    gate_->observe_heartbeat(1, kRound * uint64_t{kStart});
  }
  void run_rounds(int count) { world_.events.run_for(kRound * count); }
  Admission read_symbol(Round round, Epoch term = 1, Duration lifetime = {}) {
    const Admission admission = gate_->admit_read(term, round, {}, lifetime);
    if (admission == Admission::kMustQueue) {
      gate_->queue_read(round, {}, lifetime,
                        [this](Admission result) { failed_count_ += result == Admission::kPassed ? 0 : 1; });
    }
    return admission;
  }

  simulation::World world_{1};
  simulation::Process process_{world_, "server", Role::kNode};
  SimulatedDisk disk_{1};
  std::unique_ptr<FileSystem> files_ = disk_.open_file_system(process_.get_runtime());
  ClusterConfig config_{.read_budget = 1000};
  std::vector<AuditEntry> tokens_;
  ServerEnvironment environment_{config_,
                                 nullptr,
                                 0,
                                 process_.get_runtime(),
                                 process_.get_network(),
                                 *files_,
                                 [this](const AuditEntry& entry) { tokens_.push_back(entry); }};
  ServerStatus status_;
  std::unique_ptr<RoundGate> gate_;
  Duration start_time_{};
  int failed_count_ = 0;
};

TEST_F(RoundGateTest, RefusesAUsedRoundAnotherTermAndRoundsBeforeItsFirstHeartbeat) {
  start_gate(16);
  EXPECT_EQ(read_symbol(kStart), Admission::kPassed);
  EXPECT_EQ(read_symbol(kStart), Admission::kInvalidGrant);
  EXPECT_EQ(read_symbol(kStart + 1, 2), Admission::kInvalidGrant);
  EXPECT_EQ(read_symbol(kStart - 1), Admission::kInvalidGrant);
  EXPECT_EQ(read_symbol(~Round{0}), Admission::kInvalidGrant);
}

TEST_F(RoundGateTest, EarlyReadsTakeAQuarterOfTheBurstAndThenOneTokenPerRound) {
  start_gate(16);
  for (Round round = kStart + 30; round < kStart + 44; ++round) read_symbol(round);
  EXPECT_EQ(tokens_.size(), 4U);
  run_rounds(12);
  ASSERT_EQ(tokens_.size(), 14U);
  EXPECT_GE(tokens_.back().time - tokens_.front().time, 10 * kRound);
}

TEST_F(RoundGateTest, ExpiredReadsCostNoToken) {
  start_gate(1);
  run_rounds(100);
  EXPECT_EQ(read_symbol(kStart, 1, 50 * kRound), Admission::kExpired);
  for (Round round = kStart + 60; round < kStart + 80; ++round) read_symbol(round, 1, 50 * kRound);
  process_.get_runtime().pause();
  run_rounds(100);
  process_.get_runtime().resume();
  run_rounds(1);
  EXPECT_EQ(tokens_.size(), 1U);
  EXPECT_EQ(failed_count_, 19);
}

TEST_F(RoundGateTest, HedgesSpendPastIdleRoundsAndLeaveSomeToWrites) {
  start_gate(16);
  EXPECT_EQ(gate_->admit_hedge(1, {}), Admission::kQueueFull);
  std::vector<Round> idle_rounds;
  for (Round round = kStart; round < kStart + 10; ++round) idle_rounds.push_back(round);
  gate_->add_maintenance_rounds(idle_rounds, {});
  EXPECT_EQ(gate_->admit_hedge(2, {}), Admission::kInvalidGrant);
  while (gate_->admit_hedge(1, {}) == Admission::kPassed) continue;
  ASSERT_EQ(tokens_.size(), 2U);
  EXPECT_NE(tokens_[0].round, tokens_[1].round);
  gate_->request_maintenance({}, true, [] {});
  run_rounds(1);
  EXPECT_EQ(tokens_.size(), 3U);
}

TEST_F(RoundGateTest, LateGrantsExceedOneSymbolPerRoundOnlyByTheBurst) {
  start_gate(4);
  run_rounds(100);
  for (Round round = kStart; round < kStart + 50; ++round) read_symbol(round);
  EXPECT_EQ(tokens_.size(), 4U);
  run_rounds(100);
  ASSERT_EQ(tokens_.size(), 50U);
  EXPECT_GE(tokens_.back().time - tokens_.front().time, 46 * kRound);
}

TEST_F(RoundGateTest, ReportsItsLagAndItsNewestRead) {
  start_gate(16);
  run_rounds(100);
  for (Round round = kStart; round < kStart + 50; ++round) read_symbol(round);
  EXPECT_GE(gate_->count_lag_rounds(), 50 - 16);
  EXPECT_EQ(gate_->get_newest_read_round(), kStart + 49);
  run_rounds(100);
  EXPECT_EQ(gate_->count_lag_rounds(), 0);
  gate_->observe_heartbeat(2, Duration{});
  EXPECT_EQ(gate_->get_newest_read_round(), 0);
}

TEST_F(RoundGateTest, AnswersBusyWhenItsQueueIsFull) {
  config_.limits.queued_reads = 2;
  start_gate(2);
  EXPECT_EQ(read_symbol(kStart), Admission::kPassed);
  EXPECT_EQ(read_symbol(kStart + 5), Admission::kMustQueue);
  EXPECT_EQ(read_symbol(kStart + 6), Admission::kMustQueue);
  EXPECT_EQ(read_symbol(kStart + 7), Admission::kQueueFull);
}

TEST_F(RoundGateTest, ANewTermFailsQueuedReads) {
  start_gate(2);
  read_symbol(kStart);
  read_symbol(kStart + 5);
  gate_->observe_heartbeat(2, Duration{});
  run_rounds(10);
  EXPECT_EQ(failed_count_, 1);
  EXPECT_EQ(tokens_.size(), 1U);
}

TEST_F(RoundGateTest, MaintenanceWaitsForARoundFromTheLeader) {
  start_gate(16);
  gate_->request_maintenance({}, true, [] {});
  run_rounds(10);
  EXPECT_TRUE(tokens_.empty());
  EXPECT_GT(gate_->get_reserved_round_demand(0), 0U);
  gate_->add_maintenance_rounds(std::vector<Round>{kStart + 3}, {});
  run_rounds(1);
  ASSERT_EQ(tokens_.size(), 1U);
  EXPECT_TRUE(tokens_[0].is_maintenance);
  EXPECT_EQ(read_symbol(kStart + 3), Admission::kInvalidGrant);
}

}  // namespace
}  // namespace batchstore
