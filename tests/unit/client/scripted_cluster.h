// A client core whose cluster is played by the test: one simplex7 group with two coordinators.
#pragma once

#include <numeric>
#include <set>

#include "cache/shared_segment.h"
#include "client/client_core.h"
#include "placement/placement.h"
#include "protocol/read_messages.h"
#include "simulation/cluster/cluster_options.h"
#include "simulation/world/world.h"
#include "unit/client/scripted_network.h"

namespace batchstore::client {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

inline constexpr size_t kRowBytes = 32;
inline constexpr int64_t kRow = 5;

inline std::vector<int64_t> make_id_range(size_t count) {
  std::vector<int64_t> ids(count);
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

struct PendingCall {
  CallId id = 0;
  std::vector<int64_t> ids;
  Buffer rows = Buffer(ids.size() * kRowBytes);
  std::vector<uint64_t> versions = std::vector<uint64_t>(ids.size());
  std::optional<Status> result;
};

// ViewRequests are answered automatically; all other requests wait for the test.
class ScriptedCluster : public ::testing::Test {
 protected:
  void start_client(const ClientOptions& options = {.cache_bytes = 0}, uint32_t read_budget = 0);

  // Both run the client for a moment, so that its first requests are sent.
  PendingCall& start_lookup(std::vector<int64_t> ids, Duration timeout = 10s);
  PendingCall& start_write(WriteKind kind, std::vector<int64_t> ids, Duration timeout = 10s);
  void run_for(Duration duration);

  // Runs the client until it has sent a message of the type, and expects exactly one.
  template <typename Message>
  Sent<Message> take_message(Duration timeout = 1s) {
    std::vector<Sent<Message>> messages = network_.take_messages<Message>();
    for (Duration elapsed{}; messages.empty() && elapsed < timeout; elapsed += 1ms) {
      run_for(1ms);
      messages = network_.take_messages<Message>();
    }
    EXPECT_EQ(messages.size(), 1);
    return messages.at(0);
  }

  PlanReply make_plan(const PlanRequest& request) const;
  // Returns the resulting ReadRequests.
  std::vector<Sent<ReadRequest>> answer_plan(const Sent<PlanRequest>& request);
  // Runs the client until it has sent reads, and returns none after `timeout`.
  std::vector<Sent<ReadRequest>> wait_for_reads(Duration timeout = 1s);
  void refuse_plan(const Sent<PlanRequest>& request, ReplyCode code, uint32_t retry_after_rounds = 5);
  Buffer make_symbol(StripeId stripe, Position position, bool with_versions) const;
  // Serves the rows as they are in `versions_`.
  void answer_reads(const std::vector<Sent<ReadRequest>>& requests);
  void serve_until_complete(const PendingCall& call);
  void commit_row(int64_t id);

  static Buffer make_content(int64_t id, Version version);
  // Expects success, and each row's content at `version`.
  static void expect_rows(const PendingCall& call, Version version = 1);
  static void expect_failure(const PendingCall& call, ErrorCode code, const std::string& text);
  Position get_plain_position(int64_t id) const;
  Duration get_time() { return process_.get_runtime().get_time(); }

  simulation::World world_{1};
  simulation::Process process_{world_, "client", Role::kAdministrator};
  std::shared_ptr<const Layout> layout_ = simulation::get_layout({});
  ClusterConfig config_;
  TableSpec table_{.id = 1,
                   .name = "items",
                   .options = {.row_count = 100'000, .dimension = kRowBytes / sizeof(float)},
                   .shard_groups = assign_shards(1, 1)};
  Placement placement_{table_, layout_->get_parameters()};
  ScriptedNetwork network_;
  std::list<PendingCall> calls_;
  std::unique_ptr<cache::SharedSegment> cache_segment_;
  std::unique_ptr<ClientCore> core_;

  std::string leader_ = "coordinator0";
  std::set<std::string> silent_hosts_;
  GroupView view_{.epoch = 1, .term = 1};
  CommitIndex commit_index_ = 100;
  std::map<uint64_t, Version> versions_;  // 1 for a row that is not listed.
  uint64_t change_log_id_ = 1;
  std::vector<RowKey> changes_;
};

}  // namespace batchstore::client
