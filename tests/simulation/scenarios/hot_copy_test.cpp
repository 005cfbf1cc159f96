// Hot copies: where they are placed, and that they stay fresh through commits, takeovers and partitions.
#include <gtest/gtest-spi.h>

#include <set>

#include "config/read_budget.h"
#include "placement/placement.h"
#include "protocol/copy_messages.h"
#include "protocol/replication_messages.h"
#include "simulation/cluster/plan_frames.h"
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

class HotCopies : public CatalogScenario {
 protected:
  void start_with_row(ClusterOptions options) {
    options.read_budget = 500;
    start_cluster(options);
    write_row(WriteKind::kPut, kRow);
    cluster_->set_frame_hook([this](const FrameInfo& info) {
      for (const PlanReply& plan : decode_plans(info.frame)) {
        grants_.insert(grants_.end(), plan.copy_grants.begin(), plan.copy_grants.end());
      }
      return should_hold_ && should_hold_(info) ? FrameAction::kHold : FrameAction::kDeliver;
    });
  }

  // Reads row `id` `rate` times per round, and returns the rounds until the last read has succeeded.
  int64_t read_at_rate(int rate, int round_count, int64_t id = kRow) {
    const Duration start_time = cluster_->world.events.get_time();
    std::vector<PendingCall> calls;
    for (int round = 0; round < round_count; ++round) {
      std::generate_n(std::back_inserter(calls), rate, [&] { return start_read({id}); });
      run_for(cluster_->config.get_round_duration());
    }
    for (const PendingCall& call : calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
    return (cluster_->world.events.get_time() - start_time) / cluster_->config.get_round_duration();
  }

  std::set<ServerId> take_copy_servers() {
    std::set<ServerId> servers;
    for (const CopyGrant& grant : std::exchange(grants_, {})) servers.insert(grant.server);
    return servers;
  }

  GroupId get_row_group() const {
    return Placement(table_->spec, cluster_->layout->get_parameters()).locate_row(kRow).group;
  }

  std::vector<CopyGrant> grants_;
  std::function<bool(const FrameInfo&)> should_hold_;
};

// The code alone serves 4 reads of one row per round, and its group with copies 8.
TEST_F(HotCopies, OneRowUsesTheSparesAndTheOtherGroup) {
  start_with_row({.layout_server_count = 14, .spares_per_group = 1});
  EXPECT_LT(read_at_rate(11, 600), 650);
  EXPECT_GE(take_copy_servers().size(), 14);
  EXPECT_EQ(get_probe_count("gate.grant_refused"), 0);
  EXPECT_EQ(get_probe_count("copy.read_refused"), 0);
}

TEST_F(HotCopies, ALenderGrantsNoneOfItsLentRounds) {
  start_with_row({.layout_server_count = 14});
  const Placement placement(table_->spec, cluster_->layout->get_parameters());
  std::vector<PendingCall> lender_reads;
  for (int64_t id = 0; id < 1000; ++id) {
    if (placement.locate_row(id).group == get_row_group()) continue;
    cluster_->world.events.schedule_after(id * 400us,
                                          [&, id] { lender_reads.push_back(start_read({id}, 1)); });
  }
  read_at_rate(10, 300);
  for (const PendingCall& read : lender_reads) EXPECT_EQ(wait_for_call(read), ErrorCode::kOk);
  EXPECT_GT(get_probe_count("copy.loaded_in_other_group"), 0);
  EXPECT_EQ(get_probe_count("gate.grant_refused"), 0);
}

TEST_F(HotCopies, LoanReportsDoNotGrowWithTheGroupCount) {
  start_with_row({.layout_server_count = 7 * 17});
  const std::string leader = cluster_->find_leader(get_row_group())->get_name();
  read_at_rate(10, 300);
  size_t report_count = 0;
  should_hold_ = [&](const FrameInfo& info) {
    report_count += info.source == leader && get_message_type(info.frame) == MessageType::kGroupLoad ? 1 : 0;
    return false;
  };
  const int64_t round_count = read_at_rate(10, 640);
  EXPECT_LT(round_count, 690);
  should_hold_ = nullptr;
  EXPECT_NEAR(4 * report_count, round_count, 64);
}

// 34 groups exchange their demand every 132 rounds in a steady state.
TEST_F(HotCopies, ANewLoadDoesNotWaitForTheSteadyReportPeriod) {
  start_with_row({.layout_server_count = 7 * 34});
  const std::string leader = cluster_->find_leader(get_row_group())->get_name();
  std::set<Round> report_rounds;
  should_hold_ = [&](const FrameInfo& info) {
    if (GroupLoad report; info.source == leader && decode_message(info.frame, report))
      report_rounds.insert(report.round);
    return false;
  };
  read_at_rate(7, 120);
  should_hold_ = nullptr;
  EXPECT_GE(report_rounds.size(), 2);
}

TEST_F(HotCopies, StayValidWhenASpareReplacesAMember) {
  start_with_row({.spares_per_group = 1});
  cluster_->world.events.schedule_after(200ms,
                                        [this] { cluster_->request_drain(get_plain_server(kRow), true); });
  read_at_rate(8, 300);
  EXPECT_GT(get_probe_count("membership.spare_assigned"), 0);
  EXPECT_EQ(get_probe_count("gate.grant_refused"), 0);
  cluster_->request_drain(get_plain_server(kRow), false);
}

TEST_F(HotCopies, AreOffWithoutMemory) {
  start_with_row({.limits = {.hot_copy_bytes = 0}});
  EXPECT_GE(read_at_rate(6, 100), 150 - ReadBudget::kBurstQuanta);
  EXPECT_TRUE(grants_.empty());
}

TEST_F(HotCopies, ThatFindNoMemoryMakeNoReadWait) {
  start_with_row({.limits = {.hot_copy_bytes = 1500}});
  read_at_rate(6, 50);
  std::optional<std::pair<std::string, CopyId>> refused;
  should_hold_ = [&](const FrameInfo& info) {
    if (CopyReport report; decode_message(info.frame, report) && !report.is_loaded)
      refused = {std::string(info.source), report.copy};
    return false;
  };
  read_at_rate(6, 100, /*id=*/kRow + 1);
  should_hold_ = nullptr;
  ASSERT_TRUE(refused);
  const uint64_t wait_count = get_probe_count("copy.read_awaits_load");
  const uint64_t refusal_count = get_probe_count("copy.read_refused");
  const auto server = std::ranges::find(cluster_->config.servers, refused->first, &NodeConfig::name);
  cluster_->message_client.send(server->address, ReadRequest{.copy_items = {{.copy = refused->second}}});
  run_for(5ms);
  EXPECT_EQ(get_probe_count("copy.read_awaits_load"), wait_count);
  EXPECT_EQ(get_probe_count("copy.read_refused"), refusal_count + 1);
}

TEST_F(HotCopies, ReleaseTheirMemoryWhenTheRowCools) {
  start_with_row({.code = "replica3", .layout_server_count = 9});
  const auto count_bytes = [&] {
    uint64_t bytes = 0;
    for (const ServerNode& server : cluster_->servers) bytes += server.get_status().hot_copy_bytes;
    return bytes;
  };
  EXPECT_LT(read_at_rate(8, 100), 120);
  EXPECT_GT(count_bytes(), 0);
  run_for(10s);
  EXPECT_EQ(count_bytes(), 0);
}

TEST_F(HotCopies, FollowEveryCommit) {
  start_with_row({.spares_per_group = 1});
  for (int count = 0; count < 10; ++count) {
    EXPECT_LT(read_at_rate(7, 30), 45);
    write_row(WriteKind::kPut, kRow, 1);
  }
  EXPECT_GT(get_probe_count("copy.delta_applied"), 0);
  EXPECT_GT(get_probe_count("copy.invalidated_by_commit"), 0);
  EXPECT_EQ(get_probe_count("copy.read_refused"), 0);
}

TEST_F(HotCopies, ServeUnwrittenRowsThatWereAddedToAnImportedTable) {
  start_with_row({});
  Result<TableSpec> spec = cluster_->run_call<Result<TableSpec>>(
      [&](TableCallback on_table) {
        cluster_->clients[0].start_import("imported", {.row_count = 64, .dimension = 256},
                                          std::move(on_table));
      },
      kCallTimeout);
  ASSERT_TRUE(spec.ok());
  const ResizeTable request{*spec, 128};
  const Result<Catalog> catalog = run_command(request);
  ASSERT_TRUE(catalog.ok());
  table_ = &cluster_->add_table(*std::ranges::find(catalog->tables, request.table.id, &TableSpec::id));
  EXPECT_LT(read_at_rate(6, 100, /*id=*/100), 115);
  EXPECT_EQ(get_probe_count("copy.load_failed"), 0);
}

TEST_F(HotCopies, OutlastACatalogChangeOfAnotherTable) {
  start_with_row({});
  read_at_rate(6, 50);
  const CopyId id = grants_.back().copy;
  ASSERT_TRUE(create_table("other").ok());
  grants_.clear();
  read_at_rate(6, 10);
  ASSERT_FALSE(grants_.empty());
  EXPECT_EQ(grants_.back().copy, id);
}

TEST_F(HotCopies, OfAnEarlierLeaderAreNotRead) {
  start_with_row({});
  read_at_rate(6, 50);
  cluster_->find_leader(0)->crash();
  write_row(WriteKind::kPut, kRow, 1);
  // The new leader has not tracked that commit, and its plans overtake its loads.
  should_hold_ = [](const FrameInfo& info) { return get_message_type(info.frame) == MessageType::kCopyLoad; };
  cluster_->world.events.schedule_after(60ms, [this] {
    should_hold_ = nullptr;
    cluster_->world.links.retry_held_frames();
  });
  grants_.clear();
  read_at_rate(6, 50);
  EXPECT_FALSE(grants_.empty());
}

TEST_F(HotCopies, OnHoldersApplyUnreadDeltasBeforeAShortRetentionEnds) {
  start_with_row({.timing = {.lag_timeout = 800ms, .delta_retention = 10ms}});
  for (int count = 0; count < 5; ++count) {
    read_at_rate(6, 50);
    write_row(WriteKind::kAdd, kRow);
    run_for(400ms);
  }
  EXPECT_GT(get_probe_count("copy.delta_applied"), 0);
  EXPECT_EQ(get_probe_count("copy.delta_missing"), 0);
}

// Expected to fail: the entry of a lost copy refuses the reads that overtake its next CopyLoad.
TEST_F(HotCopies, ThatAreReloadedAfterALossRefuseNoRead) {
  start_with_row({});
  read_at_rate(6, 50);
  // A holder discards its copy if it lacks the deltas up to `min_version`.
  const ReadRequest request{.copy_items = {{.copy = grants_.back().copy, .min_version = ~Version{0}}}};
  for (const Position holder : get_holders(kRow))
    cluster_->message_client.send(cluster_->config.servers[holder].address, request);
  run_for(20ms);
  ASSERT_GT(get_probe_count("copy.delta_missing"), 0);
  const uint64_t initial_refusal_count = get_probe_count("copy.read_refused");
  should_hold_ = [](const FrameInfo& info) { return get_message_type(info.frame) == MessageType::kCopyLoad; };
  cluster_->world.events.schedule_after(20ms, [this] {
    should_hold_ = nullptr;
    cluster_->world.links.retry_held_frames();
  });
  read_at_rate(6, 50);
  const uint64_t refusal_count = get_probe_count("copy.read_refused") - initial_refusal_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0), "refusal_count");
}

