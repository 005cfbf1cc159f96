// Restarts under a backlog, when servers have served reads before their rounds. The fixture checks that no
// server uses a round twice.
#include "protocol/read_messages.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

// The parameters are the read budget and the number of planner threads.
class EarlyGrants : public Scenario, public testing::WithParamInterface<std::tuple<uint32_t, uint32_t>> {
 protected:
  void SetUp() override {
    start_cluster({.layout_server_count = 14,
                   .spares_per_group = 1,
                   .read_budget = std::get<0>(GetParam()),
                   .planners = {.thread_count = std::get<1>(GetParam()), .drafts_all_requests = true}});
    cluster_->set_frame_hook([this](const FrameInfo& info) {
      if (ReadRequest request; info.source != "operator" && decode_message(info.frame, request)) {
        request.is_datagram = false;
        requests_[std::string(info.destination)].push_back(std::move(request));
      }
      return FrameAction::kDeliver;
    });
  }

  // Keeps small lookups of one hot row, and a bulk lookup, in progress.
  void run_lookups(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      std::erase_if(calls_, [](const PendingCall& call) {
        EXPECT_TRUE(!*call || (*call)->ok()) << (*call)->message;
        return call->has_value();
      });
      if (!bulk_call_ || *bulk_call_) {
        std::vector<int64_t> ids(300);
        for (int64_t& id : ids) id = static_cast<int64_t>(random_.draw_index(1000));
        calls_.push_back(bulk_call_ = start_read(std::move(ids), /*client=*/1));
      }
      for (int count = 0; count < 7 && calls_.size() < 100; ++count) calls_.push_back(start_read({kRow}));
      run_for(cluster_->config.get_round_duration());
    }
  }

  Random random_{1};
  std::map<std::string, std::vector<ReadRequest>> requests_;  // By destination.
  std::vector<PendingCall> calls_;
  PendingCall bulk_call_;
};
INSTANTIATE_TEST_SUITE_P(, EarlyGrants, testing::Combine(testing::Values(100, 500), testing::Values(0, 2)));

TEST_P(EarlyGrants, AreNotServedAgainByMembersOrSpares) {
  const Duration round_duration = cluster_->config.get_round_duration();
  run_lookups(300);
  for (size_t index = 0; index < cluster_->servers.size(); ++index) {
    ServerNode& server = cluster_->servers[index];
    requests_.clear();
    run_lookups(50);
    const std::vector<ReadRequest> old_requests = requests_[server.get_name()];
    if (old_requests.empty()) continue;  // The spare of the other group.
    server.crash();
    server.start();
    Duration downtime{};
    for (; server.get_status().symbols_served == 0 && downtime < 10s; downtime += 5 * round_duration) {
      for (const ReadRequest& request : old_requests)
        cluster_->message_client.send(cluster_->config.servers[index].address, request);
      run_lookups(5);
    }
    // Clients avoid a server for 500 ms after a failed read. A spare also waits until it gets a copy.
    const bool is_spare = index % 8 == 7;
    EXPECT_LT(downtime, is_spare ? 10s : 500ms + 100 * round_duration) << server.get_name();
  }
  for (const PendingCall& call : calls_) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  EXPECT_GT(get_probe_count("copy.loaded_on_spare"), 0);
  EXPECT_GT(get_probe_count("copy.loaded_in_other_group"), 0);
}

}  // namespace
}  // namespace batchstore::simulation
