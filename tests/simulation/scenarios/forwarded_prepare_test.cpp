// PREPAREs that reach their holders through a forwarder in the primary's column of the code's grid.
#include <numeric>

#include "protocol/leader_messages.h"
#include "protocol/replication_messages.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

// A row of the grid has four holders, and a commit may skip three. So each commit needs all forwarders.
class ForwardedPrepares : public Scenario {
 protected:
  static constexpr size_t kColumnCount = 7;

  void start_grid(uint32_t min_delta_rate = 0) {
    start_cluster({.code = "simplex7,simplex7",
                   .limits = {.min_forwarded_holders = 16, .min_forwarded_delta_rate = min_delta_rate}},
                  {.cache_bytes = 0}, {.row_count = 4000, .dimension = 4});
    cluster_->world.links.get_options().datagram_capacity = 1444;
    write_row(WriteKind::kPut, kRow);
    run_for(300ms);
  }

  // Returns one of the forwarders of kRow in other rows of the grid than its primary.
  ServerNode& get_forwarder(size_t index = 0) {
    const ServerId primary = get_plain_server(kRow);
    for (const Position holder : get_holders(kRow)) {
      if (holder != primary && holder % kColumnCount == primary % kColumnCount && index-- == 0)
        return cluster_->servers[holder];
    }
    std::abort();
  }

  // Applies `choose_action` to each PREPARE, and counts them.
  void inspect_prepares(std::function<FrameAction(const FrameInfo&, const Prepare&)> choose_action = {}) {
    cluster_->set_frame_hook([this, choose_action = std::move(choose_action)](const FrameInfo& info) {
      Prepare prepare;
      if (!decode_message(info.frame, prepare)) return FrameAction::kDeliver;
      ++message_count_;
      unit_count_ += prepare.units.size();
      direct_count_ += prepare.forwardings.empty() && prepare.reply_ids.empty() ? 1 : 0;
      return choose_action ? choose_action(info, prepare) : FrameAction::kDeliver;
    });
  }

  // Starts a single-row add every `interval`, and waits for all of them.
  void add_to_rows(int64_t row_count, Duration interval) {
    std::vector<PendingCall> calls;
    for (int64_t id = 0; id < row_count; ++id, run_for(interval))
      calls.push_back(start_write(WriteKind::kAdd, {id * 7919 % 4000}, id % 2));
    for (const PendingCall& call : calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  }

  Duration measure_write() {
    const Duration start_time = cluster_->world.events.get_time();
    write_row(WriteKind::kAdd, kRow);
    return cluster_->world.events.get_time() - start_time;
  }

  size_t message_count_ = 0;
  size_t unit_count_ = 0;
  size_t direct_count_ = 0;
};

TEST_F(ForwardedPrepares, OfALargeCallUseOnlyTheLinesOfTheGrid) {
  start_grid();
  inspect_prepares();
  std::vector<int64_t> ids(2000);
  std::iota(ids.begin(), ids.end(), 0);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, ids)), ErrorCode::kOk);
  EXPECT_EQ(direct_count_, 0);
  // Each server sends one request to each peer in its column, and two batches to each in its row.
  EXPECT_LE(message_count_, cluster_->servers.size() * 3 * (kColumnCount - 1));
}

TEST_F(ForwardedPrepares, OfSingleRowCallsShareMessagesOnlyUnderLoad) {
  start_grid(/*min_delta_rate=*/100);
  inspect_prepares();
  add_to_rows(100, 10ms);  // 33 deltas per second and server.
  EXPECT_EQ(direct_count_, message_count_);
  add_to_rows(1000, 500us);
  message_count_ = unit_count_ = 0;
  add_to_rows(1000, 500us);
  EXPECT_LT(message_count_, unit_count_ * 2 / 3);
}

TEST_F(ForwardedPrepares, CountForNoCommitBeforeTheirHoldersHaveSynced) {
  start_grid();
  const ServerId primary = get_plain_server(kRow);
  for (const Position holder : get_holders(kRow)) {
    if (holder % kColumnCount == primary % kColumnCount) continue;
    DiskBehavior& behavior = cluster_->servers[holder].get_disk().get_behavior();
    behavior.min_delay = behavior.max_delay = 70ms;
  }
  EXPECT_GE(measure_write(), 70ms);
}