TEST_F(HotCopies, CostOnlyTimeWhenTheOtherGroupIsCutOff) {
  start_with_row({.layout_server_count = 14});
  read_at_rate(10, 200);
  ASSERT_GT(get_probe_count("copy.loaded_in_other_group"), 0);
  // The loans continue, but the lender's servers get no more loads, so their copies become stale.
  for (const NodeConfig& server : cluster_->config.servers) {
    if (server.group == get_row_group()) continue;
    cluster_->world.links.block_link(cluster_->find_leader(get_row_group())->get_name(), server.name);
  }
  write_row(WriteKind::kPut, kRow, 1);
  read_at_rate(8, 200);
  run_for(1s);
  EXPECT_GT(get_probe_count("copy.read_refused"), 0);
}

TEST_F(HotCopies, KeepNoPendingVersionThatAClientNames) {
  start_with_row({});
  read_at_rate(6, 50);
  Version pending_version = 0;
  should_hold_ = [&](const FrameInfo& info) {
    CommitRequest request;
    if (!decode_message(info.frame, request)) return false;
    pending_version = request.units.front().entries.front().version;
    return true;
  };
  const PendingCall write = start_write(WriteKind::kPut, {kRow}, 1);
  wait_until([&] { return pending_version != 0; });
  const ReadRequest request{.copy_items = {{.copy = grants_.back().copy, .min_version = pending_version}}};
  for (const NodeConfig& server : cluster_->config.servers)
    cluster_->message_client.send(server.address, request);
  read_at_rate(6, 10);
  EXPECT_GT(get_probe_count("copy.delta_applied"), 0);
  EXPECT_LT(table_->get_row(kRow).newest_read_version, pending_version);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
}

}  // namespace
}  // namespace batchstore::simulation
