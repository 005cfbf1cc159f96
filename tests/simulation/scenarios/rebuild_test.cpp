// Traps: a rebuild is slow or starves, its unlogged symbols are lost, or it replaces a newer symbol.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/transfer_messages.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

using testing::Each;

// The parameter is the code.
class Rebuild : public SnapshotScenario, public testing::WithParamInterface<const char*> {
 protected:
  void start_with_import(uint64_t row_count, uint32_t read_budget = 0, uint32_t dimension = 4) {
    start_cluster(
        {.code = GetParam(), .layout_server_count = is_replicated() ? 3U : 7U, .read_budget = read_budget});
    const auto start_import = [&](TableCallback on_complete) {
      cluster_->clients[0].start_import("source", {.row_count = row_count, .dimension = dimension},
                                        std::move(on_complete));
    };
    source_ = *cluster_->run_call<Result<TableSpec>>(start_import, 10 * kCallTimeout);
    ids_ = make_id_range(0, row_count);
    symbol_count_ = get_server().get_status().symbol_count;
  }

  static bool is_replicated() { return std::string_view(GetParam()) == "replica3"; }
  ServerNode& get_server() { return cluster_->servers[0]; }
  bool is_in_sync() const { return cluster_->get_view(0).members[0].state == MemberState::kInSync; }

  void erase_server() {
    get_server().crash();
    get_server().get_disk().wipe();
    wait_until([&] { return !is_in_sync(); });
  }

  // Afterwards lookups need the symbols of the rebuilt server.
  void finish_rebuild_and_crash_peers() {
    cluster_->set_frame_hook(nullptr);
    ASSERT_TRUE(cluster_->wait_until_quiescent(10 * kCallTimeout));
    for (ServerId id = 1; id <= (is_replicated() ? 1 : 3); ++id) cluster_->servers[id].crash();
  }

  // Keeps 16 lookups of table_ in progress, which use the whole read budget.
  void run_lookups_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      std::erase_if(lookups_, [](const PendingCall& call) { return call->has_value(); });
      while (lookups_.size() < 16) {
        std::vector<int64_t> ids(64);
        for (int64_t& id : ids) id = static_cast<int64_t>(random_.draw_index(1000));
        lookups_.push_back(start_read(std::move(ids)));
      }
      run_for(1ms);
    }
  }

  uint64_t sum_peer_counters(uint64_t ServerStatus::*counter) {
    uint64_t sum = 0;
    for (ServerId id = 1; id < cluster_->servers.size(); ++id)
      sum += cluster_->servers[id].get_status().*counter;
    return sum;
  }

  uint64_t symbol_count_ = 0;  // Of each server.

 private:
  Random random_{1};
  std::vector<PendingCall> lookups_;
};

TEST_P(Rebuild, ImportsItsSymbolsForOneTokenPerSourceAndNoPlan) {
  start_with_import(6000, /*read_budget=*/5000);
  erase_server();
  const uint64_t token_count = sum_peer_counters(&ServerStatus::maintenance_tokens);
  const uint64_t plan_count = cluster_->find_leader(0)->get_status().plan_requests;
  get_server().start();
  wait_until([&] { return is_in_sync(); });
  const uint64_t expected_count = symbol_count_ * (is_replicated() ? 1 : 2);
  EXPECT_THAT(sum_peer_counters(&ServerStatus::maintenance_tokens) - token_count,
              testing::AllOf(testing::Ge(expected_count), testing::Le(expected_count * 101 / 100)));
  EXPECT_EQ(cluster_->find_leader(0)->get_status().plan_requests, plan_count);
  EXPECT_GT(get_probe_count("transfer.range_read"), 0);
  EXPECT_EQ(get_probe_count("transfer.symbols_logged"), 0);
}

// Expected to fail: a transfer's symbols leave together, after the last of their tokens.
TEST_P(Rebuild, SendsNoMoreSymbolsAtOnceThanTheBurst) {
  start_with_import(6000, /*read_budget=*/5000);
  erase_server();
  size_t max_symbol_count = 0;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    TransferReply reply;
    if (get_message_type(info.frame) == MessageType::kTransferReply && decode_message(info.frame, reply)) {
      size_t symbol_count = 0;
      for (const TransferredStripes& bucket : reply.buckets) symbol_count += bucket.sent.size();
      max_symbol_count = std::max(max_symbol_count, symbol_count);
    }
    return FrameAction::kDeliver;
  });
  get_server().start();
  wait_until([&] { return is_in_sync(); });
  cluster_->set_frame_hook(nullptr);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_symbol_count, 16U), "max_symbol_count");
}

TEST_P(Rebuild, SplitsABucketOfLargeRows) {
  start_with_import(300, /*read_budget=*/0, /*dimension=*/16384);
  erase_server();
  get_server().start();
  wait_until([&] { return is_in_sync(); });
  EXPECT_GE(get_server().get_status().symbols_repaired, is_replicated() ? 300 : 100);
  EXPECT_EQ(get_probe_count("transfer.symbol_left_to_repair"), 0);
}

TEST_P(Rebuild, IsDurableWhenItsServerIsPromoted) {
  start_with_import(3000);
  erase_server();
  get_server().start();
  wait_until([&] { return is_in_sync(); });
  const uint64_t symbol_count = get_server().get_status().symbol_count;
  get_server().lose_power();
  get_server().start();
  EXPECT_EQ(get_server().get_status().symbol_count, symbol_count);
  EXPECT_GE(symbol_count, symbol_count_ * 99 / 100);
}

