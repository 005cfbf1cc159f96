#include <gmock/gmock.h>

#include "unit/metadata/catalog_fixture.h"

namespace batchstore {
namespace {

using testing::ElementsAre;

class SnapshotRules : public CatalogFixture {
 protected:
  CreateSnapshots make_snapshots() {
    return {{{items_, "items-1", ++last_id_}, {users_, "users-1", ++last_id_}}};
  }

  const TableSpec items_ = create_table("items");
  const TableSpec users_ = create_table("users");
};

TEST_F(SnapshotRules, KeepEveryTableWhoseSymbolsAreShared) {
  const TableSpec older = publish_snapshot(items_, "older");
  const TableSpec newer = publish_snapshot(items_, "newer");
  EXPECT_EQ(apply_command(DropTable{items_}), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_command(RestoreSnapshots{{{items_, "older"}}}), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_command(RestoreSnapshots{{{items_, "newer"}}}), ReplyCode::kOk);
  const AdvanceOperation completion{catalog_.generation};
  EXPECT_EQ(apply_command(DropTable{newer}), ReplyCode::kVersionMismatch);
  EXPECT_EQ(apply_command(make_snapshots()), ReplyCode::kVersionMismatch);
  EXPECT_EQ(apply_command(DropTable{older}), ReplyCode::kOk);
  EXPECT_EQ(apply_command(completion), ReplyCode::kOk);
  EXPECT_EQ(apply_command(DropTable{newer}), ReplyCode::kOk);
}

TEST_F(SnapshotRules, ALateRestoreIsRefusedAfterItsRepetition) {
  publish_snapshot(items_, "checkpoint");
  const CatalogRequest first = make_request(RestoreSnapshots{{{items_, "checkpoint"}}});
  EXPECT_EQ(apply_command(first.command), ReplyCode::kOk);
  EXPECT_EQ(apply_request(first), ReplyCode::kVersionMismatch);
  advance_operation();
  EXPECT_EQ(apply_request(first), ReplyCode::kVersionMismatch);
  EXPECT_EQ(catalog_.tables.front().restore_source_id, 0);
}

TEST_F(SnapshotRules, OverlappingRestoresRecordTheFirstIncarnationUntilTheyComplete) {
  const TableId state_id = add_entry(CreateOptimizerState{items_, OptimizerKind::kAdam}).id;
  publish_snapshot(items_, "checkpoint");
  const auto expect_superseded_incarnation = [&](uint64_t expected) {
    for (const TableId id : {items_.id, state_id})
      EXPECT_EQ(catalog_.find_table(id)->superseded_incarnation, expected);
  };
  const RestoreSnapshots restore{{{items_, "checkpoint"}}};
  EXPECT_EQ(apply_command(restore), ReplyCode::kOk);
  const uint64_t first_incarnation = catalog_.generation;
  expect_superseded_incarnation(0);
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(apply_command(restore), ReplyCode::kOk);
    expect_superseded_incarnation(first_incarnation);
  }
  advance_operation();
  expect_superseded_incarnation(0);
}

TEST_F(SnapshotRules, OneOperationAdvancesAllItsTablesOncePerStep) {
  add_entry(CreateOptimizerState{users_, OptimizerKind::kAdam});
  add_entry(make_snapshots());
  for (const TableState state : {TableState::kCut, TableState::kCreated}) {
    const AdvanceOperation step{catalog_.generation};
    add_entry(step);
    add_entry(step);
    ASSERT_EQ(catalog_.tables.size(), 6);
    for (const TableSpec& snapshot : std::span(catalog_.tables).last(3)) EXPECT_EQ(snapshot.state, state);
  }
}

TEST_F(SnapshotRules, AnOperationThatLosesOneSnapshotIsAbandonedWhole) {
  add_entry(AbandonOperation{add_entry(make_snapshots()).creation_id});
  EXPECT_THAT(list_names(), ElementsAre("items", "users"));
  add_entry(make_snapshots());
  add_entry(CreateSnapshots{{{items_, "items-1", ++last_id_}}});
  EXPECT_THAT(list_names(), ElementsAre("items", "users", "items-1"));
  add_entry(make_snapshots());
  add_entry(DropTable{users_});
  EXPECT_THAT(list_names(), ElementsAre("items"));
}

TEST_F(SnapshotRules, OneBadArgumentRefusesTheWholeOperation) {
  publish_snapshot(items_, "old");
  const Catalog initial = catalog_;
  EXPECT_EQ(apply_command(CreateSnapshots{{{items_, "new", 91}, {users_, "old", 92}}}),
            ReplyCode::kAlreadyExists);
  EXPECT_EQ(apply_command(CreateSnapshots{{{items_, "new", 91}, {users_, "new", 92}}}),
            ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_command(RestoreSnapshots{{{items_, "old"}, {users_, "new"}}}), ReplyCode::kUnknownTable);
  EXPECT_EQ(catalog_.tables, initial.tables);
  EXPECT_EQ(catalog_.generation, initial.generation);
}

TEST_F(SnapshotRules, ARestoreAbandonsANewerSnapshotThatIsNotPublished) {
  publish_snapshot(items_, "checkpoint");
  add_entry(make_snapshots());
  add_entry(RestoreSnapshots{{{items_, "checkpoint"}}});
  EXPECT_THAT(list_names(), ElementsAre("items", "users", "checkpoint"));
}

TEST_F(SnapshotRules, AReplacingImportAndAPermanentSnapshotExcludeEachOtherFromTheStart) {
  publish_snapshot(items_, "permanent");
  publish_snapshot(users_, "temporary", 1000);
  EXPECT_EQ(apply_command(BeginImport{make_creation("items"), true}), ReplyCode::kInvalidArgument);
  const TableSpec import = add_entry(BeginImport{make_creation("users"), true});
  EXPECT_EQ(apply_command(CreateSnapshots{{{users_, "late", 91}}}), ReplyCode::kInvalidArgument);
  add_entry(SealImport{import});
  advance_operation();
  EXPECT_THAT(list_names(), ElementsAre("items", "permanent", "users"));
}

}  // namespace
}  // namespace batchstore