TEST_F(ForwardedPrepares, BypassACrashedForwarderAtOnce) {
  start_grid();
  ServerNode& forwarder = get_forwarder();
  inspect_prepares([&](const FrameInfo& info, const Prepare&) {
    return info.source == forwarder.get_name() ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const PendingCall write = start_write(WriteKind::kAdd, {kRow, kRow + 1});
  run_for(20ms);
  ASSERT_FALSE(write->has_value());
  forwarder.crash();
  run_for(40ms);
  EXPECT_TRUE(write->has_value());
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
}

TEST_F(ForwardedPrepares, BypassAPausedForwarderOnceItLags) {
  start_grid();
  get_forwarder().pause();
  const PendingCall write = start_write(WriteKind::kAdd, {kRow, kRow + 1});
  run_for(300ms);
  EXPECT_TRUE(write->has_value());
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  EXPECT_LE(get_eviction_count(), 1);
  get_forwarder().resume();
}

TEST_F(ForwardedPrepares, AvoidAForwarderThatLosesThem) {
  start_grid();
  inspect_prepares([name = get_forwarder().get_name()](const FrameInfo& info, const Prepare& prepare) {
    return info.destination == name && !prepare.forwardings.empty() ? FrameAction::kHold
                                                                    : FrameAction::kDeliver;
  });
  EXPECT_LT(measure_write(), 250ms);
  EXPECT_EQ(get_probe_count("primary.forwarder_bypassed"), 1);
  measure_write();
  EXPECT_EQ(get_probe_count("primary.forwarder_bypassed"), 1);
  EXPECT_EQ(get_eviction_count(), 0);
}

// The parameter says whether the forwarders still get the requests, and answer for themselves.
class SilentForwarders : public ForwardedPrepares, public ::testing::WithParamInterface<bool> {};

TEST_P(SilentForwarders, DelayOneLargeCallByLessThanTheBlockingTimeout) {
  start_grid();
  const auto is_silent = [&](std::string_view name) {
    return name == get_forwarder(0).get_name() || name == get_forwarder(1).get_name();
  };
  inspect_prepares([&](const FrameInfo& info, const Prepare& prepare) {
    const bool is_lost = GetParam() ? is_silent(info.source) && !prepare.reply_ids.empty()
                                    : is_silent(info.destination) && !prepare.forwardings.empty();
    return is_lost ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const auto measure_large_call = [&] {
    const Duration start_time = cluster_->world.events.get_time();
    EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {kRow, kRow + 1})), ErrorCode::kOk);
    return cluster_->world.events.get_time() - start_time;
  };
  EXPECT_LT(measure_large_call(), 250ms);
  EXPECT_GT(get_probe_count("primary.forwarder_bypassed"), 0);
  EXPECT_LT(measure_large_call(), 100ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(get_eviction_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(AnswerForThemselves, SilentForwarders, ::testing::Bool());

TEST_F(ForwardedPrepares, OfALargeCallAreNotRepeatedWhileAllHoldersAreSlow) {
  start_grid();
  for (ServerNode& server : cluster_->servers) {
    DiskBehavior& behavior = server.get_disk().get_behavior();
    behavior.min_delay = 90ms;
    behavior.max_delay = 110ms;
  }
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {kRow, kRow + 1})), ErrorCode::kOk);
  EXPECT_EQ(get_probe_count("primary.forwarder_bypassed"), 0);
}

TEST_F(ForwardedPrepares, ReportNoHolderAsStalledIfItsForwarderIsSilent) {
  start_grid();
  size_t stalled_count = 0;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const auto is_source = [&](int64_t id) {
      return info.source == cluster_->servers[get_plain_server(id)].get_name();
    };
    if (HeartbeatReply reply; decode_message(info.frame, reply))
      stalled_count += reply.health.stalled_holders.size();
    Prepare prepare;
    return !is_source(kRow) && !is_source(kRow + 1) && decode_message(info.frame, prepare) &&
                   !prepare.reply_ids.empty()
               ? FrameAction::kHold
               : FrameAction::kDeliver;
  });
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {kRow, kRow + 1})), ErrorCode::kOk);
  cluster_->set_frame_hook(nullptr);
  EXPECT_GT(get_probe_count("primary.forwarder_bypassed"), 0);
  EXPECT_EQ(stalled_count, 0);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(ForwardedPrepares, AreSentDirectlyIfTheForwardersLinksFail) {
  start_grid();
  inspect_prepares([](const FrameInfo&, const Prepare& prepare) {
    return prepare.reply_ids.empty() ? FrameAction::kDeliver : FrameAction::kReset;
  });
  const PendingCall write = start_write(WriteKind::kAdd, {kRow, kRow + 1});
  run_for(100ms);
  EXPECT_TRUE(write->has_value());
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  EXPECT_GT(get_probe_count("forwarder.units_refused"), 0);
  EXPECT_GT(direct_count_, 0);
  EXPECT_EQ(get_eviction_count(), 0);
}

