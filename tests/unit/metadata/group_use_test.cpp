// Closing and retiring groups. The fixture's catalog uses the groups 0 and 1.
#include "unit/metadata/catalog_fixture.h"

namespace batchstore {
namespace {

using Groups = std::vector<GroupId>;
using ClosedGroup = CatalogFixture;

TEST_F(ClosedGroup, GetsNoNewTablesOrRowsUntilItIsOpened) {
  const TableSpec table = create_table("old");
  ASSERT_EQ(apply_command(SetGroupUse{1, GroupUse::kClosed}), ReplyCode::kOk);
  const TableSpec grown = add_entry(ResizeTable{table, 1000});
  EXPECT_EQ(grown.extents.back().lane_groups, Groups{0});
  EXPECT_EQ(grown.get_group_count(), 2U);
  EXPECT_EQ(create_table("new").list_groups(), Groups{0});
  ASSERT_EQ(apply_command(SetGroupUse{1, GroupUse::kOpen}), ReplyCode::kOk);
  EXPECT_EQ(create_table("newer").list_groups(), (Groups{0, 1}));
}

TEST_F(ClosedGroup, IsRetiredOnlyWithoutTablesAndForGood) {
  EXPECT_EQ(apply_command(SetGroupUse{0, GroupUse::kRetired}), ReplyCode::kInvalidArgument);
  const TableSpec table = create_table("old");
  apply_command(SetGroupUse{0, GroupUse::kClosed});
  EXPECT_EQ(apply_command(SetGroupUse{0, GroupUse::kRetired}), ReplyCode::kInvalidArgument);
  apply_command(DropTable{table});
  EXPECT_EQ(apply_command(SetGroupUse{0, GroupUse::kRetired}), ReplyCode::kOk);
  EXPECT_EQ(apply_command(SetGroupUse{0, GroupUse::kOpen}), ReplyCode::kInvalidArgument);
  EXPECT_EQ(create_table("new").list_groups(), Groups{1});
}

TEST_F(ClosedGroup, IsNeverTheLastOpenOneOrAnUnusedOne) {
  apply_command(SetGroupUse{0, GroupUse::kClosed});
  EXPECT_EQ(apply_command(SetGroupUse{1, GroupUse::kClosed}), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_command(SetGroupUse{2, GroupUse::kClosed}), ReplyCode::kInvalidArgument);
}

TEST_F(ClosedGroup, LeavesItsPoolWithoutNewRowsIfItIsThePoolsLast) {
  cluster_config_.other_pools = {{.pool_name = "second"}};
  cluster_config_.group_pools = {0, 1};
  const TableSpec table = create_table("old");
  apply_command(SetGroupUse{0, GroupUse::kClosed});
  EXPECT_EQ(apply_command(ResizeTable{table, 1000}), ReplyCode::kInvalidArgument);
  const CatalogReply reply =
      apply_catalog_request(catalog_, make_request(make_creation("new")), cluster_config_, 2);
  EXPECT_EQ(reply.cause,
            "pool 'default' takes no new rows, because `cluster remove-group` has closed its last group");
}

}  // namespace
}  // namespace batchstore
