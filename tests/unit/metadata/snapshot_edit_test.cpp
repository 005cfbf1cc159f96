#include <gtest/gtest.h>

#include "metadata/catalog_edit.h"

namespace batchstore {
namespace {

class SnapshotRules : public testing::Test {
 protected:
  SnapshotRules() {
    apply_action(CatalogAction::kCreate, {.name = "items", .options = {10, 4}, .creation_id = 1});
  }

  ReplyCode apply_action(CatalogAction action, const TableSpec& table) {
    return apply_catalog_request(catalog_, {0, action, table, ++change_id_, catalog_.get_version()}, 2).code;
  }

  static TableSpec make_request(const std::string& name) { return {.id = 1, .name = name, .creation_id = 1}; }

  TableSpec publish_snapshot(const std::string& name, const std::vector<LeaseState>& lease_states = {}) {
    TableSpec request = make_request(name);
    request.lease_milliseconds = lease_states.empty() ? 0 : 1000;
    request.lease_states = lease_states;
    EXPECT_EQ(apply_action(CatalogAction::kCreateSnapshot, request), ReplyCode::kOk);
    apply_action(CatalogAction::kSeal, catalog_.tables.back());
    apply_action(CatalogAction::kPublish, catalog_.tables.back());
    return catalog_.tables.back();
  }

  Catalog catalog_;
  uint64_t change_id_ = 0;
};

TEST_F(SnapshotRules, KeepEveryTableWhoseSymbolsAreShared) {
  const TableSpec older = publish_snapshot("older");
  const TableSpec newer = publish_snapshot("newer");
  EXPECT_EQ(apply_action(CatalogAction::kDrop, make_request("items")), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_action(CatalogAction::kBeginRestore, make_request("older")), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_action(CatalogAction::kBeginRestore, make_request("newer")), ReplyCode::kOk);
  EXPECT_EQ(apply_action(CatalogAction::kDrop, newer), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_action(CatalogAction::kCreateSnapshot, make_request("third")), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_action(CatalogAction::kDrop, older), ReplyCode::kOk);
}

TEST_F(SnapshotRules, ARenewalPreventsAnExpiryThatWasDecidedBeforeIt) {
  TableSpec snapshot = publish_snapshot("temporary", {LeaseState::kHeld});
  apply_action(CatalogAction::kUpdateLease, snapshot);
  apply_action(CatalogAction::kUpdateLease, snapshot);
  EXPECT_EQ(catalog_.generation, snapshot.generation + 1);
  snapshot.state = TableState::kImporting;
  apply_action(CatalogAction::kDrop, snapshot);
  EXPECT_EQ(catalog_.tables.size(), 2);
  ++snapshot.generation;
  apply_action(CatalogAction::kDrop, snapshot);
  EXPECT_EQ(catalog_.tables.size(), 1);
}

TEST_F(SnapshotRules, TheLastReleaseDropsATemporarySnapshotDespiteALateRenewal) {
  using enum LeaseState;
  TableSpec snapshot = publish_snapshot("temporary", {kHeld, kHeld});
  for (const auto& states : {std::vector{kReleased, kHeld}, {kHeld, kHeld}, {kHeld, kReleased}}) {
    EXPECT_EQ(catalog_.tables.size(), 2);
    snapshot.lease_states = states;
    apply_action(CatalogAction::kUpdateLease, snapshot);
  }
  EXPECT_EQ(catalog_.tables.size(), 1);
}

}  // namespace
}  // namespace batchstore