TEST_P(Rebuild, ResumesAfterAPowerLoss) {
  start_with_import(30'000, /*read_budget=*/200);
  erase_server();
  get_server().start();
  run_for(12s);
  ASSERT_FALSE(is_in_sync());
  const uint64_t early_count = get_server().get_status().symbols_repaired;
  get_server().lose_power();
  get_server().start();
  ASSERT_TRUE(cluster_->wait_until_in_sync(10 * kCallTimeout));
  EXPECT_LT(get_server().get_status().symbols_repaired, symbol_count_ - early_count / 2);
}

TEST_P(Rebuild, EndsWithinItsReportedBoundWhileLookupsUseTheWholeBudget) {
  start_with_import(6000, /*read_budget=*/1000);
  erase_server();
  run_lookups_for(3s);  // Uses up the spare rounds.
  get_server().start();
  run_lookups_for(2s);
  const ServerStatus status = get_server().get_status();
  ASSERT_THAT(status.catch_up_percent, testing::AllOf(testing::Gt(0), testing::Lt(75)));
  const uint64_t set_count = is_replicated() ? 2 : 3;
  ASSERT_LE(status.max_catch_up_seconds, 10 * symbol_count_ / (set_count * 1000) + 1);
  const uint64_t served_count = sum_peer_counters(&ServerStatus::symbols_served);
  run_lookups_for(std::chrono::seconds(status.max_catch_up_seconds) + 500ms);
  EXPECT_TRUE(is_in_sync());
  EXPECT_GT(sum_peer_counters(&ServerStatus::symbols_served) - served_count,
            status.max_catch_up_seconds * 750 * (cluster_->servers.size() - 1));
}

TEST_P(Rebuild, KeepsItsShareAtSourcesThatLagBehindTheirRounds) {
  start_with_import(30'000, /*read_budget=*/2000);
  erase_server();
  const auto run_with_pauses = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 40ms) {
      for (ServerId id = 1; id < cluster_->servers.size(); ++id) cluster_->servers[id].pause();
      run_lookups_for(10ms);
      for (ServerId id = 1; id < cluster_->servers.size(); ++id) cluster_->servers[id].resume();
      run_lookups_for(30ms);
    }
  };
  run_with_pauses(2s);
  get_server().start();
  run_with_pauses(2s);
  const uint64_t repaired_count = get_server().get_status().symbols_repaired;
  const uint64_t served_count = sum_peer_counters(&ServerStatus::symbols_served);
  run_with_pauses(3s);
  const uint64_t token_count =
      (get_server().get_status().symbols_repaired - repaired_count) * (is_replicated() ? 1 : 2);
  EXPECT_GT(token_count, (sum_peer_counters(&ServerStatus::symbols_served) - served_count) / 8);
}

TEST_P(Rebuild, KeepsAWriteThatBecomesStableDuringItsTransfer) {
  start_with_import(3);
  erase_server();
  intercept_frames(MessageType::kTransferReply, FrameAction::kHold);
  get_server().start();
  wait_for_interception();
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  run_for(1800ms);  // Exceeds the retention, but not the transfer's timeout.
  finish_rebuild_and_crash_peers();
  EXPECT_EQ(get_probe_count("transfer.timed_out"), 0);
  EXPECT_THAT(read_values(source_), Each(1));
}

TEST_P(Rebuild, ImportsACreatedTableThatIsWrittenMeanwhile) {
  start_cluster({.code = GetParam(), .layout_server_count = is_replicated() ? 3U : 7U, .read_budget = 500});
  create_source({.row_count = is_replicated() ? 14'000U : 42'000U, .dimension = 4});
  for (int64_t id = 0; id < std::ssize(ids_); id += 1000)
    ASSERT_EQ(put_value(make_id_range(id, 1000), 1), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(10 * kCallTimeout));
  erase_server();
  get_server().start();
  run_for(1s);
  std::vector<int64_t> written_ids;
  for (int64_t id = 0; id < std::ssize(ids_); id += 47) written_ids.push_back(id);
  ASSERT_EQ(put_value(written_ids, 2), ErrorCode::kOk);
  finish_rebuild_and_crash_peers();
  EXPECT_GT(get_probe_count("transfer.symbols_imported"), 2 * get_probe_count("transfer.symbols_logged"));
  ids_ = written_ids;
  EXPECT_THAT(read_values(source_), Each(2));
}

TEST_P(Rebuild, TransfersTheSymbolsOfASnapshot) {
  start_with_import(6000);
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  erase_server();
  intercept_frames(MessageType::kPlanRequestBatch, FrameAction::kHold, get_server().get_name());
  get_server().start();
  run_for(1500ms);
  // Only those that the Repairer has taken are left.
  EXPECT_GE(get_server().get_status().symbols_repaired + 256, 2 * symbol_count_ * 99 / 100);
  finish_rebuild_and_crash_peers();
  EXPECT_THAT(read_values(snapshot), Each(1));
  EXPECT_THAT(read_values(source_), Each(2));
}

TEST_P(Rebuild, DecodesASymbolThatIsCorruptAtItsSource) {
  start_with_import(3000);
  erase_server();
  for (ServerId id = 1; id < cluster_->servers.size(); ++id) {
    for (int count = 0; count < 5; ++count)
      ASSERT_TRUE(cluster_->servers[id].get_disk().flip_random_bit("symbols-"));
  }
  get_server().start();
  wait_until([&] { return is_in_sync(); });
  EXPECT_GT(get_probe_count("transfer.symbol_left_to_repair"), 0);
}

TEST_P(Rebuild, AvoidsASourceThatIsSilent) {
  start_with_import(3000);
  erase_server();
  intercept_frames(MessageType::kTransferRequest, FrameAction::kHold, cluster_->servers[1].get_name());
  get_server().start();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_GT(intercepted_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(Codes, Rebuild, testing::Values("replica3", "simplex7"));

}  // namespace
}  // namespace batchstore::simulation
