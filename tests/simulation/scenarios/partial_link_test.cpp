// One server's links to its peers lose only some messages, while the leader and the clients reach it.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class PartialLink : public Scenario {
 protected:
  // Expects that writes succeed without the row's primary alone, while `is_lost` selects frames between
  // servers.
  void expect_eviction(const std::function<bool(const FrameInfo&, const std::string& server)>& is_lost) {
    const ServerId server = get_plain_server(kRow);
    cluster_->set_frame_hook([is_lost, name = cluster_->servers[server].get_name()](const FrameInfo& info) {
      const bool is_between_servers =
          info.source.starts_with("server") && info.destination.starts_with("server");
      return is_between_servers && is_lost(info, name) ? FrameAction::kHold : FrameAction::kDeliver;
    });
    EXPECT_LT(measure_slowest_write(50ms, 5s), 4s);
    write_row(WriteKind::kPut, kRow);
    EXPECT_LT(measure_slowest_write(50ms, 20s), 1s);
    const PositionSet in_sync = cluster_->get_view(0).get_positions(MemberState::kInSync);
    EXPECT_FALSE(in_sync.contains(server));
    EXPECT_EQ(in_sync.size(), cluster_->servers.size() - 1);
  }

  static bool is_request(const FrameInfo& info) {
    const MessageType type = get_message_type(info.frame);
    return type == MessageType::kPrepare || type == MessageType::kLeaderProbe;
  }
};

TEST_F(PartialLink, AServerThatCannotConnectToItsPeersIsEvicted) {
  start_cluster({.code = "simplex15"});
  expect_eviction([](const FrameInfo& info, const std::string& server) {
    return info.source == server && is_request(info);
  });
}

TEST_F(PartialLink, AServerToWhichItsPeersCannotConnectIsEvicted) {
  start_cluster({});
  expect_eviction([](const FrameInfo& info, const std::string& server) {
    return info.destination == server && is_request(info);
  });
}

TEST_F(PartialLink, OnlyTheServersOfAHostThatAcceptsNoPeerAreEvicted) {
  start_cluster({.code = "simplex15"});
  PositionSet blocked;
  for (const Position holder : get_holders(kRow)) {
    if (blocked.size() < 2 && holder != get_plain_server(kRow)) blocked.insert(holder);
  }
  cluster_->set_frame_hook([this, blocked](const FrameInfo& info) {
    const auto is_on_host = [&](std::string_view name) {
      bool is_blocked = false;
      for (const Position position : blocked) is_blocked |= name == cluster_->servers[position].get_name();
      return is_blocked;
    };
    const bool enters_host =
        info.source.starts_with("server") && !is_on_host(info.source) && is_on_host(info.destination);
    return enters_host && is_request(info) ? FrameAction::kHold : FrameAction::kDeliver;
  });
  write_row(WriteKind::kPut, kRow);
  EXPECT_LT(measure_slowest_write(50ms, 20s), 1s);
  const PositionSet in_sync = cluster_->get_view(0).get_positions(MemberState::kInSync);
  EXPECT_FALSE(in_sync.intersects(blocked));
  EXPECT_EQ(in_sync.size(), cluster_->servers.size() - 2);
  for (const Position position : in_sync) EXPECT_EQ(cluster_->get_view(0).members[position].joined_epoch, 0);
}

TEST_F(PartialLink, AServerWhoseLargePacketsAreLostIsEvicted) {
  start_cluster({.code = "simplex15"}, {.cache_bytes = 0}, {.row_count = 1000, .dimension = 1024});
  expect_eviction([](const FrameInfo& info, const std::string& server) {
    return info.source == server && info.frame.size() > 1500;
  });
}

TEST_F(PartialLink, WritesContinueWhileAPrimaryDeliversOnlyProbes) {
  start_cluster({});
  cluster_->set_frame_hook(
      [name = cluster_->servers[get_plain_server(kRow)].get_name()](const FrameInfo& info) {
        const bool is_stalled = info.source == name && get_message_type(info.frame) == MessageType::kPrepare;
        return is_stalled ? FrameAction::kHold : FrameAction::kDeliver;
      });
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, {kRow}, 0, 2s)), ErrorCode::kOk);
  // Each return of its primaries delays writes again, so the returns must become rare.
  const Epoch epoch = cluster_->get_view(0).epoch;
  EXPECT_LT(measure_slowest_write(50ms, 60s), 2s);
  EXPECT_LE(cluster_->get_view(0).epoch - epoch, 12);
  EXPECT_EQ(get_eviction_count(), 0);
}

}  // namespace
}  // namespace batchstore::simulation
