// Trap: a backup that trusts one holder's index loses the rows that this holder has missed.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

using ::testing::ElementsAreArray;
using ::testing::IsSupersetOf;

class RowLists : public Scenario {
 protected:
  static constexpr uint64_t kRowCount = uint64_t{1} << 32U;

  void write_scattered_rows(const ClusterOptions& options) {
    start_cluster(options, {.cache_bytes = 0}, {.row_count = kRowCount, .dimension = 16});
    for (uint64_t index = 0; index < 40; ++index)
      ids_.push_back(static_cast<int64_t>(mix_bits(index + 1) % kRowCount));
    std::ranges::sort(ids_);
    ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids_)), ErrorCode::kOk);
  }

  RowList list_rows(const RowListArguments& arguments = {.end_row = kRowCount}) {
    RowList list;
    ClientNode& client = cluster_->clients[1];
    const auto start_call = [&](StatusCallback on_complete) {
      const Duration deadline = client.get_process()->get_runtime().get_time() + kCallTimeout;
      client.get_core().list_written_rows(table_->spec, arguments, list, deadline, std::move(on_complete));
    };
    EXPECT_EQ(cluster_->run_call<Status>(start_call, 2 * kCallTimeout).message, "");
    return list;
  }

  std::vector<int64_t> ids_;
};

TEST_F(RowLists, HasExactlyTheWrittenRowsBeforeAndAfterTheirFolds) {
  write_scattered_rows({.code = "simplex7", .layout_server_count = 14});
  EXPECT_EQ(list_rows().rows, ids_);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  EXPECT_EQ(list_rows().rows, ids_);
  const RowList list =
      list_rows({.first_row = static_cast<uint64_t>(ids_[3]), .end_row = kRowCount, .max_row_count = 5});
  EXPECT_THAT(list.rows, ElementsAreArray(ids_.begin() + 3, ids_.begin() + 8));
  EXPECT_EQ(list.end_row, ids_[8]);
}

TEST_F(RowLists, OtherHoldersListTheRowsOfAFailedServer) {
  write_scattered_rows({.code = "simplex15", .layout_server_count = 15});
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  cluster_->servers[get_plain_server(ids_[0])].crash();
  const ServerId silent_server = (get_plain_server(ids_[0]) + 1) % 15;
  intercept_frames(MessageType::kRowListRequest, FrameAction::kHold,
                   cluster_->config.servers[silent_server].name);
  EXPECT_THAT(list_rows().rows, IsSupersetOf(ids_));
  EXPECT_GT(intercepted_count_, 0);
}

TEST_F(RowLists, ANewLeaderListsTheLastCommitsOfTheOldOne) {
  write_scattered_rows({.code = "replica3", .layout_server_count = 5});
  cluster_->find_leader(0)->crash();
  EXPECT_THAT(list_rows().rows, IsSupersetOf(ids_));
}

}  // namespace
}  // namespace batchstore::simulation
