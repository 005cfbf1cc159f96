// A change of the catalog is acknowledged only when every group has applied it.
#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class CatalogChange : public Scenario {
 protected:
  void SetUp() override { start_cluster({.layout_server_count = 21}); }

  Result<TableSpec> create_table(Duration timeout) {
    return cluster_->run_call<Result<TableSpec>>(
        [&](TableCallback on_complete) {
          cluster_->clients[0].start_creation("second", {.row_count = 100'000, .dimension = 16}, timeout,
                                              std::move(on_complete));
        },
        2 * timeout);
  }
};

TEST_F(CatalogChange, CreatedTableIsReadableIfEtcdFailsAtOnce) {
  const Result<TableSpec> spec = create_table(kCallTimeout);
  ASSERT_TRUE(spec.ok());
  cluster_->world.metadata.is_available = false;
  table_ = &cluster_->add_table(*spec);
  std::vector<int64_t> ids(30);
  std::iota(ids.begin(), ids.end(), 0);
  EXPECT_EQ(wait_for_call(start_read(ids, 1)), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, ids, 1)), ErrorCode::kOk);
  cluster_->world.metadata.is_available = true;
}

TEST_F(CatalogChange, HasAnUnknownOutcomeWhileAGroupHasNoLeader) {
  for (const size_t index : {2, 3}) cluster_->coordinators[index].crash();
  const Status status = create_table(3s).get_status();
  EXPECT_EQ(status.code, ErrorCode::kOutcomeUnknown);
  EXPECT_NE(status.message.find("group 1 has no leader"), std::string::npos) << status.message;
}

TEST_F(CatalogChange, DroppedTableTakesNoReadOrWriteInAnyGroup) {
  table_->may_be_dropped = true;
  const auto catalog = cluster_->run_call<Result<Catalog>>(
      [&](auto on_complete) {
        cluster_->clients[0].start_catalog_action(CatalogAction::kDrop, table_->spec, kCallTimeout,
                                                  std::move(on_complete));
      },
      2 * kCallTimeout);
  ASSERT_TRUE(catalog.ok());
  std::vector<PendingCall> calls;
  for (int64_t id = 0; id < 30; ++id) {
    calls.push_back(start_read({id}, 1));
    calls.push_back(start_write(WriteKind::kPut, {id}, 1));
  }
  for (const PendingCall& call : calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace batchstore::simulation
