#include "server/read/round_gate.h"

#include <gmock/gmock.h>

#include "simulation/world/world.h"
#include "support/simulated_disk.h"

namespace batchstore {
namespace {

using testing::ElementsAre;

constexpr Duration kRound = std::chrono::milliseconds(1);
constexpr Round kStart = 1000;

struct RecordedRun final : ReadRun {
  void finish_reads(size_t /*first_index*/, size_t count, Admission admission) override {
    admission == Admission::kPassed ? passed_counts.push_back(count)
                                    : failures.resize(failures.size() + count, admission);
  }

  std::vector<size_t> passed_counts;
  std::vector<Admission> failures;  // One per read.
};

class RoundGateTest : public testing::Test {
 protected:
  void start_gate(uint32_t burst, Round grant_end = 0) {
    config_.limits.token_burst = burst;
    gate_ = std::make_unique<RoundGate>(environment_, status_);
    run_rounds(20);  // Fills the bucket.
    start_time_ = process_.get_runtime().get_time();
    gate_->observe_heartbeat(1, kRound * uint64_t{kStart}, grant_end);
  }
  void run_rounds(int count) { world_.events.run_for(kRound * count); }
  // Submits the reads of `count` rounds from `first` as one run. Returns the first refusal of a grant.
  Admission submit_reads(Round first, size_t count = 1, Lane lane = Lane::kSmall, Epoch term = 1,
                         Duration lifetime = {}) {
    RecordedRun& run = runs_.emplace_back();
    run.lane = lane;
    run.lifetime = lifetime;
    Admission admission = Admission::kPassed;
    for (size_t index = 0; index < count && admission == Admission::kPassed; ++index)
      admission = gate_->add_read(run, term, {first + index, {.table = static_cast<TableId>(lane)}});
    if (!run.reads.empty()) gate_->submit_run(run);
    return admission;
  }
  Admission read_symbol(Round round, Epoch term = 1, Duration lifetime = {}) {
    return submit_reads(round, 1, Lane::kSmall, term, lifetime);
  }
  size_t count_tokens(Lane lane) const {
    return std::ranges::count(tokens_, static_cast<TableId>(lane), &AuditEntry::table);
  }
  size_t count_failed_reads(Admission admission) const {
    size_t count = 0;
    for (const RecordedRun& run : runs_) count += std::ranges::count(run.failures, admission);
    return count;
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
  std::deque<RecordedRun> runs_;
};

TEST_F(RoundGateTest, RefusesAUsedRoundAnotherTermAndRoundsBeforeItsFirstHeartbeat) {
  start_gate(16);
  EXPECT_EQ(read_symbol(kStart), Admission::kPassed);
  EXPECT_EQ(read_symbol(kStart), Admission::kInvalidGrant);
  EXPECT_EQ(read_symbol(kStart + 1, 2), Admission::kInvalidGrant);
  EXPECT_EQ(read_symbol(kStart - 1), Admission::kInvalidGrant);
  EXPECT_EQ(read_symbol(~Round{0}), Admission::kInvalidGrant);
}

TEST_F(RoundGateTest, RefusesAnEarlyReadOfThePreviousProcess) {
  start_gate(16);
  EXPECT_EQ(read_symbol(kStart + 30), Admission::kPassed);
  start_gate(16, kStart + 31);
  EXPECT_EQ(read_symbol(kStart + 30), Admission::kInvalidGrant);
  EXPECT_EQ(read_symbol(kStart + 31), Admission::kPassed);
}

TEST_F(RoundGateTest, EarlyReadsTakeTheBurstAndThenShareWakeUps) {
  start_gate(16);
  for (Round round = kStart + 30; round < kStart + 54; ++round) read_symbol(round);
  EXPECT_EQ(tokens_.size(), 16U);
  run_rounds(12);
  ASSERT_EQ(tokens_.size(), 24U);
  EXPECT_GE(tokens_.back().time - tokens_.front().time, 8 * kRound);
  EXPECT_EQ(tokens_[17].time, tokens_[20].time);
}

TEST_F(RoundGateTest, ARunPassesInFewPieces) {
  start_gate(16);
  submit_reads(kStart, 45, Lane::kBulk);
  run_rounds(30);
  EXPECT_THAT(runs_[0].passed_counts, ElementsAre(16, 12, 12, 5));
}

TEST_F(RoundGateTest, TheBurstOfAFastDiskIsATimeUnlessTokenBurstLowersIt) {
  config_.read_budget = 100'000;
  for (const auto& [token_burst, expected_count] :
       {std::pair(0U, 320U), std::pair(16U, 16U), std::pair(1000U, 320U)}) {
    start_gate(token_burst);
    submit_reads(100 * kStart, 1000, Lane::kBulk);
    run_rounds(20);
    EXPECT_EQ(runs_.back().passed_counts.front(), expected_count);
    EXPECT_EQ(runs_.back().count_waiting_reads(), 0);
  }
}

TEST_F(RoundGateTest, SmallReadsOvertakeBulkOnesWithoutCausingLag) {
  start_gate(16);
  submit_reads(kStart, 200, Lane::kBulk);
  for (size_t index = 0; index < 50; ++index) {
    run_rounds(2);
    read_symbol(kStart + 200 + index);
    EXPECT_GE(count_tokens(Lane::kSmall) + 3, index);
  }
  EXPECT_EQ(gate_->count_lag_rounds(), 0);
}

TEST_F(RoundGateTest, BulkReadsKeepAQuarterOfTheTokens) {
  start_gate(16);
  submit_reads(kStart, 200, Lane::kBulk);
  run_rounds(1);
  tokens_.clear();
  for (Round round = kStart + 200; round < kStart + 600; ++round) read_symbol(round);
  run_rounds(400);
  EXPECT_NEAR(count_tokens(Lane::kBulk), 100, 5);
  EXPECT_NEAR(count_tokens(Lane::kSmall), 300, 5);
}

TEST_F(RoundGateTest, UrgentMaintenanceTakesAtMostHalfOfTheContendedTokens) {
  start_gate(16);
  gate_->add_maintenance_rounds(std::vector<RoundRange>{{kStart, 500}}, {});
  submit_reads(kStart + 500, 500, Lane::kBulk);
  for (int count = 0; count < 500; ++count) gate_->request_maintenance({}, true, [] {});
  run_rounds(400);
  EXPECT_NEAR(status_.maintenance_tokens, 208, 16);
  EXPECT_NEAR(status_.symbols_served, 208, 16);
}

TEST_F(RoundGateTest, ExpiredReadsCostNoToken) {
  start_gate(1);
  run_rounds(100);
  read_symbol(kStart, 1, 50 * kRound);
  EXPECT_EQ(count_failed_reads(Admission::kExpired), 1);
  for (Round round = kStart + 60; round < kStart + 80; ++round) read_symbol(round, 1, 50 * kRound);
  process_.get_runtime().pause();
  run_rounds(100);
  process_.get_runtime().resume();
  run_rounds(1);
  EXPECT_EQ(tokens_.size(), 1U);
  EXPECT_EQ(count_failed_reads(Admission::kExpired), 20);
}

TEST_F(RoundGateTest, HedgesSpendPastIdleRoundsAndLeaveSomeToWrites) {
  start_gate(16);
  EXPECT_EQ(gate_->admit_hedge(1, {}), Admission::kQueueFull);
  gate_->add_maintenance_rounds(std::vector<RoundRange>{{kStart, 10}}, {});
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
  gate_->observe_heartbeat(2, Duration{}, 0);
  EXPECT_EQ(gate_->get_newest_read_round(), 0);
}

TEST_F(RoundGateTest, AnswersBusyWhenItsQueueIsFull) {
  config_.limits.queued_reads = 2;
  start_gate(1);
  for (const Round round : {kStart + 0, kStart + 5, kStart + 6})
    EXPECT_EQ(read_symbol(round), Admission::kPassed);
  EXPECT_EQ(read_symbol(kStart + 7), Admission::kQueueFull);
}

TEST_F(RoundGateTest, ANewTermFailsQueuedReads) {
  start_gate(1);
  read_symbol(kStart);
  read_symbol(kStart + 5);
  gate_->observe_heartbeat(2, Duration{}, 0);
  run_rounds(10);
  EXPECT_EQ(count_failed_reads(Admission::kInvalidGrant), 1);
  EXPECT_EQ(tokens_.size(), 1U);
}

TEST_F(RoundGateTest, AHigherBudgetDoesNotWaitForTheTokensOfALowerOne) {
  config_.read_budget = 1;
  start_gate(16);  // The bucket is empty for most of a second.
  config_.read_budget = 1000;
  gate_->observe_heartbeat(2, kRound * uint64_t{kStart}, 0);
  submit_reads(kStart, 16, Lane::kSmall, /*term=*/2);
  EXPECT_TRUE(tokens_.empty());
  run_rounds(17);
  EXPECT_EQ(tokens_.size(), 16U);
}

TEST_F(RoundGateTest, MaintenanceWaitsForARoundFromTheLeader) {
  start_gate(16);
  gate_->request_maintenance({}, true, [] {});
  run_rounds(10);
  EXPECT_TRUE(tokens_.empty());
  EXPECT_GT(gate_->get_reserved_round_demand(0), 0U);
  gate_->add_maintenance_rounds(std::vector<RoundRange>{{kStart + 3, 1}}, {});
  run_rounds(1);
  ASSERT_EQ(tokens_.size(), 1U);
  EXPECT_TRUE(tokens_[0].is_maintenance);
  EXPECT_EQ(read_symbol(kStart + 3), Admission::kInvalidGrant);
}

}  // namespace
}  // namespace batchstore