enum class ForwarderFault : uint8_t { kPause, kPowerLoss, kCutFromRow, kCutFromColumn, kSlowDisk };

// With the default code, on which a commit may skip all holders behind one forwarder, but not behind two.
class FaultyForwarders : public Scenario, public ::testing::WithParamInterface<ForwarderFault> {
 protected:
  static constexpr ServerId kColumnCount = 15;

  void start_fault(ServerId forwarder) {
    ServerNode& node = cluster_->servers[forwarder];
    if (GetParam() == ForwarderFault::kPause) return node.pause();
    if (GetParam() == ForwarderFault::kPowerLoss) return node.lose_power();
    if (GetParam() == ForwarderFault::kSlowDisk) {
      node.get_disk().get_behavior().min_delay = node.get_disk().get_behavior().max_delay = 400ms;
      return;
    }
    for (ServerId index = 0; index < kColumnCount; ++index) {
      const ServerId peer = GetParam() == ForwarderFault::kCutFromRow
                                ? forwarder - forwarder % kColumnCount + index
                                : forwarder % kColumnCount + index * kColumnCount;
      if (peer == forwarder) continue;
      cluster_->world.links.block_link(node.get_name(), cluster_->servers[peer].get_name());
      cluster_->world.links.block_link(cluster_->servers[peer].get_name(), node.get_name());
    }
  }
};

TEST_P(FaultyForwarders, DelayLargeCallsBrieflyAndGetNoOtherHolderBlamed) {
  start_cluster({.code = "simplex15,simplex15"}, {.cache_bytes = 0}, {.row_count = 1000, .dimension = 4});
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, {kRow, kRow + 1})), ErrorCode::kOk);
  PositionSet faulty;
  for (const Position holder : get_holders(kRow)) {
    const bool is_primary = holder == get_plain_server(kRow) || holder == get_plain_server(kRow + 1);
    if (!is_primary && holder % kColumnCount == get_plain_server(kRow) % kColumnCount && faulty.size() < 2)
      faulty.insert(holder);
  }
  for (const Position forwarder : faulty) start_fault(forwarder);
  for (int count = 0; count < 12; ++count) {
    const PendingCall write = start_write(WriteKind::kAdd, {kRow, kRow + 1});
    run_for(300ms);
    EXPECT_TRUE(write->has_value()) << count;
    ASSERT_EQ(wait_for_call(write), ErrorCode::kOk);
    const GroupView view = cluster_->get_view(0);
    for (Position position = 0; position < view.members.size(); ++position) {
      const Member& member = view.members[position];
      ASSERT_TRUE(faulty.contains(position) || (member.is_active() && !member.is_lagging)) << position;
    }
  }
  if (GetParam() != ForwarderFault::kPause) return;
  for (const Position forwarder : faulty) cluster_->servers[forwarder].resume();
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultyForwarders,
                         ::testing::Values(ForwarderFault::kPause, ForwarderFault::kPowerLoss,
                                           ForwarderFault::kCutFromRow, ForwarderFault::kCutFromColumn,
                                           ForwarderFault::kSlowDisk));

}  // namespace
}  // namespace batchstore::simulation
