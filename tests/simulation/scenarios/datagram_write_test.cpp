// The requests of single-row calls, which travel as datagrams.
#include "protocol/write_messages.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class DatagramWrites : public Scenario {
 protected:
  void start_with_timing(const Timing& timing) {
    start_cluster({.code = "simplex7,simplex7", .timing = timing}, {.cache_bytes = 0},
                  {.row_count = 1000, .dimension = 256, .unwritten_rows = UnwrittenRows::kError});
    cluster_->world.links.get_options().datagram_capacity = 1444;
    write_row(WriteKind::kPut, kRow);
    run_for(100ms);
  }

  // Counts the frames of `type`, and loses the first `loss_count`.
  void lose_frames(MessageType type, size_t loss_count) {
    cluster_->set_frame_hook([this, type, loss_count](const FrameInfo& info) {
      const bool is_lost = get_message_type(info.frame) == type && intercepted_count_++ < loss_count;
      return is_lost ? FrameAction::kHold : FrameAction::kDeliver;
    });
  }
};

TEST_F(DatagramWrites, ApplyOnceIfTheirRepliesAreLost) {
  start_with_timing({});
  lose_frames(MessageType::kWriteReply, 2);
  write_row(WriteKind::kAdd, kRow);
  EXPECT_EQ(get_probe_count("client.write_datagram_repeated"), 2);
  EXPECT_EQ(get_probe_count("primary.retry_deduplicated"), 2);
}

TEST_F(DatagramWrites, UseTheStreamIfNoDatagramPasses) {
  start_with_timing({});
  cluster_->world.links.get_options().datagram_loss_probability = 1;
  write_row(WriteKind::kAdd, kRow);
  EXPECT_EQ(get_probe_count("client.write_datagram_repeated"), 2);
  write_row(WriteKind::kAdd, kRow);
  EXPECT_EQ(get_probe_count("client.write_datagram_repeated"), 2);
}

TEST_F(DatagramWrites, AreRepeatedSoonAfterAnOutageDelayedAnEarlierWrite) {
  start_with_timing({});
  cluster_->world.metadata.is_available = false;
  for (const Position holder : get_holders(kRow)) {
    const ServerId server = cluster_->get_view(0).members[holder].server;
    if (server != get_plain_server(kRow)) cluster_->servers[server].pause();
  }
  const PendingCall delayed_add = start_write(WriteKind::kAdd, {kRow});
  // The replies to these reads keep the client from closing its connection to the primary.
  for (int second = 0; second < 15; ++second, run_for(1s)) read_row(kRow);
  std::ranges::for_each(cluster_->servers, &Node::resume);
  cluster_->world.metadata.is_available = true;
  ASSERT_EQ(wait_for_call(delayed_add), ErrorCode::kOk);
  run_for(5s);
  lose_frames(MessageType::kWriteRequest, 1);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {kRow}, 0, 3s)), ErrorCode::kOk);
}

TEST_F(DatagramWrites, ReachTheStreamWithinAShortTimeout) {
  start_with_timing({});
  cluster_->world.links.get_options().datagram_loss_probability = 1;
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {kRow}, 0, 600ms)), ErrorCode::kOk);
}

TEST_F(DatagramWrites, ReportARejectionIfEveryAttemptGetsOne) {
  start_with_timing({.lag_timeout = 1s});
  // A rejection waits for the leader, so the client repeats the request meanwhile.
  intercept_frames(MessageType::kCommitReply, FrameAction::kHold);
  const PendingCall add = start_write(WriteKind::kAdd, {kRow + 1});
  wait_until([&] { return get_probe_count("client.write_datagram_repeated") == 1; });
  run_for(10ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(add), ErrorCode::kUnwrittenRow);
}

TEST_F(DatagramWrites, ReportAnUnknownOutcomeIfALostAttemptCouldStillSucceed) {
  start_with_timing({});
  lose_frames(MessageType::kWriteRequest, 1);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {kRow + 1})), ErrorCode::kOutcomeUnknown);
}

}  // namespace
}  // namespace batchstore::simulation
