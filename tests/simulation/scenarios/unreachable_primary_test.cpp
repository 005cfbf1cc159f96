// Trap: the rows that wait for a primary which one client cannot reach fill that client's write window.
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

using UnreachablePrimary = CatalogScenario;

TEST_F(UnreachablePrimary, DelaysNoWriteToOtherPrimaries) {
  constexpr size_t kRowCount = 1000;
  start_cluster({}, {.cache_bytes = 0}, {.row_count = kRowCount, .dimension = 4096});
  const ServerId server = get_plain_server(kRow);
  std::vector<int64_t> unreachable_ids;
  std::vector<int64_t> reachable_ids;
  for (const int64_t id : make_id_range(0, kRowCount))
    (get_plain_server(id) == server ? unreachable_ids : reachable_ids).push_back(id);
  reachable_ids.resize(16);
  cluster_->world.links.block_link(cluster_->clients[0].get_name(), cluster_->servers[server].get_name());
  std::vector<PendingCall> blocked_calls;
  // Together over 16 MiB, which exceeds every limit of the window.
  while (blocked_calls.size() * unreachable_ids.size() <= 1024)
    blocked_calls.push_back(start_write(WriteKind::kPut, unreachable_ids, 0, 60s));
  run_for(10s);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, reachable_ids, 0, 1s)), ErrorCode::kOk);
  cluster_->world.links.heal_partitions();
  for (const PendingCall& call : blocked_calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
}

TEST_F(UnreachablePrimary, GetsItsWritesThroughAnotherServer) {
  start_cluster({});
  write_row(WriteKind::kPut, kRow);
  const std::string primary = cluster_->servers[get_plain_server(kRow)].get_name();
  cluster_->world.links.block_link("client0", primary);
  write_row(WriteKind::kAdd, kRow);
  for (int count = 0; count < 20; ++count) {
    run_for(500ms);
    EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {kRow}, 0, 200ms)), ErrorCode::kOk);
  }
  cluster_->world.links.heal_partitions();
  run_for(5s);
  write_row(WriteKind::kAdd, kRow);
  run_for(1s);
  intercept_frames(MessageType::kWriteRequest, FrameAction::kDeliver);
  write_row(WriteKind::kAdd, kRow);
  EXPECT_EQ(intercepted_count_, 1);
}

// The parameter is the size from which the client's frames to the primary are lost, except for its reads.
class BlockedWriteStream : public CatalogScenario, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(MinLostBytes, BlockedWriteStream, testing::Values(0, 1400));

TEST_P(BlockedWriteStream, IsBypassedWhileReadsGetReplies) {
  start_cluster({});
  cluster_->world.links.get_options().datagram_capacity = 1400;
  const std::vector<int64_t> ids = make_id_range(0, 64);
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
  const std::string primary = cluster_->servers[get_plain_server(kRow)].get_name();
  cluster_->set_frame_hook([&, min_size = GetParam()](const FrameInfo& info) {
    const bool is_lost = info.source == "client0" && info.destination == primary &&
                         info.frame.size() >= min_size &&
                         get_message_type(info.frame) != MessageType::kReadRequest;
    return is_lost ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const auto put_while_reading = [&](Duration timeout) {
    const PendingCall put = start_write(WriteKind::kPut, ids, 0, timeout);
    for (; !put->has_value(); run_for(50ms)) read_row(kRow);
    return (*put)->code;
  };
  ASSERT_EQ(put_while_reading(5s), ErrorCode::kOk);
  for (int count = 0; count < 30; ++count, run_for(500ms))
    ASSERT_EQ(put_while_reading(200ms), ErrorCode::kOk);

  cluster_->set_frame_hook(nullptr);
  cluster_->world.links.retry_held_frames();
  run_for(1s);
  ASSERT_EQ(put_while_reading(200ms), ErrorCode::kOk);
  intercept_frames(MessageType::kWriteRequest, FrameAction::kDeliver);
  write_row(WriteKind::kAdd, kRow);
  EXPECT_EQ(intercepted_count_, 1);
}

TEST_F(UnreachablePrimary, AppliesAnAddOnceIfItsRelayCrashes) {
  start_cluster({});
  write_row(WriteKind::kPut, kRow);
  const std::string primary = cluster_->servers[get_plain_server(kRow)].get_name();
  cluster_->world.links.block_link("client0", primary);
  std::string relay;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    if (get_message_type(info.frame) != MessageType::kWriteReply || info.source == primary)
      return FrameAction::kDeliver;
    relay = info.source;
    return FrameAction::kHold;
  });
  const PendingCall write = start_write(WriteKind::kAdd, {kRow});
  wait_until([&] { return !relay.empty(); });
  for (ServerNode& server : cluster_->servers) {
    if (server.get_name() == relay) server.crash();
  }
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  read_row(kRow);
}

}  // namespace
}  // namespace batchstore::simulation
