#include "protocol/link_pool.h"

#include <gtest/gtest.h>

#include "protocol/status_messages.h"
#include "simulation/world/world.h"

namespace batchstore::simulation {
namespace {

using std::chrono::milliseconds;

// The parameter is the network's datagram capacity.
class LinkPoolTest : public testing::TestWithParam<size_t>, public NetworkHandler {
 protected:
  LinkPoolTest() {
    world_.links.get_options().datagram_capacity = GetParam();
    start_server();
  }

  void start_server() {
    server_.emplace(world_, "server", Role::kNode);
    EXPECT_TRUE(server_->get_network().listen("server:1", *this).ok());
  }

  void on_frame(ConnectionId connection, Role /*peer_role*/, Bytes /*frame*/) override {
    if (should_reply_) send_message(server_->get_network(), connection, StatusRequest{});
  }
  void on_disconnect(ConnectionId /*connection*/, const absl::Status& /*cause*/) override {}

  // Prefers a datagram.
  void send_request() {
    const Buffer content = wire::encode(StatusRequest::kType);
    const SplitFrame frame{content};
    if (!client_.get_network().try_send_datagram(pool_.open_connection(0), {&frame, 1},
                                                 Urgency::kImmediate)) {
      pool_.send(0, StatusRequest{});
    }
    world_.events.run_for(milliseconds(2));
  }

  World world_{1};
  std::optional<Process> server_;
  Process client_{world_, "client", Role::kAdministrator};
  bool should_reply_ = true;
  int reply_count_ = 0;
  int failure_count_ = 0;
  const std::vector<NodeConfig> nodes_{{.address = "server:1"}};
  LinkPool pool_{
      {client_.get_runtime(), client_.get_network()},
      nodes_,
      {[this](uint32_t, Bytes) { return ++reply_count_ != 0; }, [this](uint32_t) { ++failure_count_; }},
      PeerLink::Kind::kLazy};
};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutDatagrams, LinkPoolTest, testing::Values(0, 1444));

TEST_P(LinkPoolTest, ReportsARestartAndEachRequestDuringTheBackoffAndThenReconnects) {
  send_request();
  ASSERT_EQ(reply_count_, 1);
  start_server();
  send_request();
  ASSERT_EQ(failure_count_, 1);
  EXPECT_EQ(pool_.open_connection(0), 0);
  EXPECT_EQ(failure_count_, 1);
  world_.events.run_for(milliseconds(10));
  EXPECT_EQ(failure_count_, 2);
  send_request();
  EXPECT_EQ(reply_count_, 2);
}

TEST_P(LinkPoolTest, ResetEndsTheBackoff) {
  server_.reset();
  send_request();
  ASSERT_EQ(failure_count_, 1);
  start_server();
  pool_.reset_link(0);
  send_request();
  EXPECT_EQ(reply_count_, 1);
}

TEST_P(LinkPoolTest, OverdueReplyFailsTheLinkUnlessAFrameArrives) {
  for (const bool should_reply : {true, false}) {
    should_reply_ = should_reply;
    pool_.get_link(0).open();
    pool_.get_link(0).report_silence();
    send_request();
    world_.events.run_for(std::chrono::seconds(5));
    EXPECT_EQ(failure_count_, should_reply ? 0 : 1);
  }
}

TEST_P(LinkPoolTest, FirstRequestUsesTheStreamIfDatagramsAreLost) {
  world_.links.get_options().datagram_loss_probability = 1;
  send_request();
  world_.events.run_for(std::chrono::seconds(1));
  EXPECT_EQ(reply_count_, 1);
  EXPECT_EQ(failure_count_, 0);
}

}  // namespace
}  // namespace batchstore::simulation
